package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/mountpoint"
)

const (
	// superviseArgument makes this program the parent of one test process.
	superviseArgument = "-supervise"
	// exitTimeout bounds the wait for a test after its own timeout, and for its processes after SIGKILL.
	exitTimeout = 30 * time.Second
	// maxParallelSubtests bounds the clusters that one test starts at once.
	maxParallelSubtests = 8
)

// runJob runs a test under a supervisor, with environment as additional variables and with its own TMPDIR.
func runJob(ctx context.Context, j job, environment []string, o options) result {
	r := result{job: j}
	directory, err := createTemporaryDirectory()
	if err != nil {
		r.err = err
		return r
	}
	r.cost, r.err = runSupervisor(ctx, j, slices.Concat(environment, []string{"TMPDIR=" + directory}), o)
	output, err := os.ReadFile(j.logPath)
	r.output = string(output)
	detachErr := mountpoint.DetachUnder(directory)
	if r.err = errors.Join(r.err, err, detachErr); r.err == nil || (ctx.Err() != nil && detachErr == nil) {
		r.err = errors.Join(r.err, os.RemoveAll(directory))
	} else if os.Remove(directory) != nil {
		r.err = fmt.Errorf("%w; its files are kept in %s", r.err, directory)
	}
	return r
}

func runSupervisor(ctx context.Context, j job, environment []string, o options) (cost, error) {
	executable, err := os.Executable()
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(j.logPath), 0o755)); err != nil {
		return cost{}, err
	}
	log, err := os.Create(j.logPath)
	if err != nil {
		return cost{}, err
	}
	defer log.Close()
	arguments := []string{superviseArgument, j.testPackage.binary, "-test.v", "-test.paniconexit0", "-test.run=" + j.runPattern,
		fmt.Sprint("-test.timeout=", o.timeout), fmt.Sprint("-test.parallel=", min((runtime.NumCPU()+1)/2, maxParallelSubtests))}
	ctx, cancel := context.WithTimeout(ctx, o.timeout+exitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, executable, append(arguments, o.testArguments...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	// Linux shares the CPUs evenly among sessions, and each daemon has its own.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	command.Dir, command.Stdout, command.Stderr = j.testPackage.directory, log, log
	command.Env = slices.Concat([]string{"GORACE=atexit_sleep_ms=0"}, command.Environ(), environment)
	startTime := time.Now()
	if err := command.Start(); err != nil {
		return cost{}, err
	}
	err = command.Wait()
	seconds, cpuTime := time.Since(startTime).Seconds(), command.ProcessState.UserTime()+command.ProcessState.SystemTime()
	return cost{seconds, cpuTime.Seconds() / seconds}, err
}

// superviseTest runs a command until it exits or ctx ends, and then kills its remaining descendants. It adopts
// detached daemons as a subreaper, so the resource usage of this process includes theirs.
func superviseTest(ctx context.Context, arguments []string) error {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("become a subreaper: %w", err)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Start(); err != nil {
		return err
	}
	testStatus, allExited := make(chan unix.WaitStatus, 1), make(chan struct{})
	go func() {
		defer close(allExited)
		for testPID := command.Process.Pid; ; {
			var status unix.WaitStatus
			if pid, err := unix.Wait4(-1, &status, 0, nil); pid == testPID {
				testStatus <- status
				testPID = 0
			} else if errors.Is(err, unix.ECHILD) {
				return
			}
		}
	}()
	var err error
	select {
	case <-ctx.Done():
		err = context.Cause(ctx)
	case status := <-testStatus:
		if status.Signaled() {
			err = fmt.Errorf("the test was ended by %s", unix.SignalName(status.Signal()))
		} else if status.ExitStatus() != 0 {
			err = fmt.Errorf("the test exited with code %d", status.ExitStatus())
		}
	}
	for deadline := time.After(exitTimeout); ; killChildren() {
		select {
		case <-allExited:
			return err
		case <-deadline:
			return errors.Join(err, fmt.Errorf("processes of the test remain %s after SIGKILL", exitTimeout))
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// killChildren sends SIGKILL to each child of this process, which then adopts their children.
func killChildren() {
	processes, _ := procfs.AllProcs() // The caller's deadline reports a failure.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == os.Getpid() {
			_ = unix.Kill(process.PID, unix.SIGKILL) // It fails only after the exit.
		}
	}
}
