package promises

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// renameCopiedLogAfterCrash writes and syncs a file that is open with accessMode, copies it on the same node, and kills that node.
// A mark needs a kernel that serves sendfile from the page cache, and a crash before the next maintenance pass.
func renameCopiedLogAfterCrash(t *testing.T, accessMode int) error {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "log"), unix.O_CREAT|accessMode)
	writer.Require(newWriteCall([]byte("synced")))
	writer.Require(fsyncCall)
	source := testfs.OpenFile(t, cluster.GetMount(0, "log"), unix.O_RDONLY)
	destination := testfs.OpenFile(t, t.TempDir()+"/copy", unix.O_CREAT|unix.O_WRONLY)
	_, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), nil, len("synced"))
	require.NoError(t, err)
	require.NoError(t, source.Close())
	cluster.GetNode(0).Kill()

	testfs.RequireContent(t, cluster.GetMount(1, "log"), "synced")
	return unix.Rename(cluster.GetMount(1, "log"), cluster.GetMount(1, "rotated"))
}

func TestCrashMarksNoSyncedFileThatWasJustCopied(t *testing.T) {
	t.Parallel()
	require.NoError(t, renameCopiedLogAfterCrash(t, unix.O_WRONLY))
}

func TestCrashMarksNoCopiedFileThatIsOpenForReadingAndWriting(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "E21", "input/output error", 5, func(t *testing.T) error {
		violation := renameCopiedLogAfterCrash(t, unix.O_RDWR)
		if violation != nil {
			require.ErrorIs(t, violation, unix.EIO)
		}
		return violation
	})
}
