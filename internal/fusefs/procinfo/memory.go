package procinfo

import (
	"bytes"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A read of a caller's memory can fault in a page of this mount. So it must run neither on the goroutine that reads
// requests, nor under a lock that a READ needs. The caller's other threads can change the memory at any time.
// Such a read, like one of the maps file, also waits for the caller's mmap lock, whose holder can be waiting for another node.

func readProcessMemory(thread uint32, ranges []unix.RemoteIovec, buffer []byte) int {
	length, _ := unix.ProcessVMReadv(int(thread), []unix.Iovec{{Base: unsafe.SliceData(buffer), Len: uint64(len(buffer))}}, ranges, 0)
	return max(length, 0)
}

func (r *Reader) readMemory(thread uint32, address uint64, buffer []byte) int {
	return r.readRanges(thread, []unix.RemoteIovec{{Base: uintptr(address), Len: len(buffer)}}, buffer)
}

// WriteMemory copies data to address in the memory of thread. It returns unix.EFAULT if a part is not writable.
func WriteMemory(thread uint32, address uint64, data []byte) error {
	source := unix.Iovec{Base: unsafe.SliceData(data), Len: uint64(len(data))}
	length, err := unix.ProcessVMWritev(int(thread), []unix.Iovec{source}, []unix.RemoteIovec{{Base: uintptr(address), Len: len(data)}}, 0)
	if err == nil && length < len(data) {
		return unix.EFAULT
	}
	return err
}

// ReadWritableMemory is ReadArray for bytes whose mapping can lack PROT_READ, which only the mem file ignores.
func (r *Reader) ReadWritableMemory(thread uint32, address, length uint64) []byte {
	if data := ReadArray[byte](r, thread, address, length); data != nil {
		return data
	}
	descriptor, err := unix.Open(r.getThreadPath(thread, "mem"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(descriptor)
	data := make([]byte, length)
	if readLength, _ := unix.Pread(descriptor, data, int64(address)); readLength < len(data) {
		return nil
	}
	return data
}

// ReadArray returns count elements from the memory of thread, or nil if they are not readable. Element must
// contain no pointer.
func ReadArray[Element any](r *Reader, thread uint32, address, count uint64) []Element {
	elements := make([]Element, count)
	buffer := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), len(elements)*int(unsafe.Sizeof(*new(Element))))
	if r.readMemory(thread, address, buffer) < len(buffer) {
		return nil
	}
	return elements
}

// ReadPath copies the string at address in the memory of thread to buffer, and returns it without its NUL. A string
// that does not fit is unknown. It may differ from the copy that the kernel took at the start of the call.
func (r *Reader) ReadPath(thread uint32, address uint64, buffer []byte) (path []byte, isKnown bool) {
	length := bytes.IndexByte(buffer[:r.readMemory(thread, address, buffer)], 0)
	return buffer[:max(length, 0)], length >= 0
}
