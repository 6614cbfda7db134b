package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The program's write is pending when its node learns of the fence.
func TestJobThatLosesItsLockPublishesNoLog(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	job := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, job.Execute(`cd "$1"; echo saved >log
		coproc { flock lock bash -c 'echo >&3; read; echo refused; read; :' 3>&1 >>log && mv log published; }; read <&${COPROC[0]}; child=$COPROC_PID`))
	pauseLockHolder(t, cluster, "lock")
	require.Empty(t, job.Execute(`printf '\n' >&${COPROC[1]}`))
	cluster.GetNode(0).Resume()
	require.Regexp(t, "status 137$", job.Execute(`wait $child; echo status $?`))
	require.ElementsMatch(t, []string{"lock", "log"}, testfs.ListNames(t, cluster.GetMount(1)))
}

func TestParentWritesToAnOutputThatItSharesWithAFormerHolder(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	parent := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, parent.Execute(`cd "$1"; exec 6>log; echo first >&6; dd conv=fsync status=none </dev/null >&6
		coproc flock lock bash -c 'echo; read; echo child >&6; read'; read <&${COPROC[0]}; child=$COPROC_PID`))
	pauseLockHolder(t, cluster, "lock")
	require.Empty(t, parent.Execute(`printf '\n' >&${COPROC[1]}`))
	cluster.GetNode(0).Resume()
	require.Regexp(t, "status 137$", parent.Execute(`wait $child; echo status $?`))
	testfs.WaitForService(t, cluster.GetMount(0))
	require.Empty(t, parent.Execute("echo parent >&6; exec 6>&-"))
	testfs.RequireContent(t, cluster.GetMount(1, "log"), "first\nparent\n")
	require.Empty(t, listLossCauses(t, cluster))
}

// openOutputUnderLock starts a process on node 0 that locks name+".lock", and creates and writes name.
func openOutputUnderLock(t *testing.T, cluster *harness.Cluster, name string) *testfs.Process {
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, name+".lock"), unix.O_CREAT|unix.O_RDONLY)
	holder.Require(flockCall)
	holder.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, name), Flags: unix.O_CREAT | unix.O_WRONLY})
	holder.Require(newWriteCall([]byte("first")))
	return holder
}

func TestFormerHoldersWriteBeforeTheRejoinMarksNoRewrittenFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder, unsyncedHolder := openOutputUnderLock(t, cluster, "data"), openOutputUnderLock(t, cluster, "unsynced")
	holder.Require(fsyncCall)
	pauseLockHolder(t, cluster, "data.lock")
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "complete")
	for _, process := range []*testfs.Process{holder, unsyncedHolder} {
		process.Start(newWriteCall([]byte("refused")))
		process.RequireBlocked(100 * time.Millisecond)
	}
	cluster.GetNode(0).Resume()
	holder.RequireKilled()
	unsyncedHolder.RequireKilled()
	testfs.WaitForService(t, cluster.GetMount(0))
	time.Sleep(time.Second) // A node stores its marks in the background.

	testfs.RequireContent(t, cluster.GetMount(1, "data"), "complete")
	require.NoError(t, unix.Rename(cluster.GetMount(1, "data"), cluster.GetMount(1, "published")))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "unsynced"), cluster.GetMount(1, "partial")))
}
