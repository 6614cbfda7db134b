package vfs_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

var writable = vfs.OpenOptions{IsWritable: true}

type cachelessKernel = cacheless.Kernel

func startNode(t *testing.T, v *memvolume.Volume, planDelivery func() memstore.Delivery) *vfs.FileSystem {
	return startNodeWithKernel(t, v, planDelivery, cachelessKernel{})
}

func startNodeWithKernel(t *testing.T, v *memvolume.Volume, planDelivery func() memstore.Delivery, kernel vfs.Kernel) *vfs.FileSystem {
	fs, err := vfs.Start(t.Context(), vfs.Config{
		Membership: v.NewConfig(planDelivery, nil), Volume: v.Volume, Disk: v.Disk, Kernel: kernel, WallClock: time.Now,
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, fs.Close(context.Background())) })
	return fs
}

func describeFile(name string) vfs.NewInode {
	return vfs.NewInode{Parent: meta.RootInode, Name: name, Mode: syscall.S_IFREG | 0o644}
}

func createFile(t *testing.T, fs *vfs.FileSystem, name string) (*vfs.Handle, uint64) {
	handle, attributes, err := fs.Create(t.Context(), describeFile(name), writable)
	require.NoError(t, err)
	return handle, attributes.Inode
}

func revokeAllLeases(t *testing.T, v *memvolume.Volume) {
	members, err := membership.ListMembers(t.Context(), v.Client)
	require.NoError(t, err)
	for _, member := range members {
		v.Store.RevokeLease(member.Lease)
	}
}

func TestChangesThatWouldWriteAKeyTwiceFailWithAnErrno(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, ctx := startNode(t, memvolume.Format(t, 4), nil), t.Context()
		_, file := createFile(t, fs, "file")
		_, err := fs.Link(ctx, file, meta.RootInode, "file")
		require.Equal(t, syscall.EEXIST, err)

		parent, err := fs.Make(ctx, vfs.NewInode{Parent: meta.RootInode, Name: "parent", Mode: syscall.S_IFDIR})
		require.NoError(t, err)
		_, err = fs.Make(ctx, vfs.NewInode{Parent: parent.Inode, Name: "child", Mode: syscall.S_IFDIR})
		require.NoError(t, err)
		require.Equal(t, syscall.ENOTEMPTY, fs.Rename(ctx, parent.Inode, "child", meta.RootInode, "parent", vfs.RenameReplace))
	})
}

func TestDeferredCreateWithALostOutcomeIsUsableAfterTheRejoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var dropsReplies atomic.Bool
		fs := startNode(t, v, func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: time.Millisecond, DropsReply: dropsReplies.Load()}
		})
		createFile(t, fs, "first") // The node now remembers the root, so the next create needs no read.
		dropsReplies.Store(true)
		_, attributes, err := fs.StartCreate(t.Context(), describeFile("second"), writable, func() {})
		require.NoError(t, err)
		// The node learns of the end of its lease while the commit still waits for a reply to a late retry.
		time.Sleep(30 * time.Second)
		for _, pair := range v.Store.List(kv.GetVolumePrefix("") + meta.ClassAlive.Key()) {
			v.Store.RevokeLease(pair.Lease)
		}
		dropsReplies.Store(false)
		_, err = fs.GetAttributes(t.Context(), attributes.Inode)
		require.ErrorIs(t, err, kv.ErrFenced)
		time.Sleep(10 * time.Second)
		_, err = fs.GetAttributes(t.Context(), attributes.Inode)
		require.NoError(t, err)
	})
}

func TestFenceFailsOnlyTheHandlesThatLostWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs := startNode(t, v, nil)
		saved, _ := createFile(t, fs, "saved")
		unsaved, _ := createFile(t, fs, "unsaved")
		require.NoError(t, saved.Write(ctx, 0, []byte("a"), vfs.WriteOptions{IsSynchronous: true}))
		require.NoError(t, unsaved.Write(ctx, 0, []byte("a"), vfs.WriteOptions{}))
		revokeAllLeases(t, v)
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, unsaved.Sync(ctx), kv.ErrFenced)
		require.ErrorIs(t, unsaved.Write(ctx, 1, []byte("b"), vfs.WriteOptions{}), kv.ErrFenced)
		require.NoError(t, saved.Write(ctx, 1, []byte("b"), vfs.WriteOptions{IsSynchronous: true}))
	})
}

