// Package handover is the protocol by which a node's process passes its mount to a new one.
//
//	Old process                          New process
//	Starts it with the connection
//	                                     Reads its settings, checks what a join needs: Prepared
//	Becomes idle, retires: the Offer
//	                                     Joins the volume, imports the state: Joined
//	Offers the connection: Commit
//	                                     Accepts it, takes over locks and entries, serves: Serving
//	Leaves the volume, exits
//
// Until Commit the new process has changed nothing of the old one's, so that can kill it and go on.
package handover

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

const (
	// protocolVersion changes only if a release cannot read the Offer of an earlier one.
	protocolVersion = 1
	// successorVariable has, in the new process, the number of the descriptors that follow its socketDescriptor.
	successorVariable = "_LEASEFS_SUCCESSOR"
	socketDescriptor  = 3
)

// Stage is how far a handover has come.
type Stage int

// The stages, in order.
const (
	Prepared Stage = iota + 1
	Offered
	Joined
	Committed
	Serving
)

// Message announces a stage.
type Message struct {
	ProtocolVersion int
	Stage           Stage
	// Failure, unless it is "", ends the handover.
	Failure string
	// Volume, Version and AgentCheckTime come with Prepared. The join calls the fence agent less often than that check.
	Volume         uuid.UUID
	Version        string
	AgentCheckTime time.Duration
	// Offer comes with Offered.
	Offer *Offer
	// HasRaisedSizes comes with Committed.
	HasRaisedSizes bool
	// KeepsPredecessor comes with Joined. After Committed, the new process then renews the retired incarnation's lease, bounds its own
	// takeover, and records the leave if the old process does not. Release 0.6.0 does none of that.
	KeepsPredecessor bool
}

// Offer is what the new process takes over.
type Offer struct {
	// Predecessor is the retired incarnation.
	Predecessor  uint64
	MountOptions []string
	State        *fusefs.State
}

// Peer is the other process.
type Peer struct {
	socket  net.Conn
	encoder *gob.Encoder
	decoder *gob.Decoder
}

func newPeer(descriptor int) (*Peer, error) {
	file := os.NewFile(uintptr(descriptor), "handover")
	defer file.Close()
	socket, err := net.FileConn(file)
	return &Peer{socket, gob.NewEncoder(socket), gob.NewDecoder(socket)}, err
}

// Close ends the peer's Receive.
func (p *Peer) Close() error { return p.socket.Close() }

func (p *Peer) runUntil(ctx context.Context, transfer func() error) error {
	defer context.AfterFunc(ctx, func() { _ = p.socket.SetDeadline(time.Now()) })() // It fails only after Close.
	if err := transfer(); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return fmt.Errorf("the other process has not answered: %w", context.Cause(ctx))
}

// Send leaves p unusable if ctx ends first, as does Receive.
func (p *Peer) Send(ctx context.Context, message Message) error {
	message.ProtocolVersion = protocolVersion
	return p.runUntil(ctx, func() error { return p.encoder.Encode(message) })
}

// Receive returns the next message, which must announce stage.
func (p *Peer) Receive(ctx context.Context, stage Stage) (message Message, _ error) {
	switch err := p.runUntil(ctx, func() error { return p.decoder.Decode(&message) }); {
	case errors.Is(err, io.EOF), errors.Is(err, unix.ECONNRESET):
		return message, errors.New("the other process has exited; see the log")
	case err != nil:
		return message, err
	case message.Failure != "":
		return message, errors.New(message.Failure)
	case message.ProtocolVersion != protocolVersion:
		return message, fmt.Errorf("the other process has handover protocol %d, expected %d; restart the node instead", message.ProtocolVersion, protocolVersion)
	case message.Stage != stage:
		return message, fmt.Errorf("the other process has reached stage %d, expected %d", message.Stage, stage)
	}
	return message, nil
}

// Predecessor is the old process and its connection.
type Predecessor struct {
	*Peer
	Descriptors transport.Descriptors
}

// FindPredecessor returns nil unless StartSuccessor has started this process. It must be called once, before any other child starts.
func FindPredecessor() (*Predecessor, error) {
	var descriptors transport.Descriptors
	count, _ := strconv.Atoi(os.Getenv(successorVariable)) // It is 0 without the variable.
	if count == 0 {
		return nil, nil
	}
	for index := range count {
		descriptors = append(descriptors, socketDescriptor+1+index)
		unix.CloseOnExec(descriptors[index])
	}
	peer, err := newPeer(socketDescriptor)
	return &Predecessor{peer, descriptors}, errors.Join(err, os.Unsetenv(successorVariable))
}

// ReportFailure tells the old process why this one exits. It accepts a nil receiver and a nil cause.
func (p *Predecessor) ReportFailure(cause error) {
	if p != nil && cause != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = p.Send(ctx, Message{Failure: cause.Error()}) // It may have exited.
	}
}
