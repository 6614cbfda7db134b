package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const pollInterval = 20 * time.Millisecond

// Process identifies a daemon. PID is 0 before its first start and after Down.
type Process struct {
	Name string `json:"name"`
	PID  int    `json:"pid"`
	// StartID holds the boot id and the start time, and so tells the daemon from a later process with the same PID.
	StartID string `json:"start_id,omitempty"`
	// Session is the PID of the daemon before its first reload, or 0.
	Session        int    `json:"session,omitempty"`
	MetricsAddress string `json:"metrics"`
	Log            string `json:"log"`
}

var readBootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

func readProcessStatus(pid int) (status procfs.ProcStat, startID string, err error) {
	bootID, err := readBootID()
	if err != nil {
		return status, "", err
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return status, "", err
	}
	status, err = process.Stat()
	return status, fmt.Sprintf("%s/%d", strings.TrimSpace(string(bootID)), status.Starttime), err
}

// IsAlive reports whether the daemon still has a thread. A stopped daemon is alive; a zombie is not.
func (p *Process) IsAlive() bool {
	status, startID, err := readProcessStatus(p.PID)
	return err == nil && startID == p.StartID && ((status.State != "Z" && status.State != "X") || status.NumThreads > 1)
}

// IsStopped reports whether the daemon is stopped by a signal.
func (p *Process) IsStopped() bool {
	status, startID, err := readProcessStatus(p.PID)
	return err == nil && startID == p.StartID && status.State == "T"
}

// Signal sends signal to the daemon if it is alive, and never to another process with its PID.
func (p *Process) Signal(signal syscall.Signal) error {
	if p.PID <= 0 {
		return nil
	}
	// The handle holds a pidfd, so the PID cannot be reused between the check and the signal.
	handle, err := os.FindProcess(p.PID)
	if err != nil {
		return err
	}
	defer func() { _ = handle.Release() }()
	if !p.IsAlive() {
		return nil
	}
	if err := handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("signal %s (pid %d): %w", p.Name, p.PID, err)
	}
	return nil
}

// Start runs command as the daemon, in its own session, with its output appended to p.Log.
func (p *Process) Start(command *exec.Cmd) error {
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = cmp.Or(command.SysProcAttr, &syscall.SysProcAttr{})
	command.SysProcAttr.Setsid = true
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.PID, p.Session = command.Process.Pid, 0
	_, p.StartID, err = readProcessStatus(p.PID)
	go func() { _ = command.Wait() }() // Reaps the daemon; its log has the cause of a failure.
	return err
}

// ReadLogTail returns the last lines of the daemon's log, for an error message.
func (p *Process) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(p.Log)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

func signalProcesses(processes []*Process, signal syscall.Signal) error {
	var failures []error
	for _, process := range processes {
		failures = append(failures, process.Signal(signal))
	}
	return errors.Join(failures...)
}

// waitForExit returns the processes that are still alive after timeout.
func waitForExit(processes []*Process, timeout time.Duration) []*Process {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	alive := slices.Clone(processes)
	_ = pollUntil(ctx, func() (bool, error) {
		alive = slices.DeleteFunc(alive, func(process *Process) bool { return !process.IsAlive() })
		return len(alive) == 0, nil
	})
	return alive
}

// pollUntil calls check until it returns true or an error, or ctx ends.
func pollUntil(ctx context.Context, check func() (bool, error)) error {
	for {
		if done, err := check(); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pollInterval):
		}
	}
}
