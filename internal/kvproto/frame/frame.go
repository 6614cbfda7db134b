// Package frame is the bundled store's own protocol: concurrent calls on one connection to the client port.
//
// Both sides start with Preface, the client first. Each request then gets one response with the same call id, in
// any order. A message above MaxPayloadBytes is split into fragments, between which other messages pass, and each
// side sends one such message at a time. journal/details/store-protocol.md has the layout.
//
// Lock order: Client.mutex, then clientConnection.mutex. sender.fragmentMutex precedes the stream's mutex, and
// serverConnection.receiveMutex precedes serverConnection.handlerMutex.
package frame

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// Preface has the length of HTTP/2's preface, so that a server tells the two apart with one read.
	Preface = "leasefs frames 1\r\n\r\n\r\n\r\n"
	// VersionMetadata follows a "+" in the version that a store with this protocol reports.
	VersionMetadata = "leasefs-frames-1"
	// MaxPayloadBytes is the limit of one frame.
	MaxPayloadBytes = 1<<16 - 1
	// MaxFrameBytes is the buffer size that Decode needs.
	MaxFrameBytes = headerBytes + MaxPayloadBytes
	// MaxCalls is the number of call ids of a connection.
	MaxCalls = 256

	headerBytes = 13
	flagHasMore = 1
)

// Kind is the type of a message.
type Kind uint8

// A response has the kind of its request, or KindError.
const (
	// KindError has a gRPC status code in one byte, and then its message.
	KindError Kind = iota
	// KindTxn has etcd's TxnRequest or TxnResponse.
	KindTxn
	_ // Nodes of 0.4.0 send this kind for a read from a follower, and need codes.Unimplemented.
	// KindLeaseRenewal and KindLeaseAge have the lease in the Argument of the request. The response has etcd's
	// LeaseKeepAliveResponse or LeaseTimeToLiveResponse. A replica of 0.5 answers them with codes.Unimplemented.
	KindLeaseRenewal
	KindLeaseAge
)

// Message is a request or a response.
type Message struct {
	Kind Kind
	// Argument of a response is the member id of the leader, as far as the server knows it, or 0.
	Argument uint64
	Payload  []byte
	// SendInterval of a response is the time that the client should keep between its packets.
	SendInterval time.Duration
}

// NewErrorMessage returns the response that reports err.
func NewErrorMessage(err error) Message {
	outcome, isStatus := status.FromError(err)
	if !isStatus {
		outcome = status.FromContextError(err)
	}
	return Message{Kind: KindError, Payload: append([]byte{byte(outcome.Code())}, outcome.Message()...)}
}

func (m Message) getError() error {
	switch {
	case m.Kind != KindError:
		return nil
	case len(m.Payload) == 0 || codes.Code(m.Payload[0]) == codes.OK:
		return status.Error(codes.Unknown, "the store's error response has no status code")
	}
	return status.Error(codes.Code(m.Payload[0]), string(m.Payload[1:]))
}

// splitFrame returns the next frame of the message, and removes its payload from the message.
func (m *Message) splitFrame(callID uint8) (header [headerBytes]byte, payload []byte) {
	length := min(len(m.Payload), MaxPayloadBytes)
	binary.LittleEndian.PutUint16(header[:], uint16(length))
	header[2], header[3], header[4] = callID, byte(m.Kind), encodeSendInterval(m.SendInterval)<<1
	if payload, m.Payload = m.Payload[:length], m.Payload[length:]; len(m.Payload) > 0 {
		header[4] |= flagHasMore
	}
	binary.LittleEndian.PutUint64(header[5:], m.Argument)
	return header, payload
}

// AppendFrames appends all frames of the message.
func (m Message) AppendFrames(buffer []byte, callID uint8) []byte {
	for {
		header, payload := m.splitFrame(callID)
		if buffer = append(append(buffer, header[:]...), payload...); len(m.Payload) == 0 {
			return buffer
		}
	}
}

// Decoder assembles the messages of one direction of a connection.
type Decoder struct {
	// MaxMessageBytes bounds the decoder's memory.
	MaxMessageBytes int
	// Deliver gets each message. The payload is valid only during the call, unless it exceeds MaxPayloadBytes. A
	// message above MaxMessageBytes is replaced with an error message.
	Deliver func(callID uint8, message Message) error

	// fragmentBytes counts the fragments of call fragmentID, also after they have been discarded.
	fragments     []byte
	fragmentBytes int
	fragmentID    uint8
}

// Decode consumes the complete frames at the start of input, and returns their length.
func (d *Decoder) Decode(input []byte) (consumed int, err error) {
	for ; err == nil && len(input)-consumed >= headerBytes; consumed += headerBytes {
		frame := input[consumed:]
		length, callID, hasMore := int(binary.LittleEndian.Uint16(frame)), frame[2], frame[4]&flagHasMore != 0
		if hasMore && length != MaxPayloadBytes {
			return consumed, fmt.Errorf("a frame of call %d has invalid flags %#x for length %d", callID, frame[4], length)
		} else if len(frame) < headerBytes+length {
			break
		}
		message := Message{Kind(frame[3]), binary.LittleEndian.Uint64(frame[5:]), frame[headerBytes:][:length], decodeSendInterval(frame[4] >> 1)}
		if consumed += length; hasMore || d.fragmentBytes > 0 && callID == d.fragmentID {
			err = d.addFragment(callID, message, !hasMore)
		} else {
			err = d.Deliver(callID, message)
		}
	}
	return consumed, err
}

func (d *Decoder) addFragment(callID uint8, message Message, isLast bool) error {
	if d.fragmentBytes > 0 && callID != d.fragmentID {
		return fmt.Errorf("a fragment of call %d arrived before the last one of call %d", callID, d.fragmentID)
	}
	d.fragmentID = callID
	if d.fragmentBytes += len(message.Payload); d.fragmentBytes <= d.MaxMessageBytes {
		d.fragments = append(d.fragments, message.Payload...)
	} else {
		d.fragments = nil
	}
	if !isLast {
		return nil
	}
	if message.Payload = d.fragments; d.fragments == nil {
		message = NewErrorMessage(status.Errorf(codes.ResourceExhausted, "leasefs store: message has %d bytes, the limit is %d", d.fragmentBytes, d.MaxMessageBytes))
	}
	d.fragments, d.fragmentBytes = nil, 0
	return d.Deliver(callID, message)
}

// DecodeAll decodes the frames of a blocking reader until an error.
func (d *Decoder) DecodeAll(reader io.Reader) error {
	for input := make([]byte, 0, MaxFrameBytes); ; {
		length, readErr := reader.Read(input[len(input):cap(input)])
		input = input[:len(input)+length]
		consumed, err := d.Decode(input)
		if err = cmp.Or(err, readErr); err != nil {
			return err
		}
		input = append(input[:0], input[consumed:]...)
	}
}
