package vfs_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func checkVolume(t *testing.T, v *memvolume.Volume) fsck.Report {
	report, err := fsck.Check(t.Context(), v.Client, v.Disk, fsck.Options{Checksums: true})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	return report
}

// requireOnlyFiles waits for reclamation, and expects fileCount files of one block each.
func requireOnlyFiles(t *testing.T, v *memvolume.Volume, fs *vfs.FileSystem, fileCount int) {
	time.Sleep(20 * time.Second)
	checkVolume(t, v)
	usage, err := fs.GetUsage(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, fileCount, usage.UsedBlocks)
	require.Equal(t, 1+fileCount, v.CountKeys(meta.ClassInode))
	require.Zero(t, v.CountKeys(meta.ClassOrphanLog))
}

func TestFenceSpillsTheInlineLogs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		fs := startNode(t, v, nil)
		publishSmallFile(t, fs, "kept")
		publishSmallFile(t, fs, "removed")
		require.NoError(t, fs.Remove(t.Context(), meta.RootInode, "removed", false))
		revokeAllLeases(t, v)
		require.Zero(t, v.CountKeys(meta.ClassAllocationLog)+v.CountKeys(meta.ClassOrphan)+v.CountKeys(meta.ClassOrphanLog))
		require.Equal(t, fsck.PendingWork{PendingOrphans: 1, UnmergedAllocations: 2}, checkVolume(t, v).PendingWork)
		requireOnlyFiles(t, v, fs, 1)
	})
}

// Every other file stays open. The larger count has more pins between two orphans than one read lists.
func TestOnlyUnpinnedOrphansAreReclaimed(t *testing.T) {
	t.Parallel()
	for _, pinsBetweenOrphans := range []int{0, 40} {
		synctest.Test(t, func(t *testing.T) {
			const orphanCount = 8
			v := memvolume.Format(t, 16)
			writer, reader := startNode(t, v, nil), startNode(t, v, nil)
			var handles []*vfs.Handle
			publishFile := func(name string, staysOpen bool) {
				if number := publishSmallFile(t, writer, name); staysOpen {
					handle, err := reader.Open(t.Context(), number, vfs.OpenOptions{})
					require.NoError(t, err)
					handles = append(handles, handle)
				}
			}
			for index := range orphanCount {
				publishFile(fmt.Sprint(index), index%2 == 0)
				for pin := range pinsBetweenOrphans {
					publishFile(fmt.Sprint(index, "-", pin), true)
				}
			}
			for index := range orphanCount {
				require.NoError(t, writer.Remove(t.Context(), meta.RootInode, fmt.Sprint(index), false))
			}
			requireOnlyFiles(t, v, writer, len(handles))
			for _, handle := range handles {
				handle.Close()
			}
			requireOnlyFiles(t, v, writer, orphanCount*pinsBetweenOrphans)
		})
	}
}

func TestOrphanThatWasWrittenAfterItsUnlinkLeaksNoBlock(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		remover, writer := startNode(t, v, nil), startNode(t, v, nil)
		for index := range 5 {
			handle, err := writer.Open(t.Context(), publishSmallFile(t, remover, "file"), writable)
			require.NoError(t, err)
			require.NoError(t, remover.Remove(t.Context(), meta.RootInode, "file", false))
			if index == 3 {
				require.NoError(t, handle.Write(t.Context(), 2*meta.ExtentBlockSize, []byte("late"), vfs.WriteOptions{}))
				require.NoError(t, handle.Flush(t.Context(), 0))
			}
			handle.Close()
		}
		requireOnlyFiles(t, v, remover, 0)
	})
}
