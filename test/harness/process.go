package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/mountpoint"
)

const (
	raceReportMarker = "WARNING: DATA RACE"
	waitTimeout      = time.Minute
)

var crashPattern = regexp.MustCompile(`(?m)^(` + raceReportMarker + `|panic: |fatal error: )`)

// Process is a daemon under test. Its methods fail the test on error.
type Process struct {
	localcluster.Process
	t     testing.TB
	mount string
}

// StartProcess runs leasefs with arguments in the background, until the end of the test at the latest.
func StartProcess(t testing.TB, env []string, arguments ...string) *Process {
	t.Helper()
	return StartProgram(t, env, GetBinary(t), arguments...)
}

// StartProgram is StartProcess for another build of leasefs.
func StartProgram(t testing.TB, env []string, program string, arguments ...string) *Process {
	t.Helper()
	SkipInShortMode(t)
	process := &Process{t: t, Process: localcluster.Process{Name: arguments[0], Log: filepath.Join(t.TempDir(), arguments[0]+".log")}}
	command := exec.Command(program, arguments...)
	command.Env = buildEnvironment(env)
	require.NoError(t, process.Start(command))
	runBeforeDeadline(t, func() { _ = process.Signal(syscall.SIGKILL) })
	t.Cleanup(func() {
		process.Kill()
		checkLogs(t, process.Log)
	})
	return process
}

// Kill sends SIGKILL and waits for the exit. A node's mount stays, and fails with ENOTCONN, unless the node
// is blocked in the kernel until the mount is aborted.
func (p *Process) Kill() {
	p.t.Helper()
	require.NoError(p.t, p.Signal(syscall.SIGKILL))
	if p.mount != "" && !pollUntil(5*time.Second, func() bool { return !p.IsAlive() }) {
		require.NoError(p.t, mountpoint.DetachUnder(p.mount))
	}
	p.WaitForExit()
}

// Terminate sends SIGTERM and waits for the exit.
func (p *Process) Terminate() {
	p.t.Helper()
	require.NoError(p.t, p.Signal(syscall.SIGTERM))
	p.WaitForExit()
}

// WaitForExit waits until the process has exited.
func (p *Process) WaitForExit() {
	p.t.Helper()
	WaitUntil(p.t, "exit of "+p.Name, func() bool { return !p.IsAlive() })
}

// Pause sends SIGSTOP and waits until the process has stopped.
func (p *Process) Pause() {
	p.t.Helper()
	require.NoError(p.t, p.Signal(syscall.SIGSTOP))
	WaitUntil(p.t, "stop of "+p.Name, p.IsStopped)
}

// Resume sends SIGCONT.
func (p *Process) Resume() {
	p.t.Helper()
	require.NoError(p.t, p.Signal(syscall.SIGCONT))
}

// ReadLog returns everything that the process and its predecessors with the same name have printed.
func (p *Process) ReadLog() string {
	p.t.Helper()
	content, err := os.ReadFile(p.Log)
	require.NoError(p.t, err)
	return string(content)
}

// WaitUntil fails the test if condition is not true within a minute.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.True(t, pollUntil(waitTimeout, condition), "timeout after %s: %s", waitTimeout, description)
}

func pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// AllocateAddress returns a free loopback host:port, which stays reserved until the end of the test.
func AllocateAddress(t testing.TB) string {
	t.Helper()
	address, err := createAddressAllocator(t).Allocate()
	require.NoError(t, err)
	return address
}

func createAddressAllocator(t testing.TB) *localcluster.AddressAllocator {
	t.Helper()
	addresses, err := localcluster.NewAddressAllocator()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, addresses.Close()) })
	return addresses
}

// runBeforeDeadline calls kill if the test is still running shortly before go test's timeout, which runs no
// cleanup. That also releases any call that is blocked on a mount.
func runBeforeDeadline(t testing.TB, kill func()) {
	test, ok := t.(*testing.T)
	if !ok {
		return
	}
	if deadline, ok := test.Deadline(); ok {
		timer := time.AfterFunc(time.Until(deadline)-5*time.Second, func() {
			t.Error("killing the test's processes before the timeout of go test")
			kill()
		})
		t.Cleanup(func() { timer.Stop() })
	}
}

// checkLogs fails the test if a log has a data race or a panic, and prints the end of each log after a failure.
func checkLogs(t testing.TB, paths ...string) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Error(err)
		} else if match := crashPattern.FindIndex(content); match != nil {
			t.Errorf("%s reports a crash or a data race:\n%s", path, content[match[0]:min(len(content), match[0]+6000)])
		}
	}
	if t.Failed() {
		for _, path := range paths {
			t.Logf("end of %s:\n%s", path, (&localcluster.Process{Log: path}).ReadLogTail(20))
		}
	}
}
