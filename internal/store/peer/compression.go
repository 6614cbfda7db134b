package peer

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

// The requests in a batch repeat most of each other's keys, and the leader sends the batch to every follower.
// journal/network-limits.md has the effect.
const (
	minCompressedBytes = 4 << 10
	// compressionMarker starts a compressed message. It is no valid tag of a protocol buffer.
	compressionMarker = 0
)

// compressor holds the buffer of one direction of a connection. A result is valid until the next call.
type compressor struct{ buffer []byte }

func (c *compressor) compressMessage(message []byte) []byte {
	if len(message) < minCompressedBytes {
		return message
	}
	c.buffer = append(slices.Grow(c.buffer[:0], 1+s2.MaxEncodedLen(len(message))), compressionMarker)
	return c.buffer[:1+len(s2.Encode(c.buffer[1:cap(c.buffer)], message))]
}

func (c *compressor) decompressMessage(payload []byte) (message []byte, err error) {
	if len(payload) == 0 || payload[0] != compressionMarker {
		return payload, nil
	}
	if length, err := s2.DecodedLen(payload[1:]); err == nil && length > maxFrameBytes {
		return nil, fmt.Errorf("compressed peer message has %d bytes, the limit is %d", length, maxFrameBytes)
	}
	c.buffer, err = s2.Decode(c.buffer, payload[1:])
	return c.buffer, err
}
