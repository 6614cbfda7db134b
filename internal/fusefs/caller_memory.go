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
	proc *procinfo.Reader
	// length counts buffers if isVector, and otherwise bytes.
	address, length   uint64
	thread            uint32
	is32Bit, isVector bool
}

func (s *Server) locateMemory(caller procinfo.Call, address, length uint64, isVector bool) transferMemory {
	return transferMemory{s.proc, address, length, caller.Thread, caller.Is32Bit, isVector}
}

func (m transferMemory) listBuffers() (buffers []unix.RemoteIovec) {
	words := []uint64{m.address, m.length}
	if m.isVector {
		words = m.proc.ReadWords(procinfo.Call{Thread: m.thread, Is32Bit: m.is32Bit}, m.address, 2*min(m.length, maxBufferCount))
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

func (m transferMemory) countBuffers() uint64 {
	if m.isVector {
		return m.length
	}
	return 1
}

// sliceBuffers returns the parts of buffers that hold the bytes from start to end of their concatenation.
func sliceBuffers(buffers []unix.RemoteIovec, start, end uint64) (parts []unix.RemoteIovec) {
	offset := uint64(0)
	for _, buffer := range buffers {
		length := min(uint64(buffer.Len), maxCallBytes)
		if first, last := max(offset, start), min(offset+length, end); first < last {
			parts = append(parts, unix.RemoteIovec{Base: buffer.Base + uintptr(first-offset), Len: int(last - first)})
		}
		offset += length
	}
	return parts
}

// mayExceedOneRequest reports whether byteCount bytes in bufferCount buffers can use all pages of a request. Each buffer can
// leave two pages almost empty.
func mayExceedOneRequest(byteCount, bufferCount uint64) bool {
	return byteCount+2*bufferCount*uint64(unix.Getpagesize()) > transport.MaxTransferBytes
}
