package rawio

import (
	_ "unsafe" // For go:linkname.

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

// BlockSignals keeps the kernel from choosing the calling thread, which must be locked, for a signal of the process.
func BlockSignals() {
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{^uint64(0)}}, nil)
}
