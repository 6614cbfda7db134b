// Package chunkio moves chunks between memory and the shared disk. Writes go only to newly
// allocated blocks and are durable on return. Reads are checked against their checksums.
//
// Lock order: each mutex of this package is a leaf.
package chunkio

import (
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/leasefs/leasefs/internal/disk"
)

// MessageBytes holds the largest FUSE message, which is 1 MiB and a header. It has its own size
// class, because the next power of two would double the memory.
const MessageBytes = 1<<20 + disk.BlockSize

var (
	// pools holds the first byte of free buffers, by the power of two of their length in blocks.
	pools [16]sync.Pool
	// messagePool has the buffers of MessageBytes that are needed beyond those of messageSlab.
	messagePool sync.Pool
	messageSlab = newSlab(MessageBytes)
	// The second slab has the size in which streams are read from the disk.
	slabs = [...]*slab{messageSlab, newSlab(1 << 20)}
)

// LimitSlabs bounds the buffers outside the Go heap to byteCount in all. It must precede the first GetBuffer.
func LimitSlabs(byteCount int64) {
	for _, s := range slabs {
		s.limitTo(byteCount / int64(len(slabs)))
	}
}

func isMessageLength(length int) bool { return length > 1<<20 && length <= MessageBytes }

func getSizeClass(length int) int { return bits.Len(uint(max(length, 1)-1) / disk.BlockSize) }

// GetBufferCapacity returns the memory that a buffer of length bytes occupies.
func GetBufferCapacity(length int) int {
	if isMessageLength(length) {
		return MessageBytes
	}
	return disk.BlockSize << getSizeClass(length)
}

// GetBuffer returns a block-aligned buffer with arbitrary content.
func GetBuffer(length int) []byte {
	capacity := GetBufferCapacity(length)
	for _, s := range slabs {
		if s.bufferBytes != capacity {
			continue
		}
		if buffer := s.take(); buffer != nil {
			return buffer[:length]
		}
	}
	if first, isPooled := getPool(capacity).Get().(*byte); isPooled {
		return unsafe.Slice(first, capacity)[:length]
	}
	return disk.AllocateAligned(capacity)[:length]
}

// CopyToBuffer returns a copy of data in a buffer from GetBuffer.
func CopyToBuffer(data []byte) []byte { return append(GetBuffer(len(data))[:0], data...) }

// TryRetain reports whether part lies in a message buffer that can be shared. If so, that buffer is
// not reused until part has been passed to PutBuffer too.
func TryRetain(part []byte) bool { return messageSlab.addReferences(part, 1) }

// PutBuffer recycles a buffer from GetBuffer, or releases a retained part. It ignores nil.
func PutBuffer(buffer []byte) {
	if buffer != nil && !slices.ContainsFunc(slabs[:], func(s *slab) bool { return s.addReferences(buffer, -1) }) {
		getPool(cap(buffer)).Put(unsafe.SliceData(buffer))
	}
}

func getPool(capacity int) *sync.Pool {
	if capacity == MessageBytes {
		return &messagePool
	}
	return &pools[getSizeClass(capacity)]
}
