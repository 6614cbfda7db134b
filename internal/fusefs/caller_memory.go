package fusefs

import (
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
func listBuffers(thread uint32, address, length uint64, isVector bool) callerBuffers {
	if isVector {
		return procinfo.ReadArray[unix.RemoteIovec](procinfo.Host, thread, address, min(length, maxBufferCount))
	}
	return callerBuffers{{Base: uintptr(address), Len: int(length)}}
}

func (b callerBuffers) countBytes() (total uint64) {
	for _, buffer := range b {
		total += min(uint64(buffer.Len), maxCallBytes)
	}
	return min(total, maxCallBytes)
}
