package embeddedetcd

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/embed"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/peeruser"
)

// startOwnerOnly starts a member that only its own user and root can reach. etcd opens its listeners itself, so
// it gets private Unix sockets, to which this process forwards the admitted TCP connections. A listener's failure goes to failures.
func startOwnerOnly(config *embed.Config, failures chan<- error) (*embed.Etcd, error) {
	directory, err := os.MkdirTemp("", "leasefs-etcd-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	addresses := map[string]string{}
	for name, urls := range map[string]*[]url.URL{"client": &config.ListenClientUrls, "peer": &config.ListenPeerUrls} {
		path := filepath.Join(directory, name)
		addresses[path], *urls = (*urls)[0].Host, []url.URL{{Scheme: "unix", Host: path}}
	}
	server, err := embed.StartEtcd(config)
	for path, address := range addresses {
		if err == nil {
			err = startForwarding(address, path, failures)
		}
	}
	return server, err
}

// startForwarding runs for the life of the process. It keeps socketPath open, so that the path can be removed.
func startForwarding(address, socketPath string, failures chan<- error) error {
	descriptor, err := unix.Open(socketPath, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %q: %w", socketPath, err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	go func() {
		for {
			client, err := peeruser.Accept(listener.(*net.TCPListener)) //nolint:forcetypeassert // The network is TCP.
			if err != nil {
				failures <- err
				return
			}
			go forwardConnection(client, fmt.Sprint("/proc/self/fd/", descriptor))
		}
	}()
	return nil
}

// forwardConnection reports an error by closing client.
func forwardConnection(client net.Conn, socketPath string) {
	defer client.Close()
	server, err := net.Dial("unix", socketPath)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, client)
	}()
	_, _ = io.Copy(client, server)
}
