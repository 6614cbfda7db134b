package localcluster

import (
	"cmp"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Follow makes p identify the running process pid.
func (p *Process) Follow(pid int) (err error) {
	p.PID = pid
	_, p.StartID, err = readProcessStatus(pid)
	return err
}

// followReloads makes n identify the process to which a reload has handed its mount, if any. That has the session and the arguments of the first.
func (n *Node) followReloads() error {
	if n.PID == 0 || n.IsAlive() {
		return nil
	}
	processes, err := procfs.AllProcs()
	session := cmp.Or(n.Session, n.PID)
	for _, process := range processes {
		if candidate, err := unix.Getsid(process.PID); err != nil || candidate != session {
			continue
		} else if arguments, _ := process.CmdLine(); len(arguments) > 2 && slices.Equal(arguments[1:3], []string{"mount", n.Mount}) && n.Follow(process.PID) == nil {
			n.Session = session
			break
		}
	}
	return err
}
