package frame

import (
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	maxResponseBytes = 512 << 20
	noDeadline       = time.Duration(math.MaxInt64)
)

// clientCall is a call id. Whoever sets deadline to 0 sets the result and signals done.
type clientCall struct {
	id uint8
	// deadline is a monotonic time while the call waits for its response. clientConnection.mutex guards it.
	deadline time.Duration
	done     chan struct{}
	response Message
	err      error
}

// clientConnection is a connection and its calls.
//
// A call that ends without its response retires the connection: that takes no new call, and closes after the last one.
// So a late response cannot reach another call with the same id, and a retry does not wait for TCP's backoff.
type clientConnection struct {
	sender
	// decoder belongs to the event loop.
	decoder Decoder

	mutex            sync.Mutex
	calls, idleCalls []*clientCall
	isRetired        bool
	// timer fires at timerDeadline, which no call's deadline precedes. Most calls therefore leave it unchanged.
	timer         *time.Timer
	timerDeadline time.Duration
}

func newClientConnection(stream *rawio.Stream) *clientConnection {
	c := &clientConnection{sender: sender{stream: stream}, timerDeadline: noDeadline}
	c.decoder = Decoder{MaxMessageBytes: maxResponseBytes, Deliver: c.deliverResponse}
	c.timer = time.AfterFunc(noDeadline, c.expireCalls)
	stream.Start(eventloop.Main, c)
	return c
}

// reserveCall returns nil if the connection is retired. It retires one without an idle call id.
func (c *clientConnection) reserveCall(deadline time.Duration) (call *clientCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch last := len(c.idleCalls) - 1; {
	case c.isRetired || last < 0 && len(c.calls) == MaxCalls:
		c.isRetired = true
		return nil
	case last < 0:
		call = &clientCall{id: uint8(len(c.calls)), done: make(chan struct{}, 1)}
		c.calls = append(c.calls, call)
	default:
		call, c.idleCalls = c.idleCalls[last], c.idleCalls[:last]
	}
	call.deadline = deadline
	c.armTimer(deadline)
	return call
}

// armTimer requires mutex.
func (c *clientConnection) armTimer(deadline time.Duration) {
	if deadline < c.timerDeadline {
		c.timerDeadline = deadline
		c.timer.Reset(deadline - wait.GetMonotonicTime())
	}
}

func (c *clientConnection) runCall(ctx context.Context, call *clientCall, request Message) (Message, error) {
	if len(request.Payload) <= MaxPayloadBytes {
		c.queueFrame(call.id, &request)
		eventloop.ScheduleFlush(c.stream)
	} else {
		go c.sendFragments(call.id, Message{Kind: request.Kind, Argument: request.Argument, Payload: slices.Clone(request.Payload)}, func() {})
	}
	if ctx.Done() == nil {
		<-call.done
	} else {
		c.waitOrAbandon(ctx, call)
	}
	response, err := call.response, call.err
	call.response.Payload = nil
	c.mutex.Lock()
	c.idleCalls = append(c.idleCalls, call)
	c.unlockAndCloseIfUnused()
	return response, err
}

func (c *clientConnection) waitOrAbandon(ctx context.Context, call *clientCall) {
	select {
	case <-call.done:
	case <-ctx.Done():
		c.mutex.Lock()
		c.abandonCall(call, ctx.Err())
		c.mutex.Unlock()
		<-call.done
	}
}

// abandonCall fails a call that still waits. It requires mutex.
func (c *clientConnection) abandonCall(call *clientCall, err error) {
	if call.deadline != 0 {
		c.isRetired = true
		call.complete(Message{}, err)
	}
}

func (call *clientCall) complete(response Message, err error) {
	call.deadline, call.response, call.err = 0, response, err
	call.done <- struct{}{}
}

func (c *clientConnection) retire() {
	c.mutex.Lock()
	c.isRetired = true
	c.unlockAndCloseIfUnused()
}

func (c *clientConnection) unlockAndCloseIfUnused() {
	isUnused := c.isRetired && len(c.idleCalls) == len(c.calls)
	if c.mutex.Unlock(); isUnused {
		c.stream.Close(net.ErrClosed)
	}
}

func (c *clientConnection) expireCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := wait.GetMonotonicTime()
	c.timerDeadline = noDeadline
	for _, call := range c.calls {
		if call.deadline > now {
			c.armTimer(call.deadline)
		} else {
			c.abandonCall(call, os.ErrDeadlineExceeded)
		}
	}
}

// Receive implements rawio.Receiver.
func (c *clientConnection) Receive(input []byte) (int, error) { return c.decoder.Decode(input) }

func (c *clientConnection) deliverResponse(callID uint8, response Message) error {
	if len(response.Payload) <= MaxPayloadBytes {
		response.Payload = slices.Clone(response.Payload)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if int(callID) < len(c.calls) && c.calls[callID].deadline != 0 {
		c.calls[callID].complete(response, response.getError())
	} else if !c.isRetired {
		return fmt.Errorf("the store answered call %d, which is not in flight", callID)
	}
	return nil
}

// HandleClose implements rawio.Receiver.
func (c *clientConnection) HandleClose(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRetired = true
	c.timer.Stop()
	for _, call := range c.calls {
		c.abandonCall(call, fmt.Errorf("the connection to the store has ended: %w", cause))
	}
}
