package testfs

import (
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func requireSIGKILL(t testing.TB, state *os.ProcessState) {
	t.Helper()
	require.Equal(t, syscall.SIGKILL, state.Sys().(syscall.WaitStatus).Signal(), "process %d has ended with %v", state.Pid(), state)
}

// GetPID returns the id of the process.
func (p *Process) GetPID() int { return p.command.Process.Pid }

// RequireKilled waits until a SIGKILL from another process has ended the process. It discards the result of a started call.
func (p *Process) RequireKilled() {
	p.t.Helper()
	for deadline := time.After(Timeout); ; {
		select {
		case _, isRunning := <-p.results:
			if !isRunning {
				requireSIGKILL(p.t, p.command.ProcessState)
				return
			}
		case <-deadline:
			p.t.Fatalf("process %d still runs after %v, expected SIGKILL", p.GetPID(), Timeout)
		}
	}
}

// GetPID returns the id of the program's process.
func (i *Interpreter) GetPID() int { return i.command.Process.Pid }

// RequireKilled waits until a SIGKILL from another process has ended the program.
func (i *Interpreter) RequireKilled() {
	i.t.Helper()
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = i.command.Wait() // The status is checked below.
	}()
	select {
	case <-exited:
		requireSIGKILL(i.t, i.command.ProcessState)
	case <-time.After(Timeout):
		i.t.Fatalf("process %d still runs after %v, expected SIGKILL", i.GetPID(), Timeout)
	}
}

// ReadParent returns the parent of the process with the decimal id.
func ReadParent(t testing.TB, id string) int {
	t.Helper()
	pid, err := strconv.Atoi(id)
	require.NoError(t, err)
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	stat, err := process.Stat()
	require.NoError(t, err)
	return stat.PPID
}

// ReadText returns the content of the file at path.
func ReadText(t testing.TB, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}
