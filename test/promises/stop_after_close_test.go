package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// A close and a stop both wait at the quota. A close that succeeds must leave no mark, also after a restore.
func TestCleanStopAtTheQuotaOfEtcdMarksNoClosedFile(t *testing.T) {
	t.Parallel()
	cluster := startSmallEtcd(t)
	shell := testfs.StartShell(t, cluster.GetMount(0, "redirected"))
	require.Empty(t, shell.Execute(`exec 3> "$1"; env printf complete >&3; exec 3>&-`))
	writers := []*testfs.Process{
		testfs.OpenInProcess(t, cluster.GetMount(0, "empty"), unix.O_CREAT|unix.O_WRONLY), startBufferedWriter(t, cluster.GetMount(0, "written")),
	}
	fillEtcd(t, cluster)
	for _, writer := range writers {
		writer.Start(closeCall)
		writer.RequireBlocked(500 * time.Millisecond)
	}
	node := cluster.GetNode(0)
	require.NoError(t, node.Signal(unix.SIGTERM))
	time.Sleep(time.Second)
	replica := raiseEtcdQuota(t, cluster)
	node.WaitForExit()
	waitUntilNoNodeIsAlive(t, cluster)
	cluster.Run("snapshot", "create", "stopped").RequireSuccess(t)
	liveCauses := listLossCauses(t, cluster)
	cluster.Run("snapshot", "restore", "stopped").RequireSuccess(t)
	restoredCauses := listLossCauses(t, cluster)
	replica.Terminate()
	cluster.Up(raisedQuotaSetting)
	testfs.RequireContent(t, cluster.GetMount(0, "redirected"), "complete")
	for index, path := range []string{"/empty", "/written"} {
		if errno := writers[index].WaitResult().Errno; errno != 0 { // The connection can end before the reply.
			t.Logf("the close of %s failed: %v", path, errno)
			delete(liveCauses, path)
			delete(restoredCauses, path)
		} else {
			testfs.RequireContent(t, cluster.GetMount(0, path), []string{"", "buffered"}[index])
		}
	}
	require.Empty(t, liveCauses)
	require.Empty(t, restoredCauses)
}
