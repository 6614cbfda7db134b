package vfs_test

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
	"github.com/leasefs/leasefs/test/simulation/model"
)

// followingKernel has one directory, and records its updates and the last refreshed size.
type followingKernel struct {
	cachelessKernel
	directory, size atomic.Uint64
	followCount     atomic.Int64
}

func (k *followingKernel) ListDirectories() []uint64 { return []uint64{k.directory.Load()} }

func (k *followingKernel) FollowRename(_ context.Context, directory uint64) error {
	if directory == k.directory.Load() {
		k.followCount.Add(1)
	}
	return nil
}

func (k *followingKernel) RefreshAttributes(_ context.Context, _ uint32, file *vfs.Attributes) bool {
	k.size.Store(file.Size)
	return true
}

// skipFixture has two nodes with the default grace. The follower has an unrelated output with a buffered write.
type skipFixture struct {
	t                *testing.T
	volume           *memvolume.Volume
	writer, follower *vfs.FileSystem
	kernel           followingKernel
	isPartitioned    atomic.Bool
	output           *vfs.Handle
}

func runWithSkipFixture(t *testing.T, test func(*testing.T, *skipFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &skipFixture{t: t, volume: memvolume.Format(t, 16)}
		f.writer = startAdjustedNode(t, f.volume, func(config *vfs.Config) { config.Membership.Grace = membership.DefaultGrace })
		f.follower = startAdjustedNode(t, f.volume, func(config *vfs.Config) {
			config.Membership = f.volume.NewConfig(func() memstore.Delivery { return memstore.Delivery{DropsRequest: f.isPartitioned.Load()} }, nil)
			config.Membership.Grace, config.Kernel = membership.DefaultGrace, &f.kernel
		})
		f.output, _ = createFile(t, f.follower, "output")
		require.NoError(t, f.output.Write(t.Context(), 0, []byte("buffered"), vfs.WriteOptions{}))
		test(t, f)
	})
}

// runPartitioned returns once the follower has reconnected and has had time for its resync.
func (f *skipFixture) runPartitioned(action func()) {
	time.Sleep(100 * time.Millisecond)
	f.isPartitioned.Store(true)
	f.volume.Store.StallWatches() // The follower would start to serve its recalls.
	time.Sleep(membership.ValidityWindow)
	start := time.Now()
	action()
	assert.Less(f.t, time.Since(start), 10*time.Second)
	f.isPartitioned.Store(false)
	time.Sleep(15 * time.Second)
}

func (f *skipFixture) flushOutput() error { return f.output.Flush(f.t.Context(), 0) }

func (f *skipFixture) publishFile(name string, content []byte) uint64 {
	handle, inode := createFile(f.t, f.writer, name)
	require.NoError(f.t, handle.Write(f.t.Context(), 0, content, vfs.WriteOptions{}))
	require.NoError(f.t, handle.Flush(f.t.Context(), 0))
	handle.Close()
	return inode
}

func (f *skipFixture) truncateFile(inode, size uint64) {
	_, err := f.writer.SetAttributes(f.t.Context(), inode, vfs.AttributeChange{Size: &size})
	require.NoError(f.t, err)
}

// openWithSharedLock returns a handle of a large file, whose first read has locked it.
func (f *skipFixture) openWithSharedLock(content []byte) (*vfs.Handle, uint64) {
	inode := f.publishFile("input", content)
	input := openFile(f.t, f.follower, inode, vfs.OpenOptions{})
	requireContent(f.t, input, 0, content[:4096])
	require.Len(f.t, f.volume.Store.List(kv.GetVolumePrefix("")+meta.ClassLock.Key(inode)), 1)
	return input, inode
}

func TestSilentSubscriberIsSkipped(t *testing.T) {
	runWithSkipFixture(t, func(t *testing.T, f *skipFixture) {
		inode := f.publishFile("input", []byte("content"))
		input := openFile(t, f.follower, inode, vfs.OpenOptions{})
		time.Sleep(time.Second)
		f.runPartitioned(func() { f.truncateFile(inode, 3) })
		require.EqualValues(t, 3, f.kernel.size.Load())
		requireContent(t, input, 0, []byte("con"))
		require.NoError(t, f.flushOutput())
	})
}

func TestReadThatOutlastsASkipHasTheNewContent(t *testing.T) {
	runWithSkipFixture(t, func(t *testing.T, f *skipFixture) {
		input, inode := f.openWithSharedLock(model.GetData(1, 1<<20))
		isRead := make(chan struct{})
		f.runPartitioned(func() {
			replacement := openFile(t, f.writer, inode, writable)
			require.NoError(t, replacement.Write(t.Context(), 0, []byte("new"), vfs.WriteOptions{}))
			require.NoError(t, replacement.Flush(t.Context(), 0))
			go func() {
				defer close(isRead)
				content := make([]byte, 3)
				_, err := input.Read(t.Context(), 0, content)
				assert.NoError(t, err)
				assert.Equal(t, "new", string(content))
			}()
			synctest.Wait()
		})
		<-isRead
		require.NoError(t, f.flushOutput())
	})
}

