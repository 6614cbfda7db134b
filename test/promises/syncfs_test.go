package promises

import (
	"errors"
	"os"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestSyncfsPublishesOpenFiles(t *testing.T) {
	t.Parallel()
	_, a, b := startClusterWithTarget(t)
	startBufferedWriter(t, a+"/file")
	require.Zero(t, testfs.GetStat(t, b+"/file").Size, "the write must be buffered")
	require.NoError(t, unix.Syncfs(int(testfs.OpenFile(t, a, unix.O_DIRECTORY).Fd())))
	if transport.CheckSyncSupport() == nil {
		testfs.RequireContent(t, b+"/file", "buffered")
		return
	}
	var violation error
	if testfs.GetStat(t, b+"/file").Size == 0 {
		violation = errors.New("another node has size 0 after syncfs")
	}
	knownbug.ExpectViolation(t, "L21", "size 0", violation)
}

// Any program can call syncfs, so it shows nothing about the end of an output.
func TestSyncfsSavesAnOutputButLeavesItUnfinished(t *testing.T) {
	t.Parallel()
	if err := transport.CheckSyncSupport(); err != nil {
		t.Skipf("the kernel sends no FUSE_SYNCFS: %v", err)
	}
	cluster, a, b := startClusterWithTarget(t)
	startBufferedWriter(t, a+"/file")
	require.NoError(t, unix.Syncfs(int(testfs.OpenFile(t, a, unix.O_DIRECTORY).Fd())))
	cluster.GetNode(0).Kill()
	require.ErrorIs(t, os.Rename(b+"/file", b+"/target"), unix.EIO)
	content := make([]byte, len("buffered"))
	_, err := testfs.OpenFile(t, b+"/file", unix.O_RDONLY).ReadAt(content, 0)
	require.NoError(t, err)
	require.Equal(t, "buffered", string(content))
}

// mount(8) skips an entry of fstab only if the mount table has its source.
func TestMountTableNamesTheDisk(t *testing.T) {
	t.Parallel()
	cluster, a, _ := startClusterWithTarget(t)
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(a))
	require.NoError(t, err)
	require.Len(t, mounts, 1)
	require.Equal(t, cluster.GetState().Disk, mounts[0].Source)
}
