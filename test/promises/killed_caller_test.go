package promises

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// Each caller has a commit in flight for most of its time, so the loss of the quorum leaves several outcomes unknown.
func TestKilledCallersExitWithoutAQuorum(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	initialFreeBytes := testfs.GetFreeBytes(t, cluster.GetMount(1))
	steps := []string{`mkdir $i`, `rename $i - 1, $i`, `open(F, ">", $i) && print(F "data") && close(F)`}
	callers := make([]*exec.Cmd, 6*len(steps))
	for index := range callers {
		directory := testfs.MakeDirectory(t, cluster.GetMount(0, fmt.Sprint(index)))
		script := `chdir shift; open(L, ">", "lock"); flock(L, 2); syswrite(L, "data"); mkdir 0; mkdir "ready";
			for ($i = 1; ; $i++) { ` + steps[index%len(steps)] + ` or die }`
		callers[index] = exec.CommandContext(t.Context(), "perl", "-e", script, directory)
		require.NoError(t, callers[index].Start())
	}
	for index := range callers {
		harness.WaitUntil(t, "the caller runs", func() bool { return unix.Access(cluster.GetMount(0, fmt.Sprint(index), "ready"), 0) == nil })
	}
	replica := cluster.GetReplica(0)
	replica.Pause()
	resumption := time.AfterFunc(30*time.Second, replica.Resume)
	time.Sleep(100 * time.Millisecond)
	for index, caller := range callers {
		require.NoError(t, caller.Process.Signal([]os.Signal{syscall.SIGKILL, syscall.SIGTERM}[index%2]))
	}
	for _, caller := range callers {
		require.ErrorContains(t, caller.Wait(), "signal")
	}
	require.True(t, resumption.Reset(500*time.Millisecond), "a caller exited only after the outage")

	// A call that starts after the exit sees the final outcome.
	listings := make([][]os.DirEntry, len(callers))
	testfs.RunConcurrently(t, len(callers), func(index int) (err error) {
		listings[index], err = os.ReadDir(cluster.GetMount(0, fmt.Sprint(index)))
		return err
	})
	for index, listing := range listings {
		lockFile := testfs.OpenFile(t, cluster.GetMount(1, fmt.Sprint(index), "lock"), unix.O_RDONLY)
		harness.WaitUntil(t, "the lock is released", func() bool { return unix.Flock(int(lockFile.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil })
		testfs.RequireDescriptorContent(t, lockFile, "data")
		require.NoError(t, lockFile.Close())
		require.Len(t, testfs.ListNames(t, cluster.GetMount(1, fmt.Sprint(index))), len(listing))
	}
	cluster.Fsck()
	testfs.RunConcurrently(t, len(callers), func(index int) error { return os.RemoveAll(cluster.GetMount(0, fmt.Sprint(index))) })
	testfs.WaitForFreeBytes(t, cluster.GetMount(1), initialFreeBytes)
}

// exitingJobScript writes a file, and exits with 0 while its second thread is blocked in the call of its second argument.
const exitingJobScript = `
import os, sys, threading, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"data")
print(flush=True)
sys.stdin.read()
threading.Thread(target=getattr(os, sys.argv[2]), args=(descriptor,)).start()
time.sleep(0.5)
os._exit(0)
`

// exit_group(2) ends the other threads with SIGKILL, but the parent then expects the output.
func TestExitOfAMultithreadedJobWaitsForItsClose(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	for _, call := range []string{"close", "fsync"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			job := exec.CommandContext(t.Context(), "python3", "-c", exitingJobScript, cluster.GetMount(0, "output"), call)
			input, err := job.StdinPipe()
			require.NoError(t, err)
			output, err := job.StdoutPipe()
			require.NoError(t, err)
			require.NoError(t, job.Start())
			_, err = output.Read(make([]byte, 1))
			require.NoError(t, err)

			replica := cluster.GetReplica(0)
			replica.Pause()
			resumption := time.AfterFunc(7*time.Second, replica.Resume)
			require.NoError(t, input.Close())
			require.NoError(t, job.Wait())
			require.False(t, resumption.Reset(0), "the job has exited with 0 before its output could be published")
			testfs.RequireContent(t, cluster.GetMount(1, "output"), "data")
		})
	}
}
