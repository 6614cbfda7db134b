package unary

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// Defaults of RFC 9113.
	defaultWindow   = 65535
	maxFramePayload = 16384
	headerTableSize = 4096

	// receiveWindow also bounds the size of a response, because a stream's window is never extended.
	receiveWindow = 1 << 29
	// messagePrefixBytes is gRPC's compression flag and message length.
	messagePrefixBytes = 5
	maxRetainedBytes   = 256 << 10
)

// connection is an HTTP/2 connection with at most one open stream.
type connection struct {
	socket         net.Conn
	deadline       time.Time
	output         bytes.Buffer
	framer         *http2.Framer // Its write methods go to output, and cannot fail.
	decoder        *hpack.Decoder
	encoder        *hpack.Encoder
	requestHeaders []hpack.HeaderField
	headerBlock    bytes.Buffer
	message        []byte

	sendWindow, initialStreamWindow int
	unacknowledgedBytes             int
	isDraining                      bool
	stream                          stream
}

// stream is the state of the current call.
type stream struct {
	id         uint32
	sentBytes  int
	extraBytes int // The sum of its window updates.
	response   []byte
	// isLastHeaders means that the header block being read ends the stream.
	isLastHeaders, isEnded bool
	code, message          string
}

func newConnection(socket net.Conn, scheme, authority, method string) *connection {
	c := &connection{socket: socket, sendWindow: defaultWindow, initialStreamWindow: defaultWindow}
	c.framer = http2.NewFramer(&c.output, bufio.NewReaderSize(socket, 2*maxFramePayload))
	c.framer.SetReuseFrames()
	c.decoder = hpack.NewDecoder(headerTableSize, func(field hpack.HeaderField) {
		switch field.Name {
		case "grpc-status":
			c.stream.code = field.Value
		case "grpc-message":
			c.stream.message = field.Value
		}
	})
	c.encoder, c.requestHeaders = hpack.NewEncoder(&c.headerBlock), []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: scheme}, {Name: ":path", Value: method},
		{Name: ":authority", Value: authority}, {Name: "content-type", Value: "application/grpc"}, {Name: "te", Value: "trailers"},
	}
	c.output.WriteString(http2.ClientPreface)
	_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
	_ = c.framer.WriteWindowUpdate(0, 2*receiveWindow)
	return c
}

func (c *connection) isReusable() bool {
	return !c.isDraining && c.stream.id < math.MaxInt32-2 && max(cap(c.message), c.output.Cap()) <= maxRetainedBytes
}

// call returns the response, or the status that the server reported, or the failure of the connection.
func (c *connection) call(request []byte) (response []byte, callErr, err error) {
	c.stream = stream{id: c.stream.id + 1 + c.stream.id%2}
	// From the second call on, every field is an index into the table, and the block stays the same.
	if c.stream.id <= 3 {
		c.headerBlock.Reset()
		for _, field := range c.requestHeaders {
			_ = c.encoder.WriteField(field)
		}
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.stream.id, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true})
	c.message = append(binary.BigEndian.AppendUint32(append(c.message[:0], 0), uint32(len(request))), request...)
	unsent := c.message
	for !c.stream.isEnded {
		unsent = c.queueData(unsent)
		if _, err := c.output.WriteTo(c.socket); err != nil {
			return nil, nil, err
		}
		frame, err := c.framer.ReadFrame()
		if err == nil {
			err = c.handleFrame(frame)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	c.isDraining = c.isDraining || len(unsent) > 0
	code, err := strconv.ParseUint(c.stream.code, 10, 32)
	response = c.stream.response
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("the response has no gRPC status: %w", err)
	case code != 0:
		message, _ := url.PathUnescape(c.stream.message)
		return nil, status.Error(codes.Code(code), message), nil
	case len(response) < messagePrefixBytes || response[0] != 0 || int(binary.BigEndian.Uint32(response[1:])) != len(response)-messagePrefixBytes:
		return nil, nil, fmt.Errorf("the %d bytes of the response are not one uncompressed message", len(response))
	}
	return response[messagePrefixBytes:], nil, nil
}

// queueData adds as much of unsent as flow control allows, and returns the rest.
func (c *connection) queueData(unsent []byte) []byte {
	for {
		streamWindow := c.initialStreamWindow + c.stream.extraBytes - c.stream.sentBytes
		length := min(len(unsent), maxFramePayload, c.sendWindow, streamWindow)
		if length <= 0 {
			return unsent
		}
		_ = c.framer.WriteData(c.stream.id, length == len(unsent), unsent[:length])
		c.sendWindow, c.stream.sentBytes, unsent = c.sendWindow-length, c.stream.sentBytes+length, unsent[length:]
	}
}

func (c *connection) handleFrame(frame http2.Frame) error {
	isCurrent := frame.Header().StreamID == c.stream.id
	switch frame := frame.(type) {
	case *http2.DataFrame:
		c.stream.response, c.stream.isEnded = append(c.stream.response, frame.Data()...), frame.StreamEnded()
		if c.unacknowledgedBytes += int(frame.Length); c.unacknowledgedBytes > receiveWindow/2 {
			_ = c.framer.WriteWindowUpdate(0, uint32(c.unacknowledgedBytes))
			c.unacknowledgedBytes = 0
		}
	case *http2.HeadersFrame:
		c.stream.isLastHeaders = frame.StreamEnded()
		return c.decodeHeaders(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.decodeHeaders(frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.WindowUpdateFrame:
		if isCurrent {
			c.stream.extraBytes += int(frame.Increment)
		} else if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if window, isSet := frame.Value(http2.SettingInitialWindowSize); isSet {
			c.initialStreamWindow = int(window)
		}
		if !frame.IsAck() {
			return c.framer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.RSTStreamFrame:
		if isCurrent {
			return fmt.Errorf("the server reset the stream: %s", frame.ErrCode)
		}
	case *http2.GoAwayFrame:
		if c.isDraining = true; frame.LastStreamID < c.stream.id {
			return fmt.Errorf("the server is closing the connection: %s", frame.ErrCode)
		}
	}
	return nil
}

func (c *connection) decodeHeaders(fragment []byte, isComplete bool) error {
	if _, err := c.decoder.Write(fragment); err != nil || !isComplete {
		return err
	}
	c.stream.isEnded = c.stream.isLastHeaders
	return c.decoder.Close()
}
