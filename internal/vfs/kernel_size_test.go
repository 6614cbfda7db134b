package vfs_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// pageCacheKernel has the size of one file, and counts the invalidations of its pages.
type pageCacheKernel struct {
	cachelessKernel
	size, invalidationCount atomic.Uint64
	writeProgress           atomic.Int32
}

func (k *pageCacheKernel) OpenKernelSize(context.Context, uint32, uint64) kernelcopy.KernelSize {
	return k
}
func (k *pageCacheKernel) InvalidatePages(_, _, _ uint64)          { k.invalidationCount.Add(1) }
func (k *pageCacheKernel) Read() uint64                            { return k.size.Load() }
func (k *pageCacheKernel) TryLower(_ context.Context, size uint64) { k.size.Store(size) }
func (k *pageCacheKernel) DiscardReplies()                         {}
func (k *pageCacheKernel) Close()                                  {}

func (k *pageCacheKernel) WatchWrite(uint32) kernelcall.Inspector {
	return func() kernelcall.Progress { return kernelcall.Progress(k.writeProgress.Load()) }
}

func (k *pageCacheKernel) Raise(size uint64, onEnd func()) {
	k.size.Store(size)
	onEnd()
}

func TestFillIsAnsweredOnlyUnderTheSizeOfItsFile(t *testing.T) {
	for _, kernelSize := range []uint64{10, 3 * 4096} {
		synctest.Test(t, func(t *testing.T) {
			kernel := new(pageCacheKernel)
			handle, _ := createFile(t, startNodeWithKernel(t, memvolume.Format(t, 4), nil, kernel), "file")
			require.NoError(t, handle.Write(t.Context(), 0, make([]byte, 100), vfs.WriteOptions{}))
			kernel.size.Store(kernelSize)
			_, err := handle.ReadPages(t.Context(), 0, make([]byte, 4096))
			require.NoError(t, err)
			require.EqualValues(t, 100, kernel.Read())
		})
	}
}

// The node's own stat has lowered the size, and its truncation of the page cache waits for the fill.
func TestFillUnderARunningTruncationLosesNoLaterData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), new(pageCacheKernel)
		local, remote := startNodeWithKernel(t, v, nil, kernel), startNode(t, v, nil)
		writer, inode := createFile(t, remote, "file")
		content, page := bytes.Repeat([]byte("x"), 200), make([]byte, 4096)
		require.NoError(t, writer.Write(ctx, 0, content[:100], vfs.WriteOptions{IsSynchronous: true}))
		mapped := openFile(t, local, inode, writable)
		file, err := local.GetAttributesForRefresh(ctx, inode)
		require.NoError(t, err)
		returned := make(chan struct{})
		require.NoError(t, local.GetKernelCopies().PrepareRefreshReply(ctx, &file, func() (uint64, bool) { return 300, true }, kernelcopy.OwnStat{Returned: returned, IsWaitingForPage: func() bool { return true }}))
		kernel.size.Store(file.Size)

		require.NoError(t, writer.Write(ctx, 100, content[100:], vfs.WriteOptions{}))
		_, err = mapped.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		require.EqualValues(t, 100, kernel.Read())
		clear(page[100:])
		page[0], content[0] = 's', 's'
		require.NoError(t, mapped.WritePages(ctx, 0, page))
		close(returned)

		_, err = local.GetKernelCopies().SetKernelSize(ctx, &file, true)
		require.NoError(t, err)
		require.EqualValues(t, 200, kernel.Read())
		require.Positive(t, kernel.invalidationCount.Load())
		length, err := mapped.Read(ctx, 0, page)
		require.NoError(t, err)
		require.Equal(t, content, page[:length])
	})
}

// pageWaitingKernel is in a truncation until unlocked is closed, so it ignores every stat and ends no probe.
type pageWaitingKernel struct {
	pageCacheKernel
	unlocked chan struct{}
}

func (k *pageWaitingKernel) OpenKernelSize(context.Context, uint32, uint64) kernelcopy.KernelSize {
	return k
}
func (k *pageWaitingKernel) TryLower(context.Context, uint64) {}

func (k *pageWaitingKernel) ProbeInodeLock(ctx context.Context, _ uint32, _ uint64) {
	select {
	case <-k.unlocked:
	case <-ctx.Done():
	}
}

