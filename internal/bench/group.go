package bench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"
)

// errPeerUnreachable marks the loss of a connection to another process of the group.
var errPeerUnreachable = errors.New("peer is unreachable")

// The first byte that a client sends selects the purpose of its connection.
const (
	purposeBarrier byte = iota + 1
	purposeVerify
)

// verifyResponse answers a publishedFile, and is followed by MessageLength bytes of error text.
type verifyResponse struct {
	Latency       time.Duration
	WrongAnswer   bool
	MessageLength uint16
}

// Group connects the processes of a distributed run, each of which has one mount. A writer sends
// the identity of each closed file to a peer, which reads it and returns the outcome and latency.
// Process 0 coordinates the barriers. The protocol has no authentication.
//
// A nil Group is a run of one process. Runs on one Group must be sequential; each connection is
// served by its own goroutine, which shares only currentRun.
type Group struct {
	addresses  []string
	index      int
	timeout    time.Duration
	listener   net.Listener
	currentRun atomic.Pointer[run]
	// arrivals passes to process 0 the connection of each peer that has reached a barrier.
	arrivals chan net.Conn
}

// NewGroup serves peers on listener as process index of addresses. A connection attempt is retried
// for timeout.
func NewGroup(listener net.Listener, addresses []string, index int, timeout time.Duration) *Group {
	group := &Group{
		addresses: addresses, index: index, timeout: timeout, listener: listener,
		arrivals: make(chan net.Conn, len(addresses)),
	}
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go group.serveConnection(connection)
		}
	}()
	return group
}

// Close stops accepting connections.
func (g *Group) Close() error { return g.listener.Close() }

func (g *Group) getIndex() int {
	if g == nil {
		return 0
	}
	return g.index
}

// setRun must precede the barrier that lets peers send the files of current.
func (g *Group) setRun(current *run) {
	if g != nil {
		g.currentRun.Store(current)
	}
}

func (g *Group) serveConnection(connection net.Conn) {
	var purpose [1]byte
	_, err := io.ReadFull(connection, purpose[:])
	if err == nil && purpose[0] == purposeBarrier {
		g.arrivals <- connection
		return
	}
	if err == nil && purpose[0] == purposeVerify {
		g.serveVerifications(connection)
	}
	_ = connection.Close() // The peer reports a lost connection.
}

func (g *Group) serveVerifications(connection net.Conn) {
	var published publishedFile
	var local localVerifier
	for binary.Read(connection, binary.LittleEndian, &published) == nil {
		current := g.currentRun.Load()
		if current == nil || published.Size < 0 {
			return
		}
		local.content, local.root = current.content, current.roots[0]
		latency, err := local.verify(published)
		current.noteProgress()
		var message string
		if err != nil {
			message = err.Error()
		}
		response, err := binary.Append(nil, binary.LittleEndian,
			verifyResponse{latency, errors.Is(err, errWrongAnswer), uint16(len(message))})
		if err == nil {
			_, err = connection.Write(append(response, message...))
		}
		if err != nil {
			return
		}
	}
}

// connect retries until the peer listens, because the processes start at different times.
func (g *Group) connect(ctx context.Context, peerIndex int, purpose byte) (net.Conn, error) {
	const retryInterval = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	for {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", g.addresses[peerIndex])
		if err == nil {
			_, err = connection.Write([]byte{purpose})
			return connection, err
		}
		g.currentRun.Load().noteProgress()
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("connect to peer %d within %v: %w", peerIndex, g.timeout, err)
		case <-time.After(retryInterval):
		}
	}
}

// waitForAll is a barrier for all processes. It also checks that they use the same seed.
func (g *Group) waitForAll(ctx context.Context, current *run) error {
	if g == nil {
		return nil
	}
	defer current.noteProgress()
	if g.index == 0 {
		return g.releasePeers(ctx, current)
	}
	connection, err := g.connect(ctx, 0, purposeBarrier)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var seed uint64
	if err := binary.Read(connection, binary.LittleEndian, &seed); err != nil {
		return fmt.Errorf("wait for peer 0 at %s: %w", g.addresses[0], err)
	}
	if seed != current.Seed {
		return fmt.Errorf("seed is %d, but peer 0 uses %d", current.Seed, seed)
	}
	return nil
}

func (g *Group) releasePeers(ctx context.Context, current *run) error {
	var connections []net.Conn
	var err error
	for len(connections) < len(g.addresses)-1 && err == nil {
		select {
		case connection := <-g.arrivals:
			connections = append(connections, connection)
			current.noteProgress()
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	for _, connection := range connections {
		if err == nil {
			err = binary.Write(connection, binary.LittleEndian, current.Seed)
		}
		err = errors.Join(err, connection.Close())
	}
	return err
}

// remoteVerifier reads on a peer's mount. It is not safe for concurrent use.
type remoteVerifier struct {
	connection net.Conn
}

func (g *Group) connectVerifier(ctx context.Context, peerIndex int) (*remoteVerifier, error) {
	connection, err := g.connect(ctx, peerIndex, purposeVerify)
	return &remoteVerifier{connection}, err
}

// remoteError is an error or a wrong answer that a peer reported.
type remoteError struct {
	message     string
	wrongAnswer bool
}

func (f remoteError) Error() string { return f.message }

func (f remoteError) Is(target error) bool { return f.wrongAnswer && target == errWrongAnswer }

func (v *remoteVerifier) verify(published publishedFile) (time.Duration, error) {
	var response verifyResponse
	err := binary.Write(v.connection, binary.LittleEndian, published)
	if err == nil {
		err = binary.Read(v.connection, binary.LittleEndian, &response)
	}
	message := make([]byte, response.MessageLength)
	if err == nil {
		_, err = io.ReadFull(v.connection, message)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %s: %w", errPeerUnreachable, v.connection.RemoteAddr(), err)
	}
	if len(message) > 0 {
		return response.Latency, remoteError{string(message), response.WrongAnswer}
	}
	return response.Latency, nil
}

func (v *remoteVerifier) close() { _ = v.connection.Close() }
