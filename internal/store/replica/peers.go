package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/peer"
)

// maxMessagesPerStep bounds the messages of a peer that are stepped before their output is processed.
const maxMessagesPerStep = 64

func (replica *Replica) buildHello(purpose peer.Purpose, to uint64) peer.Hello {
	return peer.Hello{
		Purpose: purpose, ClusterID: replica.clusterID, From: replica.id, To: to, Epoch: replica.epoch, Name: replica.config.Name,
		PeerAddress: replica.config.getPeerAddress(), ClientAddress: replica.config.ClientAddress, ReadsResponses: purpose == peer.PurposeLog,
		ChecksReadTerm: true,
	}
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
		})
	}
}

func (replica *Replica) servePeer(socket net.Conn) error {
	connection, hello, err := peer.Accept(replica.ctx, socket, replica.config.ServerTLS)
	if err != nil {
		return err
	}
	if hello.Purpose == peer.PurposeRequests {
		stream, err := connection.DetachStream()
		if err == nil {
			replica.serveRequests(stream)
		}
		return err
	}
	defer connection.Close()
	if err := replica.recordEpoch(hello); err != nil {
		return err
	}
	if hello.Purpose == peer.PurposeProbe {
		return connection.WriteJSON(replica.buildProbeReply(hello))
	}
	// Messages are discarded until Raft runs, so that none is older than the recovery probes.
	var own peer.Hello
	for !replica.driveRaft(func() { own, err = replica.buildHello(hello.Purpose, hello.From), replica.registerPeer(hello) }) {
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
	if hello.Purpose != peer.PurposeLog || !hello.ReadsResponses {
		return replica.stepMessages(connection, hello, nil)
	}
	responses, err := peer.NewResponseSender(connection, own)
	if err != nil {
		return err
	}
	defer replica.driveRaft(func() {
		if link := replica.links[hello.From]; link != nil && link.responses == responses {
			link.responses = nil
		}
	})
	return replica.stepMessages(connection, hello, responses)
}

// readResponses serves the other direction of a connection to member id, with the checks of an accepted connection. Raft
// was running when it was dialed.
func (replica *Replica) readResponses(connection *peer.Connection, hello peer.Hello, id uint64) error {
	if hello.Purpose != peer.PurposeLog || hello.From != id {
		return fmt.Errorf("member %x answers with purpose %q, expected member %x and purpose %q", hello.From, hello.Purpose, id, peer.PurposeLog)
	}
	if err := replica.recordEpoch(hello); err != nil {
		return err
	}
	return replica.stepMessages(connection, hello, nil)
}

// stepMessages returns when connection fails. responses, unless it is nil, is for the responses to its appends.
func (replica *Replica) stepMessages(connection *peer.Connection, hello peer.Hello, responses *peer.Sender) error {
	connection.Timeout = 0
	var messages []*raftpb.Message
	throttle := appendThrottle{replica: replica}
	for {
		message, err := connection.ReadMessage()
		if err != nil {
			return err
		} else if err := throttle.waitForRoom(message); err != nil {
			return err
		}
		if messages = append(messages, message); connection.HasBufferedInput() && len(messages) < maxMessagesPerStep && hello.Purpose == peer.PurposeLog {
			continue
		}
		replica.driveRaftAndWork(hello.Purpose == peer.PurposeLog, func() {
			if err = replica.checkEpoch(hello); err != nil {
				return
			}
			if link := replica.links[hello.From]; link != nil && hello.Purpose == peer.PurposeLog && messages[0].GetType() == raftpb.MsgApp {
				link.responses = responses
			}
			for _, message := range messages {
				replica.stepPeerMessage(message)
			}
		})
		if err != nil {
			return err
		}
		clear(messages)
		messages = messages[:0]
	}
}

// registerPeer checks hello. It connects back to a sender that is not in the local member list,
// which may be outdated.
func (replica *Replica) registerPeer(hello peer.Hello) error {
	replica.detectMistakenBootstrap(hello)
	if hello.ClusterID != replica.clusterID || hello.To != replica.id {
		return fmt.Errorf("replica %q expects member %x of cluster %x here, but this is member %x of cluster %x", hello.Name, hello.To, hello.ClusterID, replica.id, replica.clusterID)
	}
	if err := replica.checkEpoch(hello); err != nil {
		return err
	}
	replica.hellos[hello.From] = hello
	replica.connectPeer(hello.From, hello.PeerAddress)
	replica.publishStatus()
	return nil
}
