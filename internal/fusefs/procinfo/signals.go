package procinfo

import (
	"errors"
	"strconv"
	"syscall"
)

// IsKilled reports whether a fatal signal is pending for thread, or is the cause of its exit. That includes the SIGKILL
// from another thread's exit_group(2). Such a thread never returns to its program. The result is false if it is unknown.
// Unlike readStatField, it has a result during an execve of thread.
func (r *Reader) IsKilled(thread uint32) bool {
	// For most fatal signals, the kernel makes SIGKILL pending for each thread. Any other pending signal proves nothing,
	// because a handler or another thread can exit before its delivery.
	pending, _ := r.readField(thread, "status", "SigPnd", "%x")
	return pending&(1<<(syscall.SIGKILL-1)) != 0 || r.IsExitingBySignal(thread)
}

// IsExitingBySignal reports whether thread has dequeued a fatal signal, and dumps core or has released its memory.
func (r *Reader) IsExitingBySignal(thread uint32) bool {
	const signaledFlag = 0x400 // PF_SIGNALED
	return r.hasExitFlag(thread, signaledFlag)
}

// IsDumpingCore reports whether thread itself writes the core dump of its process.
func (r *Reader) IsDumpingCore(thread uint32) bool {
	const dumpFlag = 0x200 // PF_DUMPCORE
	return r.hasExitFlag(thread, dumpFlag)
}

// hasExitFlag reports whether thread has the kernel's flag, and its process dumps core or it has released its memory.
func (r *Reader) hasExitFlag(thread uint32, flag uint64) bool {
	// The index is that of proc_pid_stat(5), from the first field after the name.
	const flagsIndex = 9 - 3
	if dumpsCore, hasMemory := r.readField(thread, "status", "CoreDumping", "%d"); hasMemory && dumpsCore == 0 {
		return false
	}
	flags, _ := strconv.ParseUint(r.readStatField(thread, flagsIndex), 10, 64)
	return flags&flag != 0
}

// HasSignalInExitStatus reports whether the parent of a killed thread's process will see a signal. Since Linux 5.17, the
// field has the status of the whole group from the start of its exit. It is 0 for a reader that may not trace thread.
func (r *Reader) HasSignalInExitStatus(thread uint32) bool {
	const exitCodeIndex = 52 - 3
	content, err := r.readLockedFile(thread, "stat")
	if errors.Is(err, ErrBlocked) { // The execve has outlasted all other threads, so no exit_group can have killed it.
		state := r.readSignalState(thread)
		return state.threadCount == 1 && (state.threadPending|state.processPending)&state.fatal != 0
	}
	status, _ := strconv.ParseUint(parseStatField(content, exitCodeIndex), 10, 32)
	return syscall.WaitStatus(status).Signaled()
}
