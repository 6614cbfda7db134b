package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// runTracedCommand requires that the standard error of the command has expectedError, or that it succeeds if that is "".
func runTracedCommand(expectedError, name string, arguments ...string) error {
	runtime.LockOSThread() // The tracer is a thread.
	defer runtime.UnlockOSThread()
	var output strings.Builder
	command := exec.Command(name, arguments...)
	command.SysProcAttr, command.Stderr, command.Env = &syscall.SysProcAttr{Ptrace: true}, &output, []string{"LC_ALL=C"}
	if err := command.Start(); err != nil {
		return err
	}
	_, err := unix.Wait4(command.Process.Pid, nil, 0, nil) // The command stops after its execve.
	err = errors.Join(err, unix.PtraceCont(command.Process.Pid, 0), command.Wait())
	if (err == nil) != (expectedError == "") || !strings.Contains(output.String(), expectedError) {
		return fmt.Errorf("%s has written %q, expected %q: %w", name, output.String(), expectedError, err)
	}
	return nil
}

// openByRing opens path through a worker of io_uring, and closes it.
func openByRing(path string) error {
	const openAt = 18 // IORING_OP_OPENAT
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ring, err := uring.Open()
	if err != nil {
		return err
	}
	defer ring.Close()
	name := append([]byte(path), 0)
	var pinner runtime.Pinner
	pinner.Pin(&name[0])
	defer pinner.Unpin()
	entry := uring.Entry{Opcode: openAt, EntryFlags: forceWorker, Buffer: uint64(uintptr(unsafe.Pointer(&name[0]))), Flags: unix.O_CLOEXEC}
	descriptor, err := ring.Run(entry, nil)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// The broadcast is blocked, so each call is the first to look the new name up. Those that change it hold the lock of the new parent.
func TestUnrestartableCallsOnTheNewNameMoveTheDentry(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	calls := map[string]func(path, otherPath string) error{
		"traced stat":   func(path, _ string) error { return runTracedCommand("", "test", "-d", path) },
		"traced mkdir":  func(path, _ string) error { return runTracedCommand("", "mkdir", "-p", path) },
		"traced rmdir":  func(path, _ string) error { return runTracedCommand("not empty", "rmdir", path) },
		"traced create": func(path, _ string) error { return runTracedCommand("Is a directory", "tee", path) },
		"traced rename": func(path, otherPath string) error { return runTracedCommand("not empty", "mv", "-T", otherPath, path) },
		"io_uring open": func(path, _ string) error { return openByRing(path) },
	}
	hookVariable := setHook(t, hook.BeforeBroadcastUpdate)
	hookPath := fmt.Sprint(strings.TrimPrefix(hookVariable, "LEASEFS_HOOK_DIR="), "/all/", hook.BeforeBroadcastUpdate)
	testfs.NewSuite(t, 2, hookVariable).Run("each call", func(t *testing.T, a, b string) {
		renames := make(chan error, 2*len(calls))
		defer os.Remove(hookPath)
		for name, call := range calls {
			for _, newName := range []string{"/new", "/parent/new"} {
				caseName := "/" + name + strings.ReplaceAll(newName, "/", " ")
				oldPath, newPath := caseName+"/old", caseName+newName
				otherPath := testfs.MakeDirectory(t, a+caseName+"/parent/other")
				mountTmpfs(t, a+oldPath+"/mount")
				readPath, readRenamerPath := openDentry(t, a+oldPath), openDentry(t, b+oldPath)
				go func() { renames <- unix.Rename(b+oldPath, b+newPath) }()
				require.Eventually(t, func() bool { return readRenamerPath() == b+newPath }, 20*time.Second, time.Millisecond, caseName)
				require.Equal(t, a+oldPath, readPath(), "path before the call")
				testfs.RepeatDuring(t, func() error {
					if path := readPath(); path != a+oldPath && path != a+newPath {
						return fmt.Errorf("the directory has the path %s, expected %s or %s", path, a+oldPath, a+newPath)
					}
					return nil
				}, func() error { return call(a+newPath, otherPath) })
				require.Equal(t, a+newPath, readPath(), "path after the call")
				require.FileExists(t, a+newPath+"/mount/marker")
			}
		}
		require.NoError(t, os.Remove(hookPath))
		for range cap(renames) {
			require.NoError(t, <-renames)
		}
	})
}
