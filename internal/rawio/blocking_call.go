package rawio

import (
	"runtime"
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

// WriteWithoutProcessor is write(2) for a call that may block. Another thread takes over the Go processor at once, which
// for a single call costs less than eventloop.ReserveProcessors.
//
//go:nosplit
//go:norace
//go:nocheckptr
//go:noinline
func WriteWithoutProcessor(descriptor uintptr, data []byte) syscall.Errno {
	EnterBlockingCall()
	_, _, errno := syscall.RawSyscall6(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, 0, 0)
	ExitBlockingCall()
	runtime.KeepAlive(data)
	return errno
}

// BlockSignals keeps the kernel from choosing the calling thread, which must be locked, for a signal of the process.
func BlockSignals() {
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil)
}
