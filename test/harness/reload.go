package harness

import (
	"fmt"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
)

// Reload runs 'leasefs reload' for the node p at mount, and returns the new process once p has exited.
func (p *Process) Reload(mount string) *Process {
	p.t.Helper()
	var pid int
	_, err := fmt.Sscanf(Run(p.t, "reload", mount).RequireSuccess(p.t), "serving: process %d", &pid)
	require.NoError(p.t, err)
	require.NotEqual(p.t, p.PID, pid)
	p.WaitForExit()
	return p.FollowSuccessor(pid)
}

// FollowSuccessor returns the process pid, which p has started with its own log.
func (p *Process) FollowSuccessor(pid int) *Process {
	p.t.Helper()
	successor := &Process{t: p.t, Process: localcluster.Process{Name: p.Name, Log: p.Log}}
	require.NoError(p.t, successor.Follow(pid))
	runBeforeDeadline(p.t, func() { _ = successor.Signal(syscall.SIGKILL) })
	p.t.Cleanup(successor.Kill)
	return successor
}
