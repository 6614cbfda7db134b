package vfs_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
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

// Each lock on a subdirectory would delay another node's next deletion in it.
func TestAscendingLookupsOfScatteredNamesLockNoSubdirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		writer, reader := startNode(t, v, nil), startNode(t, v, nil)
		makeTree(t, writer, meta.RootInode, 100)
		countLocksAfterLookups := func(stride int) int {
			time.Sleep(20 * time.Second)
			_, err := reader.GetAttributes(t.Context(), meta.RootInode)
			for index := 0; index < 4 && err == nil; index++ {
				_, err = reader.Lookup(t.Context(), meta.RootInode, getScannedName(index*stride))
			}
			require.NoError(t, err)
			time.Sleep(100 * time.Millisecond)
			return countLocksWithoutTimeLeases(v)
		}
		require.Equal(t, 1, countLocksAfterLookups(10))
		require.Greater(t, countLocksAfterLookups(1), 50)
	})
}

func TestLookupAndPermissionCheckOfADirectoryShareOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		writer, reader := startNode(t, v, nil), startNode(t, v, delayByMillisecond)
		directory := makeTree(t, writer, meta.RootInode, 1)[0]
		expectedMode := uint32(0o755)
		for _, changer := range []*vfs.FileSystem{writer, reader} {
			checkPermissions := func() {
				attributes, err := reader.GetNeededAttributes(ctx, directory, func() bool { return false })
				require.NoError(t, err)
				require.Equal(t, syscall.S_IFDIR|expectedMode, attributes.Mode)
			}
			time.Sleep(time.Minute)
			_, err := reader.Lookup(ctx, meta.RootInode, getScannedName(0))
			require.NoError(t, err)
			start := time.Now()
			checkPermissions()
			require.Zero(t, time.Since(start))

			_, err = writer.Make(ctx, vfs.NewInode{Parent: directory, Name: getScannedName(int(expectedMode)), Mode: syscall.S_IFREG})
			require.NoError(t, err)
			actual, err := reader.GetAttributes(ctx, directory)
			require.NoError(t, err)
			require.GreaterOrEqual(t, actual.ModifyTime, start.UnixNano(), "the lease does not cover the times")

			expectedMode--
			_, err = changer.SetAttributes(ctx, directory, vfs.AttributeChange{Mode: new(expectedMode)})
			require.NoError(t, err)
			checkPermissions()
		}
	})
}

func TestAWalkListsFromMemoryUntilAnyNodeChangesTheDirectory(t *testing.T) {
	for _, name := range []string{"own change", "other node's change", "partitioned walker"} {
		synctest.Test(t, func(t *testing.T) {
			var delay atomic.Int64
			v := memvolume.Format(t, 4)
			changer, walker := startNode(t, v, nil), startNode(t, v, func() memstore.Delivery {
				return memstore.Delivery{RequestDelay: time.Millisecond + time.Duration(delay.Load()), ReplyDelay: time.Duration(delay.Load())}
			})
			path := makeTree(t, changer, meta.RootInode, 1, 1, 1, 2)
			time.Sleep(20 * time.Second)
			listDirectories(t, walker, 50*time.Millisecond, meta.RootInode, path[0], path[1])
			listNames := func() (names []string, err error) {
				listing := walker.OpenListing(path[2])
				defer listing.Close()
				err = listing.Read(t.Context(), 0, func(entry vfs.DirectoryEntry) bool {
					names = append(names, entry.Name)
					return true
				})
				return names, err
			}
			expected, start := []string{".", "..", getScannedName(0), getScannedName(1)}, time.Now()
			names, err := listNames()
			require.NoError(t, err)
			require.Equal(t, expected, names)
			require.Zero(t, time.Since(start))

			switch name {
			case "own change":
				changer = walker
			case "partitioned walker":
				delay.Store(int64(3 * time.Second))
			}
			makeEntry(t, changer, path[2], "new", syscall.S_IFREG)
			if delay.Store(0); changer == walker {
				getModifyTime(t, walker, path[2]) // The lease has current times again.
			}
			if names, err = listNames(); err == nil || name != "partitioned walker" {
				require.ElementsMatch(t, append(expected, "new"), names, name)
			}
		})
	}
}