// setCallProgress gives the latest reply for inode a call whose progress the result sets. It finishes when unlocked is closed.
func setCallProgress(fs *vfs.FileSystem, inode uint64, unlocked <-chan struct{}, initial kernelcall.Progress) (setProgress func(kernelcall.Progress)) {
	var progress atomic.Int32
	fs.GetKernelCopies().WatchCall(inode, func() kernelcall.Inspector {
		return func() kernelcall.Progress {
			select {
			case <-unlocked:
				return kernelcall.Finished
			default:
				return kernelcall.Progress(progress.Load())
			}
		}
	})
	setProgress = func(next kernelcall.Progress) { progress.Store(int32(next)) }
	setProgress(initial)
	return setProgress
}

func TestFillEndsWhileATruncationWaitsForItsPage(t *testing.T) {
	t.Parallel()
	const remoteSize, oldSize, fillTimeout = 100, 2000, 5 * time.Second
	for name, c := range map[string]struct {
		replySize, kernelSize uint64
		isSplice              bool
		expectedError         error
	}{
		"splice before an extension sets the size": {3000, oldSize, true, syscall.EINTR},
		"fault before an extension sets the size":  {3000, oldSize, false, nil},
		"splice after an extension sets the size":  {3000, 3000, true, syscall.EINTR},
		// This truncation waits for no page yet, so the fill must wait for it.
		"fault before a shrink sets the size": {1000, oldSize, false, context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				v, ctx, kernel := memvolume.Format(t, 4), t.Context(), &pageWaitingKernel{unlocked: make(chan struct{})}
				local, remote := startNodeWithKernel(t, v, nil, kernel), startNode(t, v, nil)
				endTruncation := sync.OnceFunc(func() { close(kernel.unlocked) })
				defer endTruncation()
				writer, inode := createFile(t, remote, "file")
				content, page := bytes.Repeat([]byte("x"), oldSize), make([]byte, 4096)
				require.NoError(t, writer.Write(ctx, 0, content, synchronousWrite))
				reader := openFile(t, local, inode, vfs.OpenOptions{})
				_, err := local.SetAttributes(ctx, inode, vfs.AttributeChange{Size: &c.replySize})
				require.NoError(t, err)
				kernel.size.Store(c.kernelSize)
				setCallProgress(local, inode, kernel.unlocked, kernelcall.WaitingForPage)
				remoteErrors := make(chan error, 1)
				go func() { // The call waits for the local node's refresh, which waits for the local truncation.
					_, err := remote.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(remoteSize))})
					remoteErrors <- err
				}()
				time.Sleep(time.Second)

				limited, cancel := context.WithTimeout(ctx, fillTimeout)
				defer cancel()
				length, err := reader.ReadPages(kernelcopy.WithSpliceCheck(limited, func() bool { return c.isSplice }), 0, page)
				require.ErrorIs(t, err, c.expectedError)
				if c.expectedError == nil {
					require.Equal(t, content[:remoteSize], page[:length])
				}

				kernel.size.Store(remoteSize)
				endTruncation()
				require.NoError(t, <-remoteErrors)
				length, err = reader.ReadPages(ctx, 0, page)
				require.NoError(t, err)
				require.Equal(t, content[:remoteSize], page[:length])
			})
		})
	}
}

// The offset of the append predates a truncation, so the kernel will raise its size beyond the padding of the page.
func TestFillWaitsForAnAppendUnlessThatDropsItsPage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size, oldSize = 100, 2000
		ctx, kernel := t.Context(), &pageWaitingKernel{unlocked: make(chan struct{})}
		defer close(kernel.unlocked)
		defer kernel.writeProgress.Store(int32(kernelcall.Finished))
		handle, _ := createFile(t, startNodeWithKernel(t, memvolume.Format(t, 4), nil, kernel), "file")
		require.NoError(t, handle.Write(ctx, oldSize, make([]byte, size), vfs.WriteOptions{IsAppend: true}))
		kernel.writeProgress.Store(int32(kernelcall.Runnable))
		limited, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		page := make([]byte, 4096)
		_, err := handle.ReadPages(limited, 0, page)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		kernel.writeProgress.Store(int32(kernelcall.WaitingForPage))
		_, err = handle.ReadPages(kernelcopy.WithSpliceCheck(ctx, func() bool { return true }), 0, page)
		require.ErrorIs(t, err, kernelcopy.ErrRefusedSplice)
		_, err = handle.ReadPages(ctx, 4096, page)
		require.ErrorIs(t, err, syscall.ENXIO)
		length, err := handle.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		require.Equal(t, size, length)
	})
}
