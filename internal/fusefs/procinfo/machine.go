package procinfo

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// CountRunnableThreads returns the number of runnable threads on the machine, or 0 if it is unknown.
func (r *Reader) CountRunnableThreads() (count int) {
	line, _ := os.ReadFile(r.root + "/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(line), "%f %f %f %d/", &average, &average, &average, &count)
	return count
}

// FindAdvisoryLock describes an advisory lock that the kernel has granted on device. It briefly blocks all
// locking on the machine.
func (r *Reader) FindAdvisoryLock(device uint64) (description string, isFound bool) {
	deviceField := fmt.Sprintf(" %02x:%02x:", unix.Major(device), unix.Minor(device))
	locks, _ := os.ReadFile(r.root + "/locks")
	for line := range strings.Lines(string(locks)) {
		if strings.Contains(line, deviceField) && strings.Contains(line, " ADVISORY ") {
			return strings.TrimSpace(line), true
		}
	}
	return "", false
}
