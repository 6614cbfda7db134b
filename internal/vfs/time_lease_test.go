package vfs_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var rootTimeLeasePrefix = kv.GetVolumePrefix("") + meta.ClassLock.Key(meta.GetTimeLease(meta.RootInode), meta.LockShared)

func countLocksWithoutTimeLeases(v *memvolume.Volume) int {
	timeLeasePrefix := meta.ClassLock.Key(meta.GetTimeLease(0))[:2]
	return v.CountKeys(meta.ClassLock) - len(v.Store.List(kv.GetVolumePrefix("")+timeLeasePrefix))
}

func statRoot(t *testing.T, fs *vfs.FileSystem) vfs.Attributes {
	attributes, err := fs.GetAttributes(t.Context(), meta.RootInode)
	assert.NoError(t, err)
	return attributes
}

// checkRootPermissions sends the requests of path walks for duration, and returns how long they blocked.
func checkRootPermissions(t *testing.T, fs *vfs.FileSystem, duration time.Duration) (blockedFor time.Duration) {
	const interval = 10 * time.Millisecond
	start := time.Now()
	for range duration / interval {
		_, err := fs.GetNeededAttributes(t.Context(), meta.RootInode, func() bool { return false })
		require.NoError(t, err)
		time.Sleep(interval)
	}
	return time.Since(start) - duration
}

func makeFile(t *testing.T, fs *vfs.FileSystem, name string) {
	_, err := fs.Make(t.Context(), describeFile(name))
	assert.NoError(t, err)
}

func TestChangingDirectoryCostsNoFurtherRoundTrip(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		writer, reader := startNode(t, v, nil), startNode(t, v, nil)
		makeFile(t, writer, "first")
		checkRootPermissions(t, reader, 100*time.Millisecond)
		for index := range 50 {
			start := time.Now()
			makeFile(t, writer, fmt.Sprint(index))
			require.Equal(t, time.Millisecond, time.Since(start))
			require.Zero(t, checkRootPermissions(t, reader, 100*time.Millisecond))
		}
	})
}

func TestDirectoryWithRegularChangesDoesNotFlap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var grantCount atomic.Int32
		v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
			for _, change := range changes {
				if !change.IsDelete && strings.HasPrefix(string(change.Key), rootTimeLeasePrefix) {
					grantCount.Add(1)
				}
			}
		}
		writer, reader := startNode(t, v, nil), startNode(t, v, nil)
		for index := range 30 {
			makeFile(t, writer, fmt.Sprint(index))
			checkRootPermissions(t, reader, 5*time.Second)
		}
		require.LessOrEqual(t, grantCount.Load(), int32(3))

		checkRootPermissions(t, reader, 35*time.Second)
		require.True(t, statRoot(t, reader).Lease.IsOffered(), "the directory has become quiet")
	})
}

func TestChangesWaitOnlyForTheExpiryOfADeadNodesTimeLease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		writer := startNode(t, v, nil)
		holder, partition := startPartitionableNode(t, v)
		makeFile(t, writer, "first")
		checkRootPermissions(t, holder, 5*time.Second)
		cached := statRoot(t, holder)
		require.True(t, cached.Lease.IsOffered())
		partition()

		start := time.Now()
		require.NoError(t, writer.Remove(t.Context(), meta.RootInode, "first", false))
		makeFile(t, writer, "second")
		require.Greater(t, time.Since(start), lock.TimeLeaseDuration)
		require.Less(t, time.Since(start), lock.TimeLeaseDuration*5/4)
		require.Equal(t, 2, v.CountKeys(meta.ClassMember), "a change waited for the fence")
	})
}

func TestDirectoryTimesIncreaseBesideAClockThatIsAhead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		behind := startNode(t, v, nil)
		ahead, err := vfs.Start(ctx, vfs.Config{
			Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{},
			WallClock: func() time.Time { return time.Now().Add(time.Hour) },
		})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, ahead.Close(context.Background())) })
		for index := range 10 {
			before := statRoot(t, ahead)
			makeFile(t, []*vfs.FileSystem{behind, ahead, behind}[index%3], fmt.Sprint(index))
			require.Greater(t, statRoot(t, ahead).ModifyTime, before.ModifyTime)
		}

		var creator sync.WaitGroup
		creator.Go(func() {
			for index := range 1000 {
				makeFile(t, ahead, fmt.Sprint("busy", index))
			}
		})
		start := time.Now()
		_, err = behind.SetAttributes(ctx, meta.RootInode, vfs.AttributeChange{Mode: new(uint32(0o700))})
		require.NoError(t, err)
		require.Less(t, time.Since(start), time.Second, "the chmod waited for the end of the creates")
		creator.Wait()
		for index, change := range []vfs.AttributeChange{{Mode: new(uint32(0o755))}, {ModifyTime: new(int64(1))}} {
			makeFile(t, ahead, fmt.Sprint("after", index))
			before := statRoot(t, ahead)
			_, err = behind.SetAttributes(ctx, meta.RootInode, change)
			require.NoError(t, err)
			require.Greater(t, statRoot(t, ahead).ChangeTime, before.ChangeTime)
		}
	})
}

func TestChangeDoesNotConflictWithItsOwnNodesProbe(t *testing.T) {
	t.Parallel()
	const failureMarkerLength = 11
	for useCount := range 40 {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			var hasConflict atomic.Bool
			v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
				for _, change := range changes {
					key := strings.TrimPrefix(string(change.Key), kv.GetVolumePrefix(""))
					if len(key) == failureMarkerLength && meta.Class(key[:1]) == meta.ClassSequence {
						hasConflict.Store(true)
					}
				}
			}
			fs := startNode(t, v, nil)
			makeFile(t, fs, "first")
			time.Sleep(2 * time.Second)
			for range useCount {
				_, err := fs.GetNeededAttributes(t.Context(), meta.RootInode, func() bool { return false })
				require.NoError(t, err)
				time.Sleep(300 * time.Microsecond)
			}
			makeFile(t, fs, "second")
			require.False(t, hasConflict.Load(), "a conflict after %d uses", useCount)
		})
	}
}

func TestDirectoryInHeavyUseIsLeasedBetweenRegularChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		writer, reader := startNode(t, v, nil), startNode(t, v, nil)
		for index := range 6 {
			makeFile(t, writer, fmt.Sprint(index))
			var walkers sync.WaitGroup
			for range 6 {
				walkers.Go(func() { checkRootPermissions(t, reader, 4*time.Second) })
			}
			walkers.Wait()
			require.True(t, statRoot(t, reader).Lease.IsOffered(), "after change %d", index)
		}
	})
}
