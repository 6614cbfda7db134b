package promises

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestFileThatAFencedNodeHasJustOpenedSurvivesAFullVolume(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	startBufferedWriter(t, a+"/needed")
	reader := testfs.OpenInProcess(t, a+"/target", unix.O_RDONLY)
	cluster.GetNode(0).Pause()
	require.Equal(t, unix.EIO, unix.Rename(b+"/needed", b+"/published"), "the rename that waits for the fence")
	require.NoError(t, os.Remove(b+"/target"))
	require.ErrorIs(t, os.WriteFile(b+"/filler", make([]byte, 256*testfs.MiB), 0o644), unix.ENOSPC)
	require.NoError(t, os.Remove(b+"/filler"))
	start := time.Now()
	require.NoError(t, os.WriteFile(b+"/later", make([]byte, 128*testfs.MiB), 0o644), "a file of after the fence is reclaimed")
	require.Less(t, time.Since(start), 30*time.Second)
	resumeUntilReleased(t, cluster, a)
	require.Equal(t, "old", string(reader.Require(readCall).Data))
	cluster.Fsck()
}
