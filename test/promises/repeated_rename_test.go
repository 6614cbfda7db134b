package promises

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel's retry of a stalled rename ends with EEXIST and sends no RENAME, so the node takes the thread's next rename for that retry.
func TestRepeatedRenameOfADirectoryPublishesItsFiles(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Replicas: 1})
	renameDirectory := func() error {
		return unix.Renameat2(unix.AT_FDCWD, cluster.GetMount(0, "staging"), unix.AT_FDCWD, cluster.GetMount(0, "final"), unix.RENAME_NOREPLACE)
	}
	writer, holder := testfs.StartProcess(t), cluster.GetNode(2)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	testfs.MakeDirectory(t, cluster.GetMount(2, "staging"))
	holder.Pause()
	created := make(chan error)
	go func() {
		time.Sleep(500 * time.Millisecond)
		err := unix.Mknod(cluster.GetMount(1, "final"), unix.S_IFREG, 0)
		holder.Resume()
		created <- err
	}()
	err := renameDirectory()
	if creationErr := <-created; err == nil { // The paused node had no lock, so the first rename did not stall.
		require.ErrorIs(t, creationErr, unix.EEXIST)
		require.NoError(t, os.Rename(cluster.GetMount(1, "final"), cluster.GetMount(1, "staging")))
	} else {
		require.ErrorIs(t, err, unix.EEXIST)
		require.NoError(t, os.Remove(cluster.GetMount(1, "final")))
	}

	writer.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(1, "staging", "result"), Flags: unix.O_CREAT | unix.O_WRONLY})
	writer.Require(newWriteCall([]byte("buffered")))
	require.NoError(t, renameDirectory())
	testfs.RequireContent(t, cluster.GetMount(0, "final", "result"), "buffered")
}
