package procinfo

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// clockTick is the unit of /proc/stat, 1/USER_HZ.
const clockTick = 10 * time.Millisecond

// ReadIdleTime returns the total idle time since boot of the CPUs on which this process may run, or 0 if it is unknown.
func (r *Reader) ReadIdleTime() time.Duration {
	var allowedCPUs unix.CPUSet
	content, err := os.ReadFile(r.root + "/stat")
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowedCPUs) != nil {
		return 0
	}
	return sumIdleTime(string(content), &allowedCPUs)
}

// sumIdleTime adds the idle and iowait columns of cpus in content, which is that of /proc/stat.
func sumIdleTime(content string, cpus *unix.CPUSet) (total time.Duration) {
	for line := range strings.Lines(content) {
		var cpu int
		if _, err := fmt.Sscanf(line, "cpu%d", &cpu); err != nil || strings.HasPrefix(line, "cpu ") || !cpus.IsSet(cpu) {
			continue
		}
		var name string
		var busyTicks, idleTicks, waitTicks int64
		if _, err := fmt.Sscan(line, &name, &busyTicks, &busyTicks, &busyTicks, &idleTicks, &waitTicks); err == nil {
			total += time.Duration(idleTicks+waitTicks) * clockTick
		}
	}
	return total
}
