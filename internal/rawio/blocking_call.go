package rawio

import (
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// EnterBlockingCall makes the runtime count everything until ExitBlockingCall as one system call, so the thread needs no
// processor and delays no garbage collection. One nosplit function calls both. The code in between may not
// allocate, grow its stack or write a pointer.
//
//go:linkname EnterBlockingCall runtime.entersyscallblock
func EnterBlockingCall()

// ExitBlockingCall ends EnterBlockingCall.
//
//go:linkname ExitBlockingCall runtime.exitsyscall
func ExitBlockingCall()

// WriteAt repeats pwrite(2) until it has written buffer. It is for calls that block, and releases the processor at once,
// so the runtime's monitor thread does not poll meanwhile. It returns a syscall.Errno or io.ErrShortWrite.
func WriteAt(descriptor uintptr, buffer []byte, offset int64) error {
	for len(buffer) > 0 {
		switch length, errno := writeWithoutProcessor(descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(offset)); {
		case errno == syscall.EINTR:
		case errno != 0:
			return errno
		case length == 0:
			return io.ErrShortWrite
		default:
			buffer, offset = buffer[length:], offset+int64(length)
		}
	}
	return nil
}

//go:nosplit
//go:norace
//go:noinline
//go:uintptrescapes
func writeWithoutProcessor(descriptor, address, length, offset uintptr) (uintptr, syscall.Errno) {
	EnterBlockingCall()
	result, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, descriptor, address, length, offset, 0, 0)
	ExitBlockingCall()
	return result, errno
}

// BlockSignals keeps the kernel from choosing the calling thread, which must be locked, for a signal of the process.
func BlockSignals() {
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil)
}
