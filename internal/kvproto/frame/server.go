package frame

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/rawio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// maxActiveRequestBytes bounds the unanswered requests of a connection that exceed one frame.
	maxActiveRequestBytes = 64 << 20
	// maxWaitingResponseBytes bounds the fragmented responses of a connection that another one may wait behind.
	maxWaitingResponseBytes = 64 << 20
	// maxRetainedBytes is the largest request buffer that an idle call id keeps.
	maxRetainedBytes = MaxPayloadBytes
	// maxResponseHold is how long a response waits for the others of its connection under a strict interval. It uses up read leases.
	maxResponseHold = 12 * time.Millisecond
)

var errResponsesWaiting = status.Errorf(codes.Unavailable,
	"leasefs store: the response was discarded, because over %d bytes of earlier responses wait for this client", maxWaitingResponseBytes)

// Server answers the calls of connections.
type Server struct {
	MaxRequestBytes int
	Pacing          *Pacing
	// TryServe runs on an event loop, so it must not block. It either returns false, or arranges exactly one call of
	// Respond or RunHandler.
	TryServe func(*Call) bool
	// Serve answers the other requests, each on its own goroutine. ctx ends with the connection.
	Serve func(ctx context.Context, request Message) Message
}

// Call is a call id of a connection. After Respond it belongs to the next request with that id.
type Call struct {
	// Request is valid until Respond.
	Request Message

	connection *serverConnection
	id         uint8
	isActive   atomic.Bool
}

type serverConnection struct {
	sender
	server *Server
	loop   eventloop.ID
	ctx    context.Context
	cancel context.CancelCauseFunc
	// isLoopback means that its packets put no load on the network.
	isLoopback bool

	activeRequestBytes, waitingResponseBytes atomic.Int64
	// unansweredCount is the number of active calls. isHolding means that a timer will flush the stream.
	unansweredCount atomic.Int32
	isHolding       atomic.Bool

	// receiveMutex guards the next three fields. It precedes handlerMutex. requestCount is that of the running Receive.
	receiveMutex sync.Mutex
	requestCount int
	decoder      Decoder
	calls        [MaxCalls]Call

	// handlerMutex orders the start of a handler before the wait for handlers.
	handlerMutex sync.Mutex
	handlers     sync.WaitGroup
}

// ServeConnection serves socket, from which Preface has been read, on loop. It returns why the connection ended, once
// no call of TryServe or Serve is running for it. socket is as in rawio.NewStream.
func (server *Server) ServeConnection(ctx context.Context, socket net.Conn, loop eventloop.ID) error {
	if _, err := io.WriteString(socket, Preface); err != nil {
		return err
	}
	stream, err := rawio.NewStream(socket, MaxFrameBytes)
	if err != nil {
		return err
	}
	client, isTCP := socket.RemoteAddr().(*net.TCPAddr)
	c := &serverConnection{sender: sender{stream: stream}, server: server, loop: loop, isLoopback: isTCP && client.IP.IsLoopback()}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.decoder = Decoder{MaxMessageBytes: server.MaxRequestBytes, Deliver: c.startCall}
	for id := range c.calls {
		c.calls[id].connection, c.calls[id].id = c, uint8(id)
	}
	if !c.isLoopback {
		server.Pacing.connectionCount.Add(1)
		defer server.Pacing.connectionCount.Add(-1)
	}
	stream.Start(loop, c)
	<-c.ctx.Done()
	stream.Close(c.ctx.Err())
	defer c.handlers.Wait()
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	c.handlerMutex.Lock()
	defer c.handlerMutex.Unlock()
	return context.Cause(c.ctx)
}

// Receive implements rawio.Receiver. The responses to requests that arrived together share one write.
func (c *serverConnection) Receive(input []byte) (int, error) {
	c.receiveMutex.Lock()
	defer c.receiveMutex.Unlock()
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	defer c.flushResponses()
	c.requestCount = 0
	consumed, err := c.decoder.Decode(input)
	if !c.isLoopback {
		c.server.Pacing.noteInput(c.requestCount)
	}
	return consumed, err
}

