package fusefs

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// maxBufferCount is UIO_MAXIOV.
const maxBufferCount = 1024

// maxCallBytes is MAX_RW_COUNT.
var maxCallBytes = uint64(1<<31 - unix.Getpagesize())

// callerBuffers is the memory of one transfer.
type callerBuffers []unix.RemoteIovec

// listBuffers interprets the arguments of a transfer. length counts buffers if isVector, and otherwise bytes.
func listBuffers(caller procinfo.Call, address, length uint64, isVector bool) (buffers callerBuffers) {
	words := []uint64{address, length}
	if isVector {
		words = procinfo.Host.ReadWords(caller, address, 2*min(length, maxBufferCount))
	}
	for pair := range slices.Chunk(words, 2) {
		buffers = append(buffers, unix.RemoteIovec{Base: uintptr(pair[0]), Len: int(pair[1])})
	}
	return buffers
}

func (b callerBuffers) countBytes() (total uint64) {
	for _, buffer := range b {
		total += min(uint64(buffer.Len), maxCallBytes)
	}
	return min(total, maxCallBytes)
}