func TestLookupThatOutlastsASkipUsesNoChildrenLock(t *testing.T) {
	runWithSkipFixture(t, func(t *testing.T, f *skipFixture) {
		ctx, names := t.Context(), strings.Split("abcdefgh", "")
		for _, name := range names {
			f.publishFile(name, []byte(name))
		}
		time.Sleep(2 * time.Second)
		_, err := f.follower.GetAttributes(ctx, meta.RootInode)
		require.NoError(t, err)
		for _, name := range append(names, names...) {
			_, err := f.follower.Lookup(ctx, meta.RootInode, name)
			require.NoError(t, err)
			time.Sleep(time.Millisecond)
		}
		require.Len(t, f.volume.Store.List(kv.GetVolumePrefix("")+meta.ClassLock.Key(meta.GetChildrenLock(meta.RootInode))), 1)
		file, err := f.follower.Lookup(ctx, meta.RootInode, "a")
		require.NoError(t, err)
		openFile(t, f.follower, file.Inode, vfs.OpenOptions{}) // It keeps the record in memory.
		outcome := make(chan error, 1)
		f.runPartitioned(func() {
			require.NoError(t, f.writer.Remove(ctx, meta.RootInode, "a", false))
			go func() {
				_, err := f.follower.Lookup(ctx, meta.RootInode, "a")
				outcome <- err
			}()
			synctest.Wait()
		})
		require.ErrorIs(t, <-outcome, syscall.ENOENT)
		require.NoError(t, f.flushOutput())
	})
}

func TestBroadcastsToASkippedNodeLeaveNoKeys(t *testing.T) {
	runWithSkipFixture(t, func(t *testing.T, f *skipFixture) {
		ctx := t.Context()
		makeAndChangeDirectory := func(name string) (inode uint64, change func()) {
			directory, err := f.writer.Make(ctx, vfs.NewInode{Parent: meta.RootInode, Name: name, Mode: syscall.S_IFDIR | 0o755})
			require.NoError(t, err)
			_, err = f.follower.Lookup(ctx, meta.RootInode, name)
			require.NoError(t, err)
			return directory.Inode, func() {
				require.NoError(t, f.writer.Rename(ctx, meta.RootInode, name, meta.RootInode, name+".done", vfs.RenameReplace))
				require.NoError(t, f.writer.WaitForRenameBroadcast(directory.Inode))
			}
		}
		_, renameFirst := makeAndChangeDirectory("first")
		second, renameSecond := makeAndChangeDirectory("second")
		f.kernel.directory.Store(second)
		time.Sleep(15 * time.Second) // The follower's locks expire.
		f.runPartitioned(func() {
			renameFirst()
			start := time.Now()
			renameSecond()
			require.Less(t, time.Since(start), 100*time.Millisecond)
			require.Empty(t, f.volume.Store.List(kv.GetVolumePrefix("")+meta.ClassRecall.Key(f.follower.GetIncarnation(), second)))
		})
		require.Positive(t, f.kernel.followCount.Load())
		require.NoError(t, f.flushOutput())
	})
}

func TestSkippedNodeWithMappedPagesEndsItsSession(t *testing.T) {
	runWithSkipFixture(t, func(t *testing.T, f *skipFixture) {
		input, inode := f.openWithSharedLock(model.GetData(1, 1<<20))
		_, err := input.ReadPages(t.Context(), 0, make([]byte, 4096))
		require.NoError(t, err)
		f.runPartitioned(func() { f.truncateFile(inode, 3) })
		require.ErrorIs(t, f.flushOutput(), kv.ErrFenced)
	})
}

func TestSkippedNodeWithAWritableHandleEndsItsSession(t *testing.T) {
	runWithSkipFixture(t, func(t *testing.T, f *skipFixture) {
		inode := f.publishFile("log", []byte("content"))
		openFile(t, f.follower, inode, vfs.OpenOptions{IsWritable: true})
		time.Sleep(5 * time.Second)
		f.runPartitioned(func() { f.truncateFile(inode, 3) })
		require.ErrorIs(t, f.flushOutput(), kv.ErrFenced)
	})
}

func TestRenameOfAnUnchangedFileKeepsTheSessionOfASkippedWriter(t *testing.T) {
	runWithSkipFixture(t, func(t *testing.T, f *skipFixture) {
		written, inode := createFile(t, f.follower, "table")
		require.NoError(t, written.Write(t.Context(), 0, []byte("content"), vfs.WriteOptions{}))
		require.NoError(t, written.Flush(t.Context(), 0))
		written.Close()
		openFile(t, f.follower, inode, vfs.OpenOptions{IsWritable: true})
		time.Sleep(15 * time.Second)
		f.runPartitioned(func() {
			require.NoError(t, f.writer.Rename(t.Context(), meta.RootInode, "table", meta.RootInode, "renamed", vfs.RenameReplace))
			require.Len(t, f.volume.Store.List(kv.GetVolumePrefix("")+meta.ClassRecall.Key(f.follower.GetIncarnation(), inode)), 1)
		})
		require.NoError(t, f.flushOutput())
	})
}

func TestNodeInAHandoverIsNotSkipped(t *testing.T) {
	for name, isCancelled := range map[string]bool{"running": false, "cancelled": true} {
		t.Run(name, func(t *testing.T) {
			runWithSkipFixture(t, func(t *testing.T, f *skipFixture) {
				inode := f.publishFile("input", []byte("content"))
				openFile(t, f.follower, inode, vfs.OpenOptions{})
				time.Sleep(time.Second)
				if require.NoError(t, f.follower.StopCaching()); isCancelled {
					f.follower.CancelSuspension()
				}
				incarnation := f.follower.GetIncarnation()
				f.runPartitioned(func() { f.truncateFile(inode, 3) })
				require.Equal(t, isCancelled, f.follower.GetIncarnation() == incarnation)
			})
		})
	}
}
