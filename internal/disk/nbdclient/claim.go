package nbdclient

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// claimAddress binds an abstract socket name, so that a second process on this host, such as fsck, cannot replace the
// connection of a mount that is switched off. Any user can bind such a name, so only a claim of root or of this user counts.
func claimAddress(address *net.TCPAddr) (io.Closer, error) {
	name := &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@leasefs-nbd-%x", sha256.Sum256([]byte(address.String())))}
	listener, err := net.ListenUnix("unix", name)
	if err == nil {
		go func() { // A full backlog would hide the listener's user.
			for peer, err := listener.Accept(); err == nil; peer, err = listener.Accept() {
				_ = peer.Close() // Nothing was written.
			}
		}()
		return listener, nil
	} else if !errors.Is(err, syscall.EADDRINUSE) {
		return nil, err
	} else if uid, err := findListenerUser(name.Name); err == nil && (uid == 0 || uid == os.Geteuid()) {
		return nil, errors.New("this host is already connected to that port, and each process needs its own export")
	}
	return io.NopCloser(nil), nil
}

// findListenerUser returns an error if the socket that has name accepts no connection at once.
func findListenerUser(name string) (uid int, err error) {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	if err := unix.Connect(descriptor, &unix.SockaddrUnix{Name: name}); err != nil {
		return 0, err
	}
	credentials, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, err
	}
	return int(credentials.Uid), nil
}
