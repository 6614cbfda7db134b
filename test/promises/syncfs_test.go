package promises

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel sends FUSE_SYNCFS only for virtiofs and fuseblk mounts. The age of the buffer can publish it before the stat.
func TestSyncfsPublishesOpenFiles(t *testing.T) {
	t.Parallel()
	_, a, b := startClusterWithTarget(t)
	startBufferedWriter(t, a+"/file")
	require.NoError(t, unix.Syncfs(int(testfs.OpenFile(t, a, unix.O_DIRECTORY).Fd())))
	var violation error
	if size := testfs.GetStat(t, b+"/file").Size; size != int64(len("buffered")) {
		violation = fmt.Errorf("another node has size %d after syncfs, expected %d", size, len("buffered"))
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
