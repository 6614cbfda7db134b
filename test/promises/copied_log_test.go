package promises

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The bug needs a kernel that serves sendfile from the page cache, and a crash before the next maintenance pass.
func TestCrashMarksNoSyncedFileThatWasJustCopied(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	startBufferedWriter(t, cluster.GetMount(0, "log")).Require(fsyncCall)
	source := testfs.OpenFile(t, cluster.GetMount(0, "log"), unix.O_RDONLY)
	destination := testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_WRONLY)
	_, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), nil, len("buffered"))
	require.NoError(t, err)
	require.NoError(t, source.Close())
	cluster.GetNode(0).Kill()

	testfs.RequireContent(t, cluster.GetMount(1, "log"), "buffered")
	violation := unix.Rename(cluster.GetMount(1, "log"), cluster.GetMount(1, "rotated"))
	if violation != nil {
		require.ErrorIs(t, violation, unix.EIO)
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
