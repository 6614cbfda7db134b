package promises

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// startJobs leaves a large and a small buffered output, a dirty mapping and two locks on mount. The result finishes them.
func startJobs(t *testing.T, mount, otherMount string) (requireCompletion func()) {
	large := strings.Repeat("0123456789abcdef", 3*testfs.MiB/16)
	writers := map[string]*testfs.Process{}
	testfs.WriteFile(t, mount+"/mapped", "-----")
	mapper := testfs.OpenInProcess(t, mount+"/mapped", unix.O_RDWR)
	mapper.Require(testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 0, 0))
	mapper.Require(testfs.Call{Operation: testfs.Store, Data: []byte("store")})
	holder := testfs.OpenInProcess(t, mount+"/lock", unix.O_CREAT|unix.O_RDWR)
	holder.Require(flockCall)
	for _, content := range []string{"small", large} {
		writers[content] = testfs.OpenInProcess(t, mount+"/"+content[:5], unix.O_CREAT|unix.O_WRONLY)
		writers[content].Require(newWriteCall([]byte(content)))
	}
	return func() {
		for content, writer := range writers {
			writer.Require(newWriteCall([]byte("end")))
			writer.Require(closeCall)
			require.NoError(t, os.Rename(otherMount+"/"+content[:5], otherMount+"/published"))
			testfs.RequireContent(t, otherMount+"/published", content+"end")
		}
		mapper.Require(fsyncCall)
		testfs.RequireContent(t, otherMount+"/mapped", "store")
		competitor, request := testfs.OpenInProcess(t, otherMount+"/lock", unix.O_RDWR), testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX | unix.LOCK_NB}
		competitor.RequireErrno(unix.EAGAIN, request)
		holder.Require(closeCall)
		competitor.Require(request)
	}
}

func TestPauseThatBlocksNobodyFailsNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_FENCE_GRACE=2m"}})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	requireCompletion := startJobs(t, a, b)
	pending := startBufferedWriter(t, a+"/pending")
	cluster.GetNode(0).Pause()
	pending.Start(closeCall)
	testfs.WriteFile(t, b+"/unrelated", "content")
	time.Sleep(9 * time.Second)
	require.Contains(t, cluster.Run("status").RequireSuccess(t), "silent")
	cluster.GetNode(0).Resume()
	require.Zero(t, pending.WaitResult().Errno)
	requireCompletion()
	require.Empty(t, listLossCauses(t, cluster))
	require.NotContains(t, cluster.GetNode(1).ReadLog(), "fenced a member")
}

func TestFenceFailsOnlyTheUsersOfTheNeededFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_FENCE_GRACE=2m"}})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	requireCompletion := startJobs(t, a, b)
	needed := startBufferedWriter(t, a+"/needed")
	cluster.GetNode(0).Pause()
	testfs.WriteFile(t, b+"/needed", "rewritten")
	require.Contains(t, cluster.GetNode(1).ReadLog(), "fenced a member")
	resumeUntilReleased(t, cluster, a)
	needed.RequireErrno(unix.EIO, closeCall)
	testfs.RequireContent(t, a+"/needed", "rewritten")
	requireCompletion()
	require.Empty(t, listLossCauses(t, cluster))
	cluster.Fsck()
}
