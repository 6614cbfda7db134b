package vfs_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var (
	testUser  = meta.Account{Kind: meta.AccountUser, ID: 1000}
	testGroup = meta.Account{Kind: meta.AccountGroup, ID: 2000}
)

func delayByMillisecond() memstore.Delivery { return memstore.Delivery{RequestDelay: time.Millisecond} }

func describeUserFile(name string) vfs.NewInode {
	request := describeFile(name)
	request.Caller = vfs.Caller{UID: testUser.ID, GID: testGroup.ID}
	return request
}

func createUserFile(t *testing.T, fs *vfs.FileSystem, name string) (*vfs.Handle, uint64) {
	handle, attributes, err := fs.Create(t.Context(), describeUserFile(name), writable)
	require.NoError(t, err)
	return handle, attributes.Inode
}

func setLimits(t *testing.T, v *memvolume.Volume, account meta.Account, limits meta.Limits) {
	require.NoError(t, quota.SetLimits(t.Context(), v.Client, account, func(stored *meta.Limits) { *stored = limits }))
}

func readUsage(t *testing.T, v *memvolume.Volume) quota.Usage {
	usage, err := quota.ReadUsage(t.Context(), v.Client)
	require.NoError(t, err)
	return usage
}

// writeUntilRefused returns the number of bytes that were accepted, all of which must be published.
func writeUntilRefused(t *testing.T, handle *vfs.Handle, length int, options vfs.WriteOptions, expected syscall.Errno) (size uint64) {
	for data := make([]byte, length); ; size += uint64(length) {
		if err := handle.Write(t.Context(), size, data, options); err != nil {
			assert.Equal(t, expected, err)
			assert.NoError(t, handle.Sync(t.Context()))
			return size
		}
	}
}

func TestUsageFollowsTheLifeOfAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs := startNode(t, v, nil)
		time.Sleep(time.Second)
		requireUsage := func(account meta.Account, expected meta.AccountUsage) {
			t.Helper()
			require.Equal(t, expected, readUsage(t, v).Counters[account].AccountUsage, "before the merge")
			time.Sleep(10 * time.Second)
			require.Equal(t, expected, readUsage(t, v).Counters[account].AccountUsage, "after the merge")
			checkVolume(t, v)
		}
		handle, number := createUserFile(t, fs, "file")
		for extentBlock := range uint64(3) {
			require.NoError(t, handle.Write(ctx, extentBlock*meta.ExtentBlockSize, []byte("data"), vfs.WriteOptions{}))
		}
		_, err := fs.Link(ctx, number, meta.RootInode, "link")
		require.NoError(t, err)
		requireUsage(testUser, meta.AccountUsage{Blocks: 3, Inodes: 1})
		_, err = fs.SetAttributes(ctx, number, vfs.AttributeChange{Size: new(uint64(meta.ExtentBlockSize + 1)), UID: new(uint32(7))})
		require.NoError(t, err)
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "file", false))
		requireUsage(testUser, meta.AccountUsage{})
		requireUsage(testGroup, meta.AccountUsage{Blocks: 2, Inodes: 1})
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "link", false))
		requireUsage(testGroup, meta.AccountUsage{Blocks: 2, Inodes: 1, OrphanBlocks: 2, OrphanInodes: 1})
		handle.Close()
		requireOnlyFiles(t, v, fs, 0)
		requireUsage(meta.Account{}, meta.AccountUsage{Inodes: 1})
	})
}

func TestByteLimitRefusesOnlyGrowth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		v, ctx := memvolume.Format(t, 64), t.Context()
		fs, other := startNode(t, v, nil), startNode(t, v, nil)
		setLimits(t, v, testUser, meta.Limits{Bytes: limit})
		full, _ := createUserFile(t, fs, "full")
		require.EqualValues(t, limit, writeUntilRefused(t, full, 512, vfs.WriteOptions{}, syscall.EDQUOT))
		require.NoError(t, full.Write(ctx, 1000, make([]byte, 100_000), vfs.WriteOptions{IsSynchronous: true}))
		next, _ := createUserFile(t, other, "next")
		require.Equal(t, syscall.EDQUOT, next.Allocate(ctx, 0, 1, vfs.AllocateOptions{}))
		publishSmallFile(t, other, "file of root")

		require.NoError(t, other.Remove(ctx, meta.RootInode, "full", false))
		require.Equal(t, syscall.EDQUOT, next.Write(ctx, 0, []byte("x"), vfs.WriteOptions{}), "the unlinked file is open")
		start := time.Now()
		require.Equal(t, syscall.EDQUOT, next.Write(ctx, 0, []byte("x"), vfs.WriteOptions{}))
		require.Less(t, time.Since(start), time.Second, "only one write waits for the same orphans")
		full.Close()
		time.Sleep(5 * time.Second)
		require.EqualValues(t, limit, writeUntilRefused(t, next, 4096, vfs.WriteOptions{}, syscall.EDQUOT))

		next.Close()
		require.NoError(t, other.Remove(ctx, meta.RootInode, "next", false))
		last, _ := createUserFile(t, fs, "last")
		require.EqualValues(t, limit, writeUntilRefused(t, last, 4096, vfs.WriteOptions{}, syscall.EDQUOT), "right after a deletion")
		setLimits(t, v, testUser, meta.Limits{})
		require.NoError(t, last.Write(ctx, limit, []byte("x"), vfs.WriteOptions{}))
	})
}

