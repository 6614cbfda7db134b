package promises

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// A holder that is killed after its own fsync leaves a finished file.
func TestLockHoldersRefusedWriteMarksAFileThatAnotherNodeHasChanged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holders := []*testfs.Process{
		openOutputUnderLock(t, cluster, "written"), openOutputUnderLock(t, cluster, "touched"), openOutputUnderLock(t, cluster, "synced"),
	}
	holders[2].Require(fsyncCall)
	otherWriter := testfs.OpenInProcess(t, cluster.GetMount(1, "written"), unix.O_WRONLY)
	otherWriter.Require(newWriteCall([]byte("F")))
	otherWriter.Require(closeCall)
	require.NoError(t, os.Chtimes(cluster.GetMount(1, "touched"), time.Unix(1, 0), time.Unix(1, 0)))

	pauseLockHolder(t, cluster, "written.lock")
	for _, holder := range holders {
		holder.Start(newWriteCall([]byte("refused")))
		holder.RequireBlocked(100 * time.Millisecond)
	}
	resumeUntilReleased(t, cluster, cluster.GetMount(0))
	for _, holder := range holders {
		holder.RequireKilled()
	}

	require.Equal(t, map[string]string{"/written": "writer-died", "/touched": "writer-died"}, listLossCauses(t, cluster))
	for _, name := range []string{"written", "touched"} {
		require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, name), cluster.GetMount(1, "published")), name)
	}
	testfs.RequireContent(t, cluster.GetMount(1, "synced"), "first")
}

// A journal that was created with O_RDWR fails only one fsync through a writable descriptor, because SQLite's recovery tolerates no error.
func TestJournalReportsALossUnderSQLitesLock(t *testing.T) {
	t.Parallel()
	const sqliteLockOffset, sqliteLockBytes = 1 << 30, 512
	_, b := startClusterWithFencedWriters(t, map[string]int{"/target-journal": unix.O_RDWR, "/target-wal": unix.O_WRONLY})
	for _, name := range []string{"/target-journal", "/target-wal"} {
		require.ErrorIs(t, testfs.OpenFile(t, b+name, unix.O_RDWR).Sync(), unix.EIO, "%s without a lock", name)
	}
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: sqliteLockOffset, Len: sqliteLockBytes}
	require.NoError(t, unix.FcntlFlock(testfs.OpenFile(t, b+"/target", unix.O_RDWR).Fd(), unix.F_SETLK, &lock))
	require.ErrorIs(t, testfs.OpenFile(t, b+"/target-journal", unix.O_RDONLY).Sync(), unix.EIO)
	require.ErrorIs(t, testfs.OpenFile(t, b+"/target-wal", unix.O_RDWR).Sync(), unix.EIO, "an output")
}
