package calltrace

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The user area has the layout of the tracer, also for a 32-bit tracee.
	supports32BitCalls = true
	resultOffset       = unsafe.Offsetof(unix.PtraceRegs{}.Rax)
	// restartResult is -ERESTARTNOINTR, which arch_do_signal_or_restart reads after the stop.
	restartResult = -513
)

func readResult(thread int) (int64, error) {
	var register [8]byte
	_, err := unix.PtracePeekUser(thread, resultOffset, register[:])
	return int64(binary.NativeEndian.Uint64(register[:])), err
}

func writeResult(thread int, result int64) error {
	_, err := unix.PtracePokeUser(thread, resultOffset, binary.NativeEndian.AppendUint64(nil, uint64(result)))
	return err
}

func restartCall(call Call) error { return writeResult(int(call.Thread), restartResult) }
