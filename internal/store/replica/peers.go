package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/leasefs/leasefs/internal/store/peer"
)

func (replica *Replica) buildHello(purpose peer.Purpose, to uint64) peer.Hello {
	return peer.Hello{
		Purpose: purpose, ClusterID: replica.clusterID, From: replica.id, To: to, Name: replica.config.Name,
		PeerAddress: replica.config.InitialCluster[replica.config.Name], ClientAddress: replica.config.ClientAddress,
	}
}

// connectPeer makes messages for id go to address. The caller holds mutex and Raft is running.
func (replica *Replica) connectPeer(id uint64, address string) {
	if existing := replica.senders[id]; existing != nil {
		if existing.Address == address {
			return
		}
		existing.Stop()
	}
	sender, run := peer.NewSender(replica.ctx, address, replica.config.DialTLS, replica.buildHello(peer.PurposeRaft, id), func() {
		replica.driveRaft(func() { replica.raw.ReportUnreachable(id) })
	})
	replica.senders[id] = sender
	replica.workers.Go(run)
}

func (replica *Replica) acceptPeers(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			slog.Warn("cannot accept a peer connection", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		replica.workers.Go(func() {
			if err := replica.servePeer(socket); err != nil && !errors.Is(err, io.EOF) && replica.ctx.Err() == nil {
				slog.Warn("peer connection failed", "remote_address", socket.RemoteAddr(), "error", err)
				select { // limits the rate of this warning
				case <-time.After(time.Second):
				case <-replica.ctx.Done():
				}
			}
			_ = socket.Close()
		})
	}
}

func (replica *Replica) servePeer(socket net.Conn) error {
	connection, hello, err := peer.Accept(replica.ctx, socket)
	if err != nil {
		return err
	}
	defer connection.Close()
	if hello.Purpose == peer.PurposeProbe {
		return connection.WriteJSON(replica.buildProbeReply(hello))
	}
	// Messages are discarded until Raft runs, so that none is older than the recovery probes.
	for !replica.driveRaft(func() { err = replica.registerPeer(hello) }) {
		connection.Timeout = 0
		if _, err := connection.ReadMessage(); err != nil || hello.Purpose == peer.PurposeSnapshot {
			return err
		}
	}
	if err != nil {
		return err
	}
	if hello.Purpose == peer.PurposeSnapshot {
		return replica.receiveSnapshot(connection)
	}
	for connection.Timeout = 0; ; {
		message, err := connection.ReadMessage()
		if err != nil {
			return err
		}
		replica.driveRaft(func() { replica.stepPeerMessage(message) })
	}
}

// registerPeer checks hello. It connects back to a sender that is not in the local member list,
// which may be outdated.
func (replica *Replica) registerPeer(hello peer.Hello) error {
	if hello.ClusterID != replica.clusterID || hello.To != replica.id {
		return fmt.Errorf("replica %q expects member %x of cluster %x here, but this is member %x of cluster %x", hello.Name, hello.To, hello.ClusterID, replica.id, replica.clusterID)
	}
	replica.hellos[hello.From] = hello
	replica.connectPeer(hello.From, hello.PeerAddress)
	replica.publishStatus()
	return nil
}
