package rpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	// Defaults of RFC 9113.
	defaultWindow   = 65535
	maxFramePayload = 16384
	headerTableSize = 4096

	receiveWindow  = 16 << 20
	maxCalls       = 16384
	maxHeaderBytes = 64 << 10
	maxQueuedBytes = 4 << 20
	// maxReservedBytes bounds the memory for a message whose data has not arrived.
	maxReservedBytes = 128 << 10
	maxSpareInputs   = 4
	handshakeTimeout = 10 * time.Second
)

// connection is one HTTP/2 connection.
//
// One goroutine reads frames. Any goroutine queues frames in output under mutex and then calls
// flush; the first to arrive writes to the socket without the mutex, also for those that follow.
// A goroutine that must not block signals the connection's flusher instead.
type connection struct {
	server        *Server
	ctx           context.Context
	socket        net.Conn
	flushRequests chan struct{}

	// Used only by the reader.
	decoder                *hpack.Decoder
	opening                *Call // the call whose headers are being decoded
	headerBytes, readBytes int

	mutex sync.Mutex
	// changed signals input for a stream, a larger send window, drained output or a closed call.
	changed       sync.Cond
	framer        *http2.Framer // its write methods need mutex, and cannot fail on a bytes.Buffer
	output, spare bytes.Buffer
	flushing      bool
	deferred      []func()
	encoder       *hpack.Encoder
	headerBlock   bytes.Buffer
	calls         map[uint32]*Call
	spareInputs   [][]byte
	// sendWindow is the connection's window, and initialWindow that of a new stream.
	sendWindow, initialWindow int
}

func (server *Server) serveConnection(ctx context.Context, socket net.Conn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	preface, err := readPreface(socket)
	if err != nil {
		return err
	} else if serve := server.Protocols[preface]; serve != nil {
		return serve(ctx, socket)
	} else if preface != http2.ClientPreface {
		return fmt.Errorf("connection starts with %q, expected the preface of a supported protocol", preface)
	}
	current := &connection{
		server: server, ctx: ctx, socket: socket, flushRequests: make(chan struct{}, 1),
		calls: map[uint32]*Call{}, sendWindow: defaultWindow, initialWindow: defaultWindow,
	}
	input := bufio.NewReaderSize(socket, 64<<10)
	current.changed.L = &current.mutex
	current.framer = http2.NewFramer(&current.output, input)
	current.framer.SetMaxReadFrameSize(maxFramePayload)
	current.framer.SetReuseFrames()
	current.encoder, current.decoder = hpack.NewEncoder(&current.headerBlock), hpack.NewDecoder(headerTableSize, current.addHeader)
	current.sendSettings()
	server.goroutines.Go(current.runFlusher)
	defer current.closeAllCalls()
	for {
		frame, err := current.framer.ReadFrame()
		if err == nil {
			err = current.handleFrame(frame)
		}
		if err != nil {
			return err
		}
		// Responses to requests that arrived together share one write.
		if input.Buffered() == 0 || current.readBytes > receiveWindow/4 {
			current.mutex.Lock()
			if current.readBytes > receiveWindow/4 {
				_ = current.framer.WriteWindowUpdate(0, uint32(current.readBytes))
				current.readBytes = 0
			}
			current.flushAndUnlock()
		}
	}
}

func readPreface(socket net.Conn) (string, error) {
	preface := make([]byte, len(http2.ClientPreface))
	err := socket.SetDeadline(time.Now().Add(handshakeTimeout))
	if err == nil {
		_, err = io.ReadFull(socket, preface)
	}
	return string(preface), errors.Join(err, socket.SetDeadline(time.Time{}))
}

func (current *connection) sendSettings() {
	current.mutex.Lock()
	_ = current.framer.WriteSettings(
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow},
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxCalls})
	_ = current.framer.WriteWindowUpdate(0, receiveWindow-defaultWindow)
	current.flushAndUnlock()
}

func (current *connection) runFlusher() {
	var deferred []func()
	for {
		select {
		case <-current.ctx.Done():
			return
		case <-current.flushRequests:
			current.mutex.Lock()
			deferred, current.deferred = current.deferred, deferred[:0]
			current.mutex.Unlock()
			for _, finish := range deferred {
				finish()
			}
			clear(deferred)
			current.mutex.Lock()
			current.flushAndUnlock()
		}
	}
}

// flushAndUnlock writes the queued output, or leaves it to a goroutine that is already writing. It
// waits for that goroutine only if the queue is long.
func (current *connection) flushAndUnlock() {
	defer current.mutex.Unlock()
	for current.flushing && current.output.Len() > maxQueuedBytes {
		current.changed.Wait()
	}
	for !current.flushing && current.output.Len() > 0 {
		current.flushing, current.output, current.spare = true, current.spare, current.output
		isLong := current.spare.Len() > maxQueuedBytes
		if isLong {
			current.changed.Broadcast()
		}
		current.mutex.Unlock()
		if _, err := current.spare.WriteTo(current.socket); err != nil {
			_ = current.socket.Close() // the reader reports the failure
		}
		current.mutex.Lock()
		if current.spare.Reset(); isLong {
			current.spare = bytes.Buffer{}
		}
		current.flushing = false
	}
}

