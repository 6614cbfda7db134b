package rpc

import (
	"context"
	"encoding/binary"
	"io"
	"net/url"
	"slices"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// PrefixSize is the length of the compression flag and the length that precede a gRPC message.
const PrefixSize = 5

// maxStatusMessage keeps escaped trailers within one frame.
const maxStatusMessage = 4096

var (
	errCallClosed  = status.Error(codes.Canceled, "the call has ended")
	errUnsupported = status.Error(codes.Unimplemented, "leasefs store: compression and response metadata are not supported")
)

// Call is one RPC. It implements grpc.ServerStream. connection.mutex guards its mutable fields.
type Call struct {
	connection *connection
	id         uint32
	path       string
	method     *method
	headers    []string
	ctx        context.Context // set when a handler starts
	cancel     context.CancelFunc

	input []byte
	// windowOffset is the stream's send window minus connection.initialWindow.
	windowOffset                    int
	inputEnded, headersSent, closed bool
}

// peekMessage returns the first message of the input, or nil if it is incomplete.
func (call *Call) peekMessage() (message, remaining []byte, err error) {
	if len(call.input) < PrefixSize {
		return nil, nil, nil
	}
	length, limit := int(binary.BigEndian.Uint32(call.input[1:])), call.connection.server.maxRequestBytes
	switch {
	case call.input[0] != 0:
		return nil, nil, errUnsupported
	case length > limit:
		return nil, nil, status.Errorf(codes.ResourceExhausted, "leasefs store: request has %d bytes, the limit is %d", length, limit)
	case len(call.input) < PrefixSize+length:
		return nil, nil, nil
	}
	return call.input[PrefixSize : PrefixSize+length], call.input[PrefixSize+length:], nil
}

// appendInput starts the input in the memory of an earlier request if there is any.
func (call *Call) appendInput(data []byte) {
	if spares := call.connection.spareInputs; call.input == nil && len(spares) > 0 && call.method.fastPath != nil {
		call.input, call.connection.spareInputs = spares[len(spares)-1], spares[:len(spares)-1]
	}
	call.input = append(call.input, data...)
}

func (call *Call) recycleInput() {
	if current := call.connection; len(current.spareInputs) < maxSpareInputs && cap(call.input) <= maxReservedBytes {
		current.spareInputs = append(current.spareInputs, call.input[:0])
	}
	call.input = nil
}

func (call *Call) closeLocked() {
	call.closed = true
	delete(call.connection.calls, call.id)
	if call.cancel != nil {
		call.cancel()
		call.connection.changed.Broadcast()
	}
}

// queueHeaders queues fields, after the response headers if those have not been sent.
func (call *Call) queueHeaders(endStream bool, fields ...hpack.HeaderField) {
	current := call.connection
	current.headerBlock.Reset()
	if !call.headersSent {
		call.headersSent = true
		_ = current.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: "200"})
		_ = current.encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/grpc"})
	}
	for _, field := range fields {
		_ = current.encoder.WriteField(field)
	}
	_ = current.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.id, BlockFragment: current.headerBlock.Bytes(), EndHeaders: true, EndStream: endStream})
}

func (call *Call) getSendWindow() int {
	return min(call.connection.sendWindow, call.connection.initialWindow+call.windowOffset)
}

// queueData queues as much of data as the windows allow and returns the rest.
func (call *Call) queueData(data []byte) []byte {
	if !call.headersSent {
		call.queueHeaders(false)
	}
	for len(data) > 0 && call.getSendWindow() > 0 {
		length := min(len(data), call.getSendWindow(), maxFramePayload)
		_ = call.connection.framer.WriteData(call.id, false, data[:length])
		call.connection.sendWindow, call.windowOffset, data = call.connection.sendWindow-length, call.windowOffset-length, data[length:]
	}
	return data
}

func writePrefix(buffer []byte) {
	buffer[0] = 0
	binary.BigEndian.PutUint32(buffer[1:], uint32(len(buffer)-PrefixSize))
}

// queueMessage queues a prefixed message and waits for the windows as needed.
func (call *Call) queueMessage(data []byte) error {
	current := call.connection
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for !call.closed {
		if data = call.queueData(data); len(data) == 0 {
			return nil
		}
		current.flushAndUnlock()
		current.mutex.Lock()
		for !call.closed && call.getSendWindow() <= 0 {
			current.changed.Wait()
		}
	}
	return errCallClosed
}

