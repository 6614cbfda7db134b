// Package chunkio moves chunks between memory and the shared disk. Writes go only to newly
// allocated blocks and are durable on return. Reads are checked against their checksums.
package chunkio

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/leasefs/leasefs/internal/disk"
)

// pools holds the first byte of free buffers, by the power of two of their length in blocks.
var pools [16]sync.Pool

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
	if capacity == MessageBytes {
		if buffer := getMessageSlab().take(); buffer != nil {
			return buffer[:length]
		}
	}
	if first, isPooled := getPool(capacity).Get().(*byte); isPooled {
		return unsafe.Slice(first, capacity)[:length]
	}
	return disk.AllocateAligned(capacity)[:length]
}

// PutBuffer recycles a buffer from GetBuffer. It ignores nil.
func PutBuffer(buffer []byte) {
	if buffer != nil && (cap(buffer) != MessageBytes || !getMessageSlab().put(buffer)) {
		getPool(cap(buffer)).Put(unsafe.SliceData(buffer))
	}
}

func getPool(capacity int) *sync.Pool {
	if capacity == MessageBytes {
		return &messagePool
	}
	return &pools[getSizeClass(capacity)]
}