// The simulation's files have few extent blocks. This one needs several publications and trim steps.
func TestFileWithManyExtentBlocksIsPublishedTruncatedAndFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const extentBlockCount, keptExtentBlockCount, length = 700, 3, 100
		v, ctx := memvolume.Format(t, 256), t.Context()
		writer, reader := startNode(t, v, nil), startNode(t, v, nil)
		output, inode := createFile(t, writer, "sparse")
		for index := range uint64(extentBlockCount) {
			require.NoError(t, output.Write(ctx, (index+1)*meta.ExtentBlockSize-length/2, model.GetData(index, length), vfs.WriteOptions{}))
		}
		require.NoError(t, output.Sync(ctx))
		input, err := reader.Open(ctx, inode, vfs.OpenOptions{})
		require.NoError(t, err)
		requireDataInExtentBlocks := func(dataExtentBlockCount uint64) {
			for index := range uint64(extentBlockCount) {
				expected, actual := make([]byte, length), make([]byte, length)
				if index < dataExtentBlockCount {
					expected = model.GetData(index, length)
				}
				byteCount, err := input.Read(ctx, (index+1)*meta.ExtentBlockSize-length/2, actual)
				require.NoError(t, err)
				require.Equal(t, expected, actual[:byteCount], "extent block %d", index)
			}
		}
		requireDataInExtentBlocks(extentBlockCount)
		for _, size := range []uint64{keptExtentBlockCount*meta.ExtentBlockSize + length, 2 * extentBlockCount * meta.ExtentBlockSize} {
			_, err := reader.SetAttributes(ctx, inode, vfs.AttributeChange{Size: &size})
			require.NoError(t, err)
		}
		requireDataInExtentBlocks(keptExtentBlockCount)
		time.Sleep(10 * time.Second)
		usage, err := writer.GetUsage(ctx)
		require.NoError(t, err)
		require.Equal(t, keptExtentBlockCount*(meta.CountBlocks(meta.ChunkSize)+1), usage.UsedBlocks)
	})
}

func TestListingReturnsEachStableNameOnceWhileOthersAreRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nameCount, entriesPerCall = 2500, 100
		v, ctx := memvolume.Format(t, 4), t.Context()
		lister, remover := startNode(t, v, nil), startNode(t, v, nil)
		expected := []string{".", ".."}
		var creators sync.WaitGroup
		for index := range nameCount {
			name := fmt.Sprintf("%05d", index)
			expected = append(expected, name)
			creators.Go(func() {
				_, err := remover.Make(ctx, describeFile(name))
				assert.NoError(t, err)
			})
		}
		creators.Wait()
		listing := lister.OpenListing(meta.RootInode)
		defer listing.Close()
		var actual []string
		for offset := -1; offset < len(actual); {
			if offset = len(actual); offset > 0 {
				require.NoError(t, remover.Remove(ctx, meta.RootInode, actual[offset-1], false))
			}
			require.NoError(t, listing.Read(ctx, uint64(offset), func(entry vfs.DirectoryEntry) bool {
				hasRoom := len(actual) < offset+entriesPerCall
				if hasRoom {
					actual = append(actual, entry.Name)
				}
				return hasRoom
			}))
		}
		require.Equal(t, expected, actual)
	})
}

// stalledKernel does not finish an invalidation of pages until resume is closed.
type stalledKernel struct {
	cachelessKernel
	resume chan struct{}
}

func (k stalledKernel) InvalidatePages(_, _, _ uint64) { <-k.resume }

func TestWritebackAfterAFenceIsAcceptedOnlyForRefilledPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), stalledKernel{resume: make(chan struct{})}
		defer close(kernel.resume)
		fs, page := startNodeWithKernel(t, v, nil, kernel), make([]byte, 4096)
		old, inode := createFile(t, fs, "mapped")
		require.NoError(t, old.Write(ctx, 4096, page, vfs.WriteOptions{IsSynchronous: true}))
		_, err := old.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		revokeAllLeases(t, v)
		time.Sleep(10 * time.Second)

		fresh, err := fs.Open(ctx, inode, writable)
		require.NoError(t, err)
		_, err = fresh.ReadPages(ctx, 4096, page)
		require.NoError(t, err)
		require.NoError(t, fresh.WritePages(ctx, 4096, page))
		require.ErrorContains(t, fresh.WritePages(ctx, 0, page), "lock that has been lost")
	})
}

// Another node can unlink the new file as soon as the create commits.
func TestSlowCreateIsPinnedBeforeItCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, resume := memvolume.Format(t, 4), t.Context(), make(chan struct{})
		fs, err := vfs.Start(ctx, vfs.Config{
			Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{},
			WallClock: func() time.Time { // A create reads the clock before its commit.
				<-resume
				return time.Now()
			},
		})
		require.NoError(t, err)
		before, err := v.Client.Read(ctx, kv.Get(meta.ClassVolume.Key()))
		require.NoError(t, err)
		go func() {
			defer close(resume)
			for range 500 {
				time.Sleep(10 * time.Millisecond)
				if safeRevision, _, err := alloc.ReadSafeRevision(ctx, v.Client); assert.NoError(t, err) && v.CountKeys(meta.ClassPin) == 0 {
					assert.LessOrEqual(t, safeRevision, before.Revision, "the hold has ended without a pin")
				}
			}
			assert.Equal(t, 1, v.CountKeys(meta.ClassPin))
		}()
		createFile(t, fs, "file")
		require.NoError(t, fs.Close(ctx))
	})
}

// RefreshAttributes implements vfs.Kernel.
