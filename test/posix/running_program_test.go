package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// copySleepProgram leaves the writing to a child, because a concurrent fork of this process would inherit the descriptor.
func copySleepProgram(t *testing.T, directory string) {
	testfs.RunScript(t, directory, `cat "$(type -P sleep)" >sleep; chmod +x sleep`)
}

// startSleepProgram returns once execve has opened the program. A child of this process makes that call, because
// Go holds a lock until the execve of its own child.
func startSleepProgram(t *testing.T, path string) (stop func()) {
	program := exec.Command("sh", "-c", `exec "$0" 600`, path)
	require.NoError(t, program.Start())
	stop = sync.OnceFunc(func() { _, _ = program.Process.Kill(), program.Wait() })
	t.Cleanup(stop)
	harness.WaitUntil(t, "the program runs", func() bool {
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", program.Process.Pid))
		return filepath.Base(target) == "sleep"
	})
	return stop
}

func TestRunningProgramRefusesWritersOnOtherNodes(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	suite.Run("until its last process has exited", func(t *testing.T, a, b string) {
		copySleepProgram(t, a)
		for range 5 {
			stopFirst, stopSecond := startSleepProgram(t, a+"/sleep"), startSleepProgram(t, a+"/sleep")
			stopFirst()
			require.ErrorIs(t, testfs.TryOpen(b+"/sleep", unix.O_WRONLY), unix.ETXTBSY)
			require.ErrorIs(t, testfs.TryOpen(b+"/sleep", unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC), unix.ETXTBSY)
			require.ErrorIs(t, unix.Truncate(b+"/sleep", 0), unix.ETXTBSY)
			stopSecond()
			require.NoError(t, testfs.TryOpen(b+"/sleep", unix.O_WRONLY))
		}
	})

	// Frequent locks lead to a delegation, which keeps a node's locks out of the store.
	suite.Run("beside advisory locks", func(t *testing.T, a, b string) {
		copySleepProgram(t, b)
		descriptor := int(testfs.OpenFile(t, a+"/sleep", unix.O_RDONLY).Fd())
		repeatLocks := func() {
			for range 10 {
				require.NoError(t, errors.Join(unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB), unix.Flock(descriptor, unix.LOCK_UN)))
			}
		}
		repeatLocks()
		startSleepProgram(t, a+"/sleep")
		repeatLocks()
		require.ErrorIs(t, testfs.TryOpen(b+"/sleep", unix.O_WRONLY), unix.ETXTBSY)
		require.NoError(t, unix.Flock(int(testfs.OpenFile(t, b+"/sleep", unix.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB))
	})

	suite.Run("but a script does not, nor a replaced program", func(t *testing.T, a, b string) {
		testfs.RunScript(t, a, `printf '#!/bin/sh\n: >>"$1"\n' >script; chmod +x script; ./script "$1/script"`, b)
		copySleepProgram(t, a)
		startSleepProgram(t, a+"/sleep")
		testfs.RunScript(t, b, `cp sleep new; mv new sleep; : >sleep`)
	})

	t.Run("until the fence of its node", func(t *testing.T) {
		t.Parallel()
		cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
		copySleepProgram(t, cluster.GetMount(1))
		startSleepProgram(t, cluster.GetMount(0, "sleep"))
		require.Contains(t, cluster.Run("locks", "/sleep").RequireSuccess(t), "execution")
		cluster.GetNode(0).Kill()
		require.NoError(t, testfs.TryOpen(cluster.GetMount(1, "sleep"), unix.O_WRONLY))
	})
}