func TestHolesAreNotMappedForWritingBeyondTheByteLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, page := memvolume.Format(t, 16), t.Context(), make([]byte, disk.BlockSize)
		setLimits(t, v, testUser, meta.Limits{Bytes: disk.BlockSize})
		fs := startNode(t, v, nil)
		handle, number := createUserFile(t, fs, "sparse")
		_, err := fs.SetAttributes(ctx, number, vfs.AttributeChange{Size: new(uint64(meta.ExtentBlockSize))})
		require.NoError(t, err)
		_, err = handle.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		require.NoError(t, handle.WritePages(ctx, 0, page))
		require.NoError(t, handle.Sync(ctx))
		time.Sleep(2 * time.Second)
		_, err = handle.ReadPages(ctx, meta.ChunkSize, page)
		require.Equal(t, syscall.EDQUOT, err)
		_, err = handle.ReadPages(ctx, 0, page)
		require.NoError(t, err)
	})
}

func TestInodeLimitCoversInheritedAndChangedGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs, caller := startNode(t, v, nil), vfs.Caller{UID: 5, GID: 5}
		setLimits(t, v, testGroup, meta.Limits{Inodes: 2})
		request := describeUserFile("project")
		request.Mode = syscall.S_IFDIR | syscall.S_ISGID
		project, err := fs.Make(ctx, request)
		require.NoError(t, err)
		makeFile := func(parent uint64, name string) (uint64, error) {
			attributes, err := fs.Make(ctx, vfs.NewInode{Parent: parent, Name: name, Mode: syscall.S_IFREG, Caller: caller})
			return attributes.Inode, err
		}
		_, err = makeFile(project.Inode, "first")
		require.NoError(t, err)
		_, err = makeFile(project.Inode, "second")
		require.Equal(t, syscall.EDQUOT, err)
		outside, err := makeFile(meta.RootInode, "outside")
		require.NoError(t, err)
		change := vfs.AttributeChange{Caller: caller, GID: &testGroup.ID}
		_, err = fs.SetAttributes(ctx, outside, change)
		require.Equal(t, syscall.EDQUOT, err)
		require.NoError(t, fs.Remove(ctx, project.Inode, "first", false))
		_, err = fs.SetAttributes(ctx, outside, change)
		require.NoError(t, err)
	})
}

func TestOvershootIsAtMostOneCreditOfEachOtherNode(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	t.Parallel()
	const nodeCount, writersPerNode, length, limit, maxCredit = 3, 4, 256 << 10, 96 << 20, 16 << 20
	for _, isAppend := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.FormatWithAreaBlocks(t, 128, 1024)
			setLimits(t, v, testGroup, meta.Limits{Bytes: limit})
			var writers sync.WaitGroup
			var acceptedBytes atomic.Uint64
			var number uint64
			for node := range nodeCount {
				fs := startNode(t, v, delayByMillisecond)
				for writer := range writersPerNode {
					if !isAppend || number == 0 {
						_, number = createUserFile(t, fs, fmt.Sprint(node, writer))
					}
					handle, err := fs.Open(t.Context(), number, writable)
					require.NoError(t, err)
					writers.Go(func() {
						time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
						acceptedBytes.Add(writeUntilRefused(t, handle, length, vfs.WriteOptions{IsAppend: isAppend}, syscall.EDQUOT))
					})
				}
			}
			writers.Wait()
			require.GreaterOrEqual(t, acceptedBytes.Load(), uint64(limit))
			require.LessOrEqual(t, acceptedBytes.Load(), uint64(limit+(nodeCount-1)*maxCredit+nodeCount*writersPerNode*length))
			t.Logf("overshoot: %d KiB", (acceptedBytes.Load()-limit)>>10)
		})
	}
}

func TestOnlyFilesOfRootUseTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 100)
		fs := startNode(t, v, nil)
		time.Sleep(time.Second)
		handle, _ := createUserFile(t, fs, "user")
		require.EqualValues(t, 99*memvolume.AreaBlocks*disk.BlockSize, writeUntilRefused(t, handle, meta.ChunkSize, vfs.WriteOptions{}, syscall.ENOSPC))
		handle, _ = createFile(t, fs, "root")
		require.NoError(t, handle.Write(t.Context(), 0, make([]byte, memvolume.AreaBlocks*disk.BlockSize), vfs.WriteOptions{IsSynchronous: true}))
	})
}

