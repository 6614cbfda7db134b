package procinfo

import (
	"strconv"
	"syscall"
)

// These masks classify signals by their default action.
const (
	killSignalMask     = 1 << (syscall.SIGKILL - 1)
	nonfatalSignalMask = 1<<(syscall.SIGCHLD-1) | 1<<(syscall.SIGCONT-1) | 1<<(syscall.SIGURG-1) | 1<<(syscall.SIGWINCH-1) |
		1<<(syscall.SIGSTOP-1) | 1<<(syscall.SIGTSTP-1) | 1<<(syscall.SIGTTIN-1) | 1<<(syscall.SIGTTOU-1)
	coreSignalMask = 1<<(syscall.SIGQUIT-1) | 1<<(syscall.SIGILL-1) | 1<<(syscall.SIGTRAP-1) | 1<<(syscall.SIGABRT-1) |
		1<<(syscall.SIGBUS-1) | 1<<(syscall.SIGFPE-1) | 1<<(syscall.SIGSEGV-1) | 1<<(syscall.SIGXCPU-1) |
		1<<(syscall.SIGXFSZ-1) | 1<<(syscall.SIGSYS-1)
)

// IsKilled reports whether a fatal signal is pending for thread, or is the cause of its exit. That includes the SIGKILL
// from another thread's exit_group(2). Such a thread never returns to its program. The result is false if it is unknown.
// Unlike readStatField, it does not block during an execve of thread.
func (r *Reader) IsKilled(thread uint32) bool {
	// For most fatal signals, the kernel makes SIGKILL pending for each thread.
	pending, _ := r.readField(thread, "status", "SigPnd", "%x")
	return pending&killSignalMask != 0 || r.hasPendingFatalSignal(thread) || r.IsExitingBySignal(thread)
}

// IsExitingBySignal reports whether thread has dequeued a fatal signal, and dumps core or has released its memory.
func (r *Reader) IsExitingBySignal(thread uint32) bool {
	// The index is that of proc_pid_stat(5), from the first field after the name. signaledFlag is PF_SIGNALED.
	const flagsIndex, signaledFlag = 9 - 3, 0x400
	if dumpsCore, hasMemory := r.readField(thread, "status", "CoreDumping", "%d"); hasMemory && dumpsCore == 0 {
		return false
	}
	flags, _ := strconv.ParseUint(r.readStatField(thread, flagsIndex), 10, 64)
	return flags&signaledFlag != 0
}

// HasSignalInExitStatus reports whether the parent of a killed thread's process will see a signal. Since Linux 5.17, the
// field has the status of the whole group from the start of its exit. It is 0 for a reader that may not trace thread.
func (r *Reader) HasSignalInExitStatus(thread uint32) bool {
	const exitCodeIndex = 52 - 3
	if r.hasPendingFatalSignal(thread) {
		return true
	}
	status, _ := strconv.ParseUint(r.readStatField(thread, exitCodeIndex), 10, 32)
	return syscall.WaitStatus(status).Signaled()
}

// hasPendingFatalSignal reports whether a signal that was sent to the process of a blocked thread will end it when the
// call returns. The kernel adds no SIGKILL for one that dumps core, or if each thread already has a pending signal.
func (r *Reader) hasPendingFatalSignal(thread uint32) bool {
	isComplete := true
	readStatus := func(name string) uint64 {
		value, isKnown := r.readField(thread, "status", name, "%x")
		isComplete = isComplete && isKnown
		return value
	}
	threadSignals := readStatus("SigPnd")
	pending := (threadSignals&^killSignalMask | readStatus("ShdPnd")) &^ nonfatalSignalMask
	if threadSignals&killSignalMask != 0 { // Another cause has set the exit status.
		pending &^= coreSignalMask
	}
	if pending == 0 || pending&^(readStatus("SigBlk")|readStatus("SigIgn")|readStatus("SigCgt")) == 0 {
		return false
	}
	// A thread without a descriptor table is exiting, and dequeues no signal. A tracer can suppress one.
	return readStatus("FDSize") != 0 && readStatus("TracerPid") == 0 && isComplete
}
