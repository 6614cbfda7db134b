package proxy

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/prometheus/procfs"
)

// PeerNetwork carries the traffic between replicas. All replicas dial the same address for a peer,
// so it finds the source of a connection from the process that owns the socket.
type PeerNetwork struct {
	// Addresses are the proxy's addresses, for the member list.
	Addresses []string
	// Gates is indexed by the sending replica and then the receiving replica.
	Gates  [][]Gate
	getPID func(replica int) int
}

// StartPeerNetwork forwards to the replicas' listenAddresses until ctx ends.
func StartPeerNetwork(ctx context.Context, listenAddresses []string, getPID func(replica int) int) (*PeerNetwork, error) {
	network := &PeerNetwork{getPID: getPID}
	for range listenAddresses {
		network.Gates = append(network.Gates, make([]Gate, len(listenAddresses)))
	}
	for target, address := range listenAddresses {
		listener, err := listenOnLoopback(ctx)
		if err != nil {
			return nil, err
		}
		network.Addresses = append(network.Addresses, listener.Addr().String())
		go func() {
			for {
				connection, err := listener.Accept()
				if err != nil {
					return
				}
				go network.forwardConnection(ctx, connection, target, address)
			}
		}()
	}
	return network, nil
}

func listenOnLoopback(ctx context.Context) (net.Listener, error) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err == nil {
		context.AfterFunc(ctx, func() { _ = listener.Close() })
	}
	return listener, err
}

func (n *PeerNetwork) forwardConnection(ctx context.Context, connection net.Conn, target int, address string) {
	defer connection.Close()
	upstream, err := net.Dial("tcp4", address)
	if err != nil {
		return
	}
	defer upstream.Close()
	source := n.findSource(connection)
	if source < 0 {
		return // The source has exited.
	}
	downstream := newGatedConnection(connection, &n.Gates[source][target], &n.Gates[target][source])
	defer downstream.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyBytes := func(destination, origin net.Conn) {
		_, _ = io.Copy(destination, origin) // Either side reconnects after an error.
		cancel()
	}
	go copyBytes(upstream, downstream)
	go copyBytes(downstream, upstream)
	<-ctx.Done()
}

// findSource returns the replica that dialed connection, or -1.
func (n *PeerNetwork) findSource(connection net.Conn) int {
	inode, err := findSocketInode(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return -1
	}
	for replica := range n.Gates {
		if process, err := procfs.NewProc(n.getPID(replica)); err == nil {
			targets, _ := process.FileDescriptorTargets()
			if slices.Contains(targets, fmt.Sprintf("socket:[%d]", inode)) {
				return replica
			}
		}
	}
	return -1
}
