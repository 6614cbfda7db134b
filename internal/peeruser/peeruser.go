// Package peeruser limits a loopback listener to the processes of this process's user and of root.
package peeruser

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// socketID, diagRequest and diagReply are inet_diag_sockid, and inet_diag_req_v2 and inet_diag_msg with their netlink
// headers. Ports and addresses are in network byte order.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      uint64
}

type diagRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

type diagReply struct {
	Header     unix.NlMsghdr
	_          [4]byte
	ID         socketID
	_          [3]uint32
	UID, Inode uint32
}

// noCookie is INET_DIAG_NOCOOKIE, and allStates selects every TCP state.
const noCookie, allStates = 1<<64 - 1, 1<<32 - 1

// Accept returns the next connection of an admitted user, and closes all others.
func Accept(listener *net.TCPListener) (*net.TCPConn, error) {
	for {
		connection, err := listener.AcceptTCP()
		if err != nil {
			return nil, err
		}
		switch uid, err := findPeerUser(connection); {
		case err == nil && (uid == 0 || int(uid) == os.Geteuid()):
			return connection, nil
		case err == nil:
			slog.Warn("refusing a connection of another user", "uid", uid, "address", listener.Addr().String())
		case !errors.Is(err, errPeerClosed):
			slog.Warn("refusing a connection whose user is unknown", "address", listener.Addr().String(), "error", err)
		}
		_ = connection.Close() // Nothing was written.
	}
}

var errPeerClosed = errors.New("no process on this host has the other end open")

// findPeerUser returns the owner of the socket at the other end of connection, which must use IPv4.
func findPeerUser(connection *net.TCPConn) (uid uint32, err error) {
	local, remote := connection.LocalAddr().(*net.TCPAddr), connection.RemoteAddr().(*net.TCPAddr) //nolint:forcetypeassert // The network is TCP.
	if remote.IP.To4() == nil {
		return 0, fmt.Errorf("the peer's address is %s, expected IPv4", remote)
	}
	request := diagRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: allStates, ID: socketID{Cookie: noCookie}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], uint16(remote.Port))
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], uint16(local.Port))
	copy(request.ID.Source[:], remote.IP.To4())
	copy(request.ID.Destination[:], local.IP.To4())
	reply, err := sendRequest(request)
	// The kernel reports a closed socket as root's, without an inode, and a listener in place of a missing socket.
	if errors.Is(err, unix.ENOENT) || err == nil && (reply.Inode == 0 || reply.ID.DestinationPort != request.ID.DestinationPort) {
		err = errPeerClosed
	}
	return reply.UID, err
}

func sendRequest(request diagRequest) (reply diagReply, err error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return reply, os.NewSyscallError("socket", err)
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag socket")
	defer socket.Close()
	if err := binary.Write(socket, binary.NativeEndian, request); err != nil {
		return reply, err
	}
	message := make([]byte, os.Getpagesize())
	if _, err := socket.Read(message); err != nil {
		return reply, err
	}
	if _, err = binary.Decode(message, binary.NativeEndian, &reply); err == nil && reply.Header.Type == unix.NLMSG_ERROR {
		err = os.NewSyscallError("sock_diag", unix.Errno(-int32(binary.NativeEndian.Uint32(message[unix.NLMSG_HDRLEN:]))))
	}
	return reply, err
}
