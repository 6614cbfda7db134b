package fusefs

import (
	"bytes"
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

func (b callerBuffers) startsWith(thread uint32, data []byte) bool {
	prefix := make([]byte, min(len(data), unix.Getpagesize()))
	return b.countBytes() >= uint64(len(data)) && b.readPrefix(thread, prefix) && bytes.HasPrefix(data, prefix)
}

// readPrefix reports whether it has filled destination.
func (b callerBuffers) readPrefix(thread uint32, destination []byte) bool {
	vector := []unix.Iovec{{Base: unsafe.SliceData(destination), Len: uint64(len(destination))}}
	readBytes, err := unix.ProcessVMReadv(int(thread), vector, b, 0)
	return err == nil && readBytes == len(destination)
}

// readCallerMemory returns an array from the memory of thread, or nil if it is not readable.
func readCallerMemory[Element uint64 | unix.RemoteIovec | controlBlock | ringEntry](thread uint32, address, count uint64) []Element {
	elements := make([]Element, count)
	length := count * uint64(unsafe.Sizeof(*new(Element)))
	if !listBuffers(thread, address, length, false).readPrefix(thread, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), length)) {
		return nil
	}
	return elements
}
