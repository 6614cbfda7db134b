package faults

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// runExtraRecorder runs a further recorder on the target during a call of use, and then kills it. It stays in the
// session of the test, because with autogroups a priority counts only within a session.
func (in *injector) runExtraRecorder(rate float64, use func(pid int) error) error {
	instance := fmt.Sprint(in.round.lastInstance.Add(1))
	path := filepath.Join(in.directory, "records", "instance"+instance)
	arguments := append(in.round.listArguments("record", in.target),
		"--output", path, "--instance", instance, "--seed", fmt.Sprint(in.random.Uint64()), "--rate", fmt.Sprint(rate))
	command := exec.CommandContext(in.t.Context(), arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = io.Discard, os.Stderr // With that pipe, Wait includes the exit of the lock processes.
	if err := command.Start(); err != nil {
		return err
	}
	err := waitUntil("start of a further recorder", waitTimeout, func() bool { return unix.Access(path, unix.F_OK) == nil })
	if err == nil {
		err = use(command.Process.Pid)
	}
	err = errors.Join(err, command.Process.Kill())
	if exitErr := startCall(command.Wait).wait(); errors.Is(exitErr, errNoReturn) {
		return fmt.Errorf("wait for a killed recorder: %w", exitErr)
	}
	return errors.Join(err, in.recorder.ImportKilledRecord(path), os.Remove(path))
}

func killCallers(in *injector) (err error) {
	for count := 0; count < 5 && err == nil; count++ {
		err = in.runExtraRecorder(100, func(int) error {
			in.sleepBetween(0.05, 0.5)
			return nil
		})
	}
	return err
}

// starveCallers gives a further recorder the lowest priority on a CPU with busy loops, so that the kernel applies its
// replies late. The node's main recorder sees the effects.
func starveCallers(in *injector) error {
	const busyLoopCount = 8
	var allowed, chosen unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	for random := newRandom(in.random.Uint64()); chosen.Count() == 0; {
		if cpu := random.IntN(1024); allowed.IsSet(cpu) {
			chosen.Set(cpu)
		}
	}
	return in.runExtraRecorder(*rateFlag, func(pid int) error {
		var loops errgroup.Group
		deadline := time.Now().Add(8 * time.Second)
		for range busyLoopCount {
			loops.Go(func() error {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				var err error
				for err == nil && time.Now().Before(deadline) {
					err = unix.SchedSetaffinity(0, &chosen)
				}
				return errors.Join(err, unix.SchedSetaffinity(0, &allowed))
			})
		}
		return errors.Join(forEachThread(pid, func(_, thread int) error {
			return cmp.Or(unix.Setpriority(unix.PRIO_PROCESS, thread, 19), unix.SchedSetaffinity(thread, &chosen))
		}), loops.Wait())
	})
}

// signalCallers keeps sending a signal that has a handler to each thread of the target's recorder.
func signalCallers(in *injector) (err error) {
	pid := in.round.recorders[in.target.index].getProcess().PID
	for count := 0; count < 200 && err == nil; count++ {
		in.sleepBetween(0, 0.04)
		err = forEachThread(pid, func(process, thread int) error { return unix.Tgkill(process, thread, unix.SIGURG) })
	}
	return err
}

// forEachThread includes the descendants of pid, and ignores threads that exit meanwhile.
func forEachThread(pid int, call func(process, thread int) error) error {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if threadErr := call(pid, thread.PID); !errors.Is(threadErr, unix.ESRCH) {
			err = cmp.Or(err, threadErr)
		}
	}
	for field := range strings.FieldsSeq(readThreadFiles(pid, "children")) {
		child, parseErr := strconv.Atoi(field)
		if childErr := cmp.Or(parseErr, forEachThread(child, call)); !errors.Is(childErr, os.ErrNotExist) && !errors.Is(childErr, unix.ESRCH) {
			err = cmp.Or(err, childErr)
		}
	}
	return err
}

// selectUser returns command for an odd seed. For an even one, a test that runs as root gets it for the user nobody.
func (c *cluster) selectUser(command []string, seed uint64) []string {
	if seed%2 == 1 || os.Geteuid() != 0 {
		return command
	}
	require.NoError(c.t, cmp.Or(os.Chmod(c.nodes[0].mount, 0o777), os.Chmod(filepath.Join(c.directory, "records"), 0o777)))
	return append([]string{"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"}, command...)
}
