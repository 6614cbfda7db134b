package fusefs

import (
	"unsafe"

	"golang.org/x/sys/unix"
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
		return readCallerMemory[unix.RemoteIovec](thread, address, min(length, maxBufferCount))
	}
	return callerBuffers{{Base: uintptr(address), Len: int(length)}}
}

func (b callerBuffers) countBytes() (total uint64) {
	for _, buffer := range b {
		total += min(uint64(buffer.Len), maxCallBytes)
	}
	return min(total, maxCallBytes)
}

// readCallerMemory returns an array from the memory of thread, or nil if it is not readable.
func readCallerMemory[Element uint64 | unix.RemoteIovec | controlBlock | ringEntry](thread uint32, address, count uint64) []Element {
	elements := make([]Element, count)
	length := len(elements) * int(unsafe.Sizeof(*new(Element)))
	destination := unix.Iovec{Base: (*byte)(unsafe.Pointer(unsafe.SliceData(elements))), Len: uint64(length)}
	source := unix.RemoteIovec{Base: uintptr(address), Len: length}
	if readBytes, err := unix.ProcessVMReadv(int(thread), []unix.Iovec{destination}, []unix.RemoteIovec{source}, 0); err != nil || readBytes < length {
		return nil
	}
	return elements
}
