package procinfo

import (
	"strconv"
	"strings"
	"syscall"
)

// IsKilled reports whether a fatal signal is pending for thread, or is the cause of its exit. That includes the SIGKILL
// from another thread's exit_group(2). Such a thread never returns to its program. The result is false if it is unknown.
func (r *Reader) IsKilled(thread uint32) bool {
	// The indexes are those of proc_pid_stat(5), from the first field after the name. signaledFlag is PF_SIGNALED.
	const flagsIndex, pendingIndex, signaledFlag = 9 - 3, 31 - 3, 0x400
	content, _ := r.readThreadFile(thread, "stat")
	fields := strings.Fields(content[strings.LastIndexByte(content, ')')+1:])
	if len(fields) <= pendingIndex {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsIndex], 10, 64)
	pending, _ := strconv.ParseUint(fields[pendingIndex], 10, 64)
	// For any fatal signal, the kernel makes SIGKILL pending for each thread.
	return flags&signaledFlag != 0 || pending&(1<<(syscall.SIGKILL-1)) != 0
}

// HasSignalInExitStatus reports whether the parent of a killed thread's process will see a signal. Since Linux 5.17, the
// field has the status of the whole group from the start of its exit. It is 0 for a reader that may not trace thread.
func (r *Reader) HasSignalInExitStatus(thread uint32) bool {
	const exitCodeIndex = 52 - 3
	status, _ := strconv.ParseUint(r.readStatField(thread, exitCodeIndex), 10, 32)
	return syscall.WaitStatus(status).Signaled()
}
