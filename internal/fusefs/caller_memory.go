package fusefs

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// maxBufferCount is UIO_MAXIOV.
const maxBufferCount = 1024

// maxCallBytes is MAX_RW_COUNT.
var maxCallBytes = uint64(1<<31 - unix.Getpagesize())

// transferMemory locates the buffers of one transfer, without a copy of its vector.
type transferMemory struct {
	// length counts buffers if isVector, and otherwise bytes.
	address, length   uint64
	thread            uint32
	is32Bit, isVector bool
}

func locateMemory(caller procinfo.Call, address, length uint64, isVector bool) transferMemory {
	return transferMemory{address, length, caller.Thread, caller.Is32Bit, isVector}
}

func (m transferMemory) listBuffers() (buffers []unix.RemoteIovec) {
	words := []uint64{m.address, m.length}
	if m.isVector {
		words = procinfo.Host.ReadWords(procinfo.Call{Thread: m.thread, Is32Bit: m.is32Bit}, m.address, 2*min(m.length, maxBufferCount))
	}
	for pair := range slices.Chunk(words, 2) {
		buffers = append(buffers, unix.RemoteIovec{Base: uintptr(pair[0]), Len: int(pair[1])})
	}
	return buffers
}

func (m transferMemory) countBytes() (total uint64) {
	for _, buffer := range m.listBuffers() {
		total += min(uint64(buffer.Len), maxCallBytes)
	}
	return min(total, maxCallBytes)
}

// mayBeCutByBuffers reports whether a request of the transfer can use all its pages with fewer than fullRequestBytes.
func (m transferMemory) mayBeCutByBuffers() bool {
	return m.isVector && m.length > 1 && mayExceedOneRequest(m.countBytes(), m.length)
}

// mayExceedOneRequest reports whether byteCount bytes in bufferCount buffers can use all pages of a request. Each buffer can
// leave two pages almost empty.
func mayExceedOneRequest(byteCount, bufferCount uint64) bool {
	return byteCount+2*bufferCount*uint64(unix.Getpagesize()) > transport.MaxTransferBytes
}
