package knownissues

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestDescriptorOfARemovedDirectorySurvivesAReload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	directory := testfs.OpenFile(t, testfs.MakeDirectory(t, c.GetMount(0, "directory")), os.O_RDONLY)
	require.NoError(t, os.Remove(directory.Name()))
	testfs.GetDescriptorStat(t, directory)
	c.GetNode(0).Reload(c.GetMount(0))
	time.Sleep(5 * time.Second) // The cached attributes expire.
	require.NoError(t, unix.Fstat(int(directory.Fd()), new(unix.Stat_t)))
}

func TestUpSucceedsAfterAReload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	successor := c.GetNode(0).Reload(c.GetMount(0))
	c.Run("up", "--detach").RequireSuccess(t)
	successor = successor.Reload(c.GetMount(0))
	c.Down()
	require.False(t, successor.IsAlive())
	require.Contains(t, successor.ReadLog(), "left the volume")
}

func TestPausedSuccessorDelaysOtherNodesOnlyUntilItsFence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	testfs.WriteFile(t, c.GetMount(1, "log"), "first\n")
	testfs.OpenInProcess(t, c.GetMount(0, "log"), os.O_RDONLY)
	writer := testfs.OpenInProcess(t, c.GetMount(1, "log"), os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	time.Sleep(2 * time.Second) // The reader's node subscribes to the file.
	c.setHook(c.GetNode(0), hook.AfterSuccessorJoin, "stop")
	reload := harness.StartProcess(t, nil, "reload", c.GetMount(0))
	c.waitForPausePoint(hook.AfterSuccessorJoin)
	writer.Start(newWriteCall("second\n"))
	require.Zero(t, writer.WaitResult().Errno)
	reload.WaitForExit()
	require.Contains(t, reload.ReadLog(), "has been stopped for 2s") // Otherwise the write has waited for the timeout of the join.
}
