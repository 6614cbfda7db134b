package procinfo

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// wallTimeFactor converts wall time to an assumed CPU time, for a kernel without /proc/TID/schedstat.
const wallTimeFactor = 50

// runTimeMeter measures a lower bound of the CPU time that a thread of another process uses.
type runTimeMeter struct {
	reader *Reader
	thread uint32
	// The kernel updates the total at timer ticks and context switches, so its first change can be for
	// earlier work. start is the total after that change.
	initial, start time.Duration
	startedAt      time.Time
}

// measure returns the CPU time since its first call.
func (m *runTimeMeter) measure() time.Duration {
	var total time.Duration
	content, _ := m.reader.readThreadFile(m.thread, "schedstat")
	_, err := fmt.Sscan(content, &total)
	switch {
	case m.startedAt.IsZero():
		m.initial, m.start, m.startedAt = total, total, time.Now()
	case err != nil:
		return time.Since(m.startedAt) / wallTimeFactor
	case m.start == m.initial:
		m.start = total
	}
	return total - m.start
}

// ReadCPU returns the CPU on which thread ran last.
func (r *Reader) ReadCPU(thread uint32) (cpu int, isKnown bool) {
	const indexAfterName = 36
	cpu, err := strconv.Atoi(r.readStatField(thread, indexAfterName))
	return cpu, err == nil
}

// IsUninterruptible reports whether thread is in a wait that no handled signal ends, as for a lock of the kernel.
func (r *Reader) IsUninterruptible(thread uint32) bool { return r.readStatField(thread, 0) == "D" }

// readStatField returns "" if the field is unknown, as while thread closes its descriptors in execve.
func (r *Reader) readStatField(thread uint32, indexAfterName int) string {
	content, _ := r.readLockedFile(thread, "stat")
	return parseStatField(content, indexAfterName)
}

func parseStatField(content string, indexAfterName int) string {
	if fields := strings.Fields(content[strings.LastIndexByte(content, ')')+1:]); len(fields) > indexAfterName {
		return fields[indexAfterName]
	}
	return ""
}