func TestBlocksOfSnapshotsDoNotReduceTheReserve(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"overwrite", "truncate", "truncate long before"} {
		synctest.Test(t, func(t *testing.T) {
			v, ctx := memvolume.Format(t, 100), t.Context()
			fs := startNode(t, v, nil)
			handle, number := createUserFile(t, fs, "held")
			require.NoError(t, handle.Write(ctx, 0, make([]byte, 60*areaBytes), vfs.WriteOptions{IsSynchronous: true}))
			createSnapshot(t, v)
			if time.Sleep(3 * time.Second); change != "overwrite" {
				_, err := fs.SetAttributes(ctx, number, vfs.AttributeChange{Size: new(uint64(0))})
				require.NoError(t, err)
			}
			if change == "truncate long before" {
				time.Sleep(time.Minute)
			}
			require.EqualValues(t, 39*areaBytes, writeUntilRefused(t, handle, meta.ChunkSize, vfs.WriteOptions{}, syscall.ENOSPC), change)
			handle, _ = createFile(t, fs, "root")
			require.NoError(t, handle.Write(ctx, 0, make([]byte, areaBytes), vfs.WriteOptions{IsSynchronous: true}))
		})
	}
}

func TestUnlinkedBlocksOfSnapshotsDoNotReduceTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 100), t.Context()
		fs := startNode(t, v, nil)
		handle, _ := createFile(t, fs, "held")
		require.NoError(t, handle.Write(ctx, 0, make([]byte, 2*areaBytes), synchronousWrite))
		handle.Close()
		createSnapshot(t, v)
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "held", false))
		time.Sleep(time.Minute)

		handle, _ = createUserFile(t, fs, "user")
		require.EqualValues(t, 97*areaBytes, writeUntilRefused(t, handle, meta.ChunkSize, vfs.WriteOptions{}, syscall.ENOSPC))
		handle, _ = createFile(t, fs, "root")
		require.NoError(t, handle.Write(ctx, 0, make([]byte, areaBytes), synchronousWrite))
	})
}

// The kernel locks the directory during a create, so a wait would stall other users.
func TestCreateAtTheInodeLimitWaitsForNoReclamation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs := startNode(t, v, nil)
		setLimits(t, v, testUser, meta.Limits{Inodes: 1})
		unlinked, _ := createUserFile(t, fs, "unlinked")
		require.NoError(t, unlinked.Write(ctx, 0, []byte("data"), vfs.WriteOptions{IsSynchronous: true}))
		require.NoError(t, fs.Remove(ctx, meta.RootInode, "unlinked", false))
		createUserFile(t, fs, "admitted")
		start := time.Now()
		_, err := fs.Make(ctx, describeUserFile("refused"))
		require.Equal(t, syscall.EDQUOT, err)
		require.Less(t, time.Since(start), 100*time.Millisecond)
	})
}

// There are more owners than one merge step takes, and more inodes than one count step.
func TestVolumeWithoutCountersIsCountedWhileItChanges(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	t.Parallel()
	const fileCount, ownerCount, workerCount = 5000, 150, 32
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.FormatWithAreaBlocks(t, 32, 1024), t.Context()
		first, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		numbers := make([]uint64, fileCount)
		for index := range numbers {
			numbers[index] = publishSmallFile(t, first, fmt.Sprint(index))
		}
		require.NoError(t, first.Close(context.Background()))
		var operation kv.Operation
		quota.PlanRecount(&operation)
		operation.DeleteSpan(meta.ClassUsageLog.GetSpan())
		_, err = v.Client.Apply(ctx, &operation)
		require.NoError(t, err)

		delay := func() memstore.Delivery { return memstore.Delivery{RequestDelay: 40 * time.Millisecond} }
		var workers sync.WaitGroup
		var isDone atomic.Bool
		startWorkers := func(node uint64) {
			fs := startNode(t, v, delay)
			for worker := range uint64(workerCount) {
				workers.Go(func() {
					for random := rand.New(rand.NewPCG(node, worker)); !isDone.Load(); time.Sleep(time.Millisecond) {
						// Calls fail for removed files, and during the fence.
						if index := random.IntN(fileCount); random.IntN(4) == 0 {
							_ = fs.Remove(ctx, meta.RootInode, fmt.Sprint(index), false)
						} else {
							_, _ = fs.SetAttributes(ctx, numbers[index], vfs.AttributeChange{UID: new(random.Uint32N(ownerCount))})
						}
					}
				})
			}
		}
		startWorkers(0)
		for readUsage(t, v).Counters[meta.Account{}].Inodes == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		assert.Less(t, readUsage(t, v).Counters[meta.Account{}].Inodes, int64(fileCount/2), "the fence must interrupt the count")
		revokeAllLeases(t, v)
		startWorkers(1)
		for !readUsage(t, v).IsComplete {
			time.Sleep(time.Second)
		}
		time.Sleep(time.Second)
		isDone.Store(true)
		workers.Wait()
		time.Sleep(2 * time.Minute)
		require.Zero(t, v.CountKeys(meta.ClassUsageLog))
		require.EqualValues(t, v.CountKeys(meta.ClassInode), readUsage(t, v).Counters[meta.Account{}].Inodes)
		checkVolume(t, v)
	})
}