func (call *Call) queueValue(value any) error {
	encoded, err := call.connection.server.codec.Marshal(value)
	if err != nil {
		return err
	}
	buffer := make([]byte, PrefixSize+encoded.Len())
	encoded.CopyTo(buffer[PrefixSize:])
	encoded.Free()
	writePrefix(buffer)
	return call.queueMessage(buffer)
}

func (call *Call) finishLocked(err error) {
	if call.closed {
		return
	}
	if err == nil {
		call.queueHeaders(true, hpack.HeaderField{Name: "grpc-status", Value: "0"})
	} else {
		outcome, isStatus := status.FromError(err)
		if !isStatus {
			outcome = status.FromContextError(err)
		}
		message := outcome.Message()
		call.queueHeaders(true,
			hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(outcome.Code()))},
			hpack.HeaderField{Name: "grpc-message", Value: url.PathEscape(message[:min(len(message), maxStatusMessage)])})
	}
	if !call.inputEnded {
		_ = call.connection.framer.WriteRSTStream(call.id, http2.ErrCodeNo)
	}
	call.closeLocked()
}

func (call *Call) finishAndFlush(err error) {
	call.connection.mutex.Lock()
	call.finishLocked(err)
	call.connection.flushAndUnlock()
}

// Respond ends the call from within its FastPath or Defer, with err or with the message that follows the
// first PrefixSize bytes of buffer. It does not block, and does not keep buffer. It reuses the request's memory.
func (call *Call) Respond(buffer []byte, err error) {
	current := call.connection
	current.mutex.Lock()
	defer current.mutex.Unlock()
	call.recycleInput()
	if err == nil && !call.closed {
		writePrefix(buffer)
		if remaining := call.queueData(buffer); len(remaining) > 0 {
			remaining = slices.Clone(remaining)
			call.ctx, call.cancel = context.WithCancel(current.ctx)
			current.server.goroutines.Go(func() { call.finishAndFlush(call.queueMessage(remaining)) })
			return
		}
	}
	call.finishLocked(err)
}

// Defer runs finish on the connection's flusher, which then flushes. It does not block. finish may
// call Respond or RunHandler, and is dropped if the connection has ended.
func (call *Call) Defer(finish func()) {
	current := call.connection
	current.mutex.Lock()
	current.deferred = append(current.deferred, finish)
	current.mutex.Unlock()
	select {
	case current.flushRequests <- struct{}{}:
	default:
	}
}

// RunHandler passes the call to the method's ordinary handler, on a new goroutine.
func (call *Call) RunHandler() {
	call.connection.mutex.Lock()
	defer call.connection.mutex.Unlock()
	call.startHandlerLocked()
}

// Context implements grpc.ServerStream.
func (call *Call) Context() context.Context { return call.ctx }

// SendMsg implements grpc.ServerStream.
func (call *Call) SendMsg(value any) error {
	err := call.queueValue(value)
	call.connection.mutex.Lock()
	call.connection.flushAndUnlock()
	return err
}

// RecvMsg implements grpc.ServerStream.
func (call *Call) RecvMsg(value any) error {
	current := call.connection
	current.mutex.Lock()
	message, remaining, err := call.peekMessage()
	for message == nil && err == nil && !call.closed && !call.inputEnded {
		current.changed.Wait()
		message, remaining, err = call.peekMessage()
	}
	switch {
	case err != nil:
	case call.closed:
		err = errCallClosed
	case message == nil && len(call.input) > 0:
		err = io.ErrUnexpectedEOF
	case message == nil:
		err = io.EOF
	default:
		call.input = remaining
	}
	if err != nil || call.inputEnded {
		current.mutex.Unlock()
	} else {
		_ = current.framer.WriteWindowUpdate(call.id, uint32(PrefixSize+len(message)))
		current.flushAndUnlock()
	}
	if err != nil {
		return err
	}
	return current.server.codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(message)}, value)
}

// SetHeader implements grpc.ServerStream.
func (*Call) SetHeader(metadata.MD) error { return errUnsupported }

// SendHeader implements grpc.ServerStream.
func (*Call) SendHeader(metadata.MD) error { return errUnsupported }

// SetTrailer implements grpc.ServerStream. It discards its argument.
func (*Call) SetTrailer(metadata.MD) {}
