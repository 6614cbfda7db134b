package procinfo

import (
	"strconv"
	"strings"
	"syscall"
)

// IsKilled reports whether a fatal signal is pending for thread, or is the cause of its exit. Such a thread never
// returns to its program. The result is false if it is unknown.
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
