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

func TestProgramWithoutExecuteBitsRefusesWritersOnOtherNodes(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("until its exit", func(t *testing.T, a, b string) {
		copySleepProgram(t, a)
		stop := startSleepProgram(t, a+"/sleep")
		require.NoError(t, errors.Join(os.Chmod(b+"/sleep", 0o644), os.Chmod(a+"/sleep", 0o600)))
		require.ErrorIs(t, testfs.TryOpen(b+"/sleep", unix.O_WRONLY), unix.ETXTBSY)
		require.ErrorIs(t, unix.Truncate(b+"/sleep", 0), unix.ETXTBSY)
		stop()
		require.NoError(t, testfs.TryOpen(b+"/sleep", unix.O_WRONLY))
	})
}

func TestRunningProgramOutlivesAFenceUnlessItIsChanged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	// The padding extends each program beyond the extents in its inode.
	testfs.RunScript(t, cluster.GetMount(1), `for name in touched replaced start end; do { cat "$BASH"; head -c 5M /dev/zero; } >$name; chmod +x $name; done`)
	shells := map[string]*testfs.Interpreter{}
	for _, name := range []string{"touched", "replaced", "start", "end"} {
		shells[name] = testfs.StartShell(t, cluster.GetMount(0, name))
		require.Equal(t, "running", shells[name].Execute("exec \"$1\" -s\necho running"))
	}
	cluster.GetNode(0).Pause()
	testfs.RunScript(t, cluster.GetMount(1), `until printf x | dd of=start bs=1 seek=9 conv=notrunc status=none 2>/dev/null; do sleep 0.1; done
		printf x | dd of=end bs=1 seek=5M conv=notrunc status=none; touch -h touched; cp replaced new; mv new replaced`)
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
	for name, expected := range map[string]string{"touched": "running", "replaced": "running", "start": "", "end": ""} {
		require.Equal(t, expected, shells[name].Execute("echo running"), name)
	}
	require.ErrorIs(t, testfs.TryOpen(cluster.GetMount(1, "touched"), unix.O_WRONLY), unix.ETXTBSY)
	harness.WaitUntil(t, "a new run of the changed program", func() bool { return exec.Command(cluster.GetMount(0, "end"), "-c", ":").Run() == nil })
}

// The writer's fsync ends the entry for which execve checks.
func TestProgramThatAnEarlierWriterChangesLoadsNoNewPage(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.RunScript(t, cluster.GetMount(1), `cat "$BASH" >shell; chmod +x shell`)
	writer, shell := testfs.OpenInProcess(t, cluster.GetMount(1, "shell"), unix.O_WRONLY), testfs.StartShell(t, cluster.GetMount(0, "shell"))
	writer.Require(testfs.Call{Operation: testfs.Fsync})
	require.Equal(t, "running", shell.Execute("exec \"$1\" -s\necho running"))
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("\x7fELF\x02\x01\x01\x00\x00x")})
	writer.Require(testfs.Call{Operation: testfs.Close})
	require.ErrorIs(t, exec.Command(cluster.GetMount(0, "shell"), "-c", ":").Run(), unix.ETXTBSY)
	require.Empty(t, shell.Execute("echo running"))
	require.Contains(t, cluster.GetNode(0).ReadLog(), "has changed a running program")
}

// The node publishes those stores only after the exit of their process.
func TestProgramRunsRightAfterStoresThatFollowItsClose(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	testfs.NewSuite(t, 2).Run("on either node", func(t *testing.T, a, b string) {
		testfs.RunScript(t, a, fmt.Sprintf(`for index in {1..10}; do for directory in . "$1"; do
			name=shell$RANDOM$index
			perl -e '$size = -s $ARGV[1]; sysopen(F, $ARGV[0], 66, 0755) and truncate(F, $size) and open(S, "<", $ARGV[1]) or die $!;
				$address = syscall(%d, 0, $size, 3, 1, fileno(F), 0); close(F); syscall(%d, fileno(S), $address, $size) == $size or die $!' $name "$BASH"
			"$directory/$name" -c 'sleep 0.05; printf %%q "$(help)"' >/dev/null
		done; done`, unix.SYS_MMAP, unix.SYS_READ), b)
	})
}
