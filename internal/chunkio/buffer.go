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
func GetBufferCapacity(length int) int { return disk.BlockSize << getSizeClass(length) }

// GetBuffer returns a block-aligned buffer with arbitrary content. Its capacity is a power of two.
func GetBuffer(length int) []byte {
	class := getSizeClass(length)
	if first, isPooled := pools[class].Get().(*byte); isPooled {
		return unsafe.Slice(first, disk.BlockSize<<class)[:length]
	}
	return disk.AllocateAligned(disk.BlockSize << class)[: length : disk.BlockSize<<class]
}

// PutBuffer recycles a buffer from GetBuffer. It ignores nil.
func PutBuffer(buffer []byte) {
	if buffer != nil {
		pools[getSizeClass(cap(buffer))].Put(unsafe.SliceData(buffer))
	}
}
