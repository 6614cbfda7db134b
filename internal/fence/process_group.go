package fence

import (
	"fmt"
	"os/exec"
	"syscall"
)

// groupLeaderScript kills its process group at the end of its input, which the kernel closes when this process dies.
// It outlasts the signals with which a service manager asks all of a node's processes to stop.
const groupLeaderScript = `trap '' HUP INT TERM; read line; kill -9 0`

// startProcessGroup returns a process group whose members are killed by the call of kill, and by the death of this
// process. Pdeathsig reaches only a direct child, and only if that does not reset it.
func startProcessGroup() (groupID int, kill func(), err error) {
	leader := exec.Command("/bin/sh", "-c", groupLeaderScript) //nolint:noctx // kill ends it.
	leader.Dir, leader.SysProcAttr = "/", &syscall.SysProcAttr{Setpgid: true}
	if _, err = leader.StdinPipe(); err == nil {
		err = leader.Start()
	}
	if err != nil {
		return 0, nil, fmt.Errorf("create a process group: %w", err)
	}
	return leader.Process.Pid, func() {
		// The leader is reaped only below, so its ID has not been reused.
		_ = syscall.Kill(-leader.Process.Pid, syscall.SIGKILL)
		_ = leader.Wait()
	}, nil
}
