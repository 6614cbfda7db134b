package vfs_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// makeTree gives parent widths[0] subdirectories, each of those widths[1], and so on. It returns the path
// through the last subdirectory of each level.
func makeTree(t *testing.T, fs *vfs.FileSystem, parent uint64, widths ...int) (path []uint64) {
	for index := 0; len(widths) > 0 && index < widths[0]; index++ {
		directory, err := fs.Make(t.Context(), vfs.NewInode{Parent: parent, Name: getScannedName(index), Mode: syscall.S_IFDIR | 0o755})
		require.NoError(t, err)
		path = append([]uint64{directory.Inode}, makeTree(t, fs, directory.Inode, widths[1:]...)...)
	}
	return path
}

func listDirectories(t *testing.T, fs *vfs.FileSystem, interval time.Duration, directories ...uint64) {
	for _, directory := range directories {
		listing := fs.OpenListing(directory)
		require.NoError(t, listing.Read(t.Context(), 0, func(vfs.DirectoryEntry) bool { return true }))
		listing.Close()
		time.Sleep(interval)
	}
}

func TestAWalkLocksAndReadsTheDirectoriesBelowIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		writer, walker := startNode(t, v, nil), startNode(t, v, nil)
		path := makeTree(t, writer, meta.RootInode, 1, 1, 3, 3, 1)
		parent, name := path[3], getScannedName(0)
		time.Sleep(20 * time.Second)
		listDirectories(t, walker, time.Second, meta.RootInode, path[0], path[1])
		require.Zero(t, v.CountKeys(meta.ClassLock), "listings that are a second apart are no walk")

		time.Sleep(20 * time.Second)
		listDirectories(t, walker, 50*time.Millisecond, meta.RootInode, path[0], path[1])
		lockCount := v.CountKeys(meta.ClassLock)
		for range 5 {
			start := time.Now()
			attributes, err := walker.Lookup(ctx, parent, name)
			require.NoError(t, err)
			require.False(t, attributes.Lease.IsOffered(), "the lease of a lookup cannot be withdrawn")
			attributes, err = walker.GetAttributes(ctx, attributes.Inode)
			require.NoError(t, err)
			require.Equal(t, parent, attributes.Lease.GetCoveringDirectory())
			require.Zero(t, time.Since(start))
			time.Sleep(20 * time.Millisecond)
		}
		require.Equal(t, lockCount, v.CountKeys(meta.ClassLock), "one visit takes no shared lock")

		require.NoError(t, writer.Remove(ctx, parent, name, true))
		_, err := walker.Lookup(ctx, parent, name)
		require.Equal(t, syscall.ENOENT, err)
	})
}

func TestAWalkLocksABoundedNumberOfDirectoriesAndReleasesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		writer, walker := startNode(t, v, nil), startNode(t, v, nil)
		path := makeTree(t, writer, meta.RootInode, 1, 1, 20, 20)
		time.Sleep(20 * time.Second)
		listDirectories(t, walker, 50*time.Millisecond, meta.RootInode, path[0], path[1])
		require.InDelta(t, 245, countLocksWithoutTimeLeases(v), 11, "each of the first 22 subdirectories can count twice against the budget of 256")
		require.LessOrEqual(t, v.CountKeys(meta.ClassLock), 2*256, "each directory has one time lease at most")
		time.Sleep(4 * time.Second)
		require.Zero(t, v.CountKeys(meta.ClassLock))
	})
}