// flushResponses lets the responses to the requests of one strict interval share a packet.
func (c *serverConnection) flushResponses() {
	if c.server.Pacing.GetInterval() <= MaxLooseInterval || c.unansweredCount.Load() == 0 {
		c.stream.Flush()
	} else if !c.isHolding.Swap(true) {
		time.AfterFunc(maxResponseHold, func() {
			c.isHolding.Store(false)
			c.stream.Flush()
		})
	}
}

// HandleClose implements rawio.Receiver.
func (c *serverConnection) HandleClose(cause error) { c.cancel(cause) }

func (c *serverConnection) startCall(callID uint8, request Message) error {
	call := &c.calls[callID]
	if call.isActive.Swap(true) {
		return fmt.Errorf("call id %d is still in use", callID)
	}
	c.requestCount++
	c.unansweredCount.Add(1)
	err := request.getError()
	if length := len(request.Payload); length <= MaxPayloadBytes {
		request.Payload = append(call.Request.Payload[:0], request.Payload...)
	} else if c.activeRequestBytes.Add(int64(length)) > maxActiveRequestBytes {
		err = rpctypes.ErrGRPCRequestTooManyRequests
	}
	if call.Request = request; err != nil {
		call.Respond(NewErrorMessage(err))
	} else if !c.server.TryServe(call) {
		call.RunHandler()
	}
	return nil
}

func (c *serverConnection) startHandler(handle func()) {
	c.handlerMutex.Lock()
	defer c.handlerMutex.Unlock()
	if c.ctx.Err() == nil {
		c.handlers.Add(1)
		wait.Go(func() {
			defer c.handlers.Done()
			handle()
		})
	}
}

// release must precede the response's last frame, after which the client may reuse the id.
func (call *Call) release() {
	if length := len(call.Request.Payload); length > MaxPayloadBytes {
		call.connection.activeRequestBytes.Add(-int64(length))
	}
	if cap(call.Request.Payload) > maxRetainedBytes {
		call.Request.Payload = nil
	}
	call.connection.unansweredCount.Add(-1)
	call.isActive.Store(false)
}

// Respond queues the response. It does not block, and does not keep the payload, which must not be that of the
// request. Outside TryServe, Flush must follow.
func (call *Call) Respond(response Message) {
	if len(response.Payload) > MaxPayloadBytes {
		response.Payload = slices.Clone(response.Payload)
	}
	call.queueResponse(response)
}

// queueResponse keeps a payload that exceeds one frame.
func (call *Call) queueResponse(response Message) {
	c := call.connection
	response.SendInterval = c.server.Pacing.GetInterval()
	if length := int64(len(response.Payload)); length > MaxPayloadBytes {
		if c.waitingResponseBytes.Add(length)-length <= maxWaitingResponseBytes {
			call.startFragments(response)
			return
		}
		c.waitingResponseBytes.Add(-length)
		response = NewErrorMessage(errResponsesWaiting)
	}
	call.release()
	c.queueFrame(call.id, &response)
}

func (call *Call) startFragments(response Message) {
	c := call.connection
	c.startHandler(func() {
		c.sendFragments(call.id, response, call.release)
		c.waitingResponseBytes.Add(-int64(len(response.Payload)))
	})
}

// Flush writes the queued responses of the call's connection. It does not block, and is valid after Respond.
func (call *Call) Flush() { call.connection.flushResponses() }

// GetLoop returns the event loop that runs TryServe for the call.
func (call *Call) GetLoop() eventloop.ID { return call.connection.loop }

// RunHandler passes the call to Server.Serve.
func (call *Call) RunHandler() {
	c := call.connection
	c.startHandler(func() {
		call.queueResponse(c.server.Serve(c.ctx, call.Request))
		call.Flush()
	})
}