func (current *connection) closeAllCalls() {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	for _, call := range current.calls {
		call.closeLocked()
	}
}

func (current *connection) handleFrame(frame http2.Frame) error {
	switch typed := frame.(type) {
	case *http2.HeadersFrame:
		current.opening, current.headerBytes = &Call{connection: current, id: typed.StreamID, inputEnded: typed.StreamEnded()}, 0
		return current.decodeHeaders(typed.HeaderBlockFragment(), typed.HeadersEnded())
	case *http2.ContinuationFrame:
		return current.decodeHeaders(typed.HeaderBlockFragment(), typed.HeadersEnded())
	case *http2.DataFrame:
		return current.handleData(typed)
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	call := current.calls[frame.Header().StreamID]
	switch typed := frame.(type) {
	case *http2.RSTStreamFrame:
		if call != nil {
			call.closeLocked()
		}
	case *http2.WindowUpdateFrame:
		if typed.StreamID == 0 {
			current.sendWindow += int(typed.Increment)
		} else if call != nil {
			call.windowOffset += int(typed.Increment)
		}
		current.changed.Broadcast()
	case *http2.PingFrame:
		if !typed.IsAck() {
			return current.framer.WritePing(true, typed.Data)
		}
	case *http2.SettingsFrame:
		if window, found := typed.Value(http2.SettingInitialWindowSize); found {
			current.initialWindow = int(window)
			current.changed.Broadcast()
		}
		if size, found := typed.Value(http2.SettingHeaderTableSize); found {
			current.encoder.SetMaxDynamicTableSizeLimit(size)
		}
		if !typed.IsAck() {
			return current.framer.WriteSettingsAck()
		}
	}
	return nil
}

func (current *connection) addHeader(field hpack.HeaderField) {
	call := current.opening
	switch current.headerBytes += int(field.Size()); {
	case field.Name == ":path":
		call.path = field.Value
	case field.IsPseudo(), strings.HasPrefix(field.Name, "grpc-"), field.Name == "content-type", field.Name == "te", field.Name == "user-agent":
	case current.headerBytes <= maxHeaderBytes:
		call.headers = append(call.headers, field.Name, field.Value)
	}
}

func (current *connection) decodeHeaders(fragment []byte, isLast bool) error {
	if current.headerBytes += len(fragment); current.headerBytes > maxHeaderBytes {
		return fmt.Errorf("request headers exceed %d bytes", maxHeaderBytes)
	}
	if _, err := current.decoder.Write(fragment); err != nil || !isLast {
		return err
	}
	if err := current.decoder.Close(); err != nil {
		return err
	}
	call := current.opening
	call.method = current.server.methods[call.path]
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.calls[call.id] != nil || len(current.calls) >= maxCalls {
		return fmt.Errorf("stream %d is already open, or more than %d are", call.id, maxCalls)
	}
	current.calls[call.id] = call
	if call.method == nil {
		call.finishLocked(status.Errorf(codes.Unimplemented, "leasefs store: %s is not supported", call.path))
	} else if !call.method.isUnary || call.inputEnded {
		call.startHandlerLocked()
	}
	return nil
}

func (current *connection) handleData(frame *http2.DataFrame) error {
	current.readBytes += int(frame.Length)
	current.mutex.Lock()
	call := current.calls[frame.StreamID]
	if call == nil || call.inputEnded {
		current.mutex.Unlock()
		return nil
	}
	call.appendInput(frame.Data())
	call.inputEnded = frame.StreamEnded()
	request, _, err := call.peekMessage()
	if request == nil && err == nil && len(call.input) >= PrefixSize {
		length := PrefixSize + int(binary.BigEndian.Uint32(call.input[1:]))
		call.input = slices.Grow(call.input, min(length, maxReservedBytes)-min(len(call.input), maxReservedBytes))
	}
	switch {
	case len(call.input) > receiveWindow:
		current.mutex.Unlock()
		return errors.New("the client exceeded a stream's flow control window")
	case !call.method.isUnary:
		current.changed.Broadcast()
	case err != nil:
		call.finishLocked(err)
	case call.inputEnded:
		current.mutex.Unlock()
		if request == nil || call.method.fastPath == nil || !call.method.fastPath(call, request) {
			call.RunHandler()
		}
		return nil
	}
	current.mutex.Unlock()
	return nil
}

func (call *Call) startHandlerLocked() {
	if call.closed {
		return
	}
	call.ctx, call.cancel = context.WithCancel(metadata.NewIncomingContext(call.connection.ctx, metadata.Pairs(call.headers...)))
	call.connection.server.goroutines.Go(func() { call.finishAndFlush(call.method.handle(call)) })
}
