package eventloop

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// raisePriority gives the process a node's priority until the end of the test, if it may. Otherwise a busy machine can keep the loop
// waiting for a CPU, which is no overload.
func raisePriority(t *testing.T) {
	const nodeNiceness = -15
	var groupName string
	var groupNiceness int
	autogroup, _ := os.ReadFile("/proc/self/autogroup")
	_, _ = fmt.Sscanf(string(autogroup), "%s nice %d", &groupName, &groupNiceness)
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // The system call returns 20 minus the niceness.
	setNiceness(nodeNiceness, nodeNiceness)
	t.Cleanup(func() { setNiceness(20-priority, groupNiceness) })
}

func setNiceness(threadNiceness, groupNiceness int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.Setpriority(unix.PRIO_PROCESS, id, threadNiceness)
	}
	_ = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(groupNiceness)), 0)
}
