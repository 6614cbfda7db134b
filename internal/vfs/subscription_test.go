package vfs_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var writeOnly = vfs.OpenOptions{IsWritable: true, IsWriteOnly: true}

// sizeKernel keeps the size and mode of one file.
type sizeKernel struct {
	cachelessKernel
	size, mode, refreshCount atomic.Uint64
}

func (k *sizeKernel) getSizeAndMode() [2]uint64 { return [2]uint64{k.size.Load(), k.mode.Load()} }

func (k *sizeKernel) RefreshAttributes(_ context.Context, _ uint32, file *vfs.Attributes) bool {
	time.Sleep(time.Millisecond)
	k.size.Store(file.Size)
	k.mode.Store(uint64(file.Mode))
	k.refreshCount.Add(1)
	return true
}

// subscriptionFixture is an empty file, a node that appends to it, and a node that opens it.
type subscriptionFixture struct {
	t                  *testing.T
	volume             *memvolume.Volume
	writer, reader     *vfs.FileSystem
	kernel             sizeKernel
	isReaderCutOff     atomic.Bool
	readerRequestCount atomic.Int64
	readerReplyDelay   atomic.Int64
	inode              uint64
}

func runWithSubscriptionFixture(t *testing.T, name string, test func(f *subscriptionFixture)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			f := &subscriptionFixture{t: t, volume: memvolume.Format(t, 4)}
			f.writer = startNode(t, f.volume, nil)
			f.reader = startNodeWithKernel(t, f.volume, func() memstore.Delivery {
				f.readerRequestCount.Add(1)
				return memstore.Delivery{RequestDelay: time.Millisecond, ReplyDelay: time.Duration(f.readerReplyDelay.Load()), DropsRequest: f.isReaderCutOff.Load()}
			}, &f.kernel)
			attributes, err := f.writer.Make(t.Context(), describeFile("file"))
			require.NoError(t, err)
			f.inode = attributes.Inode
			test(f)
		})
	})
}

func (f *subscriptionFixture) lookUpFile() {
	_, err := f.reader.Lookup(f.t.Context(), meta.RootInode, "file")
	require.NoError(f.t, err)
}

func (f *subscriptionFixture) openFile(fs *vfs.FileSystem, options vfs.OpenOptions) *vfs.Handle {
	handle, err := fs.Open(f.t.Context(), f.inode, options)
	require.NoError(f.t, err)
	return handle
}

func (f *subscriptionFixture) appendAndFlush(handle *vfs.Handle) {
	require.NoError(f.t, handle.Write(f.t.Context(), 0, []byte("x"), vfs.WriteOptions{IsAppend: true}))
	require.NoError(f.t, handle.Flush(f.t.Context(), 0))
}

func (f *subscriptionFixture) requireAppendReachesKernel() {
	f.appendAndFlush(f.openFile(f.writer, writeOnly))
	kernelSize := f.kernel.size.Load()
	attributes, err := f.writer.GetAttributes(f.t.Context(), f.inode)
	require.NoError(f.t, err)
	require.Equal(f.t, attributes.Size, kernelSize)
}

func (f *subscriptionFixture) requireNoSubscription() {
	require.Zero(f.t, f.volume.CountKeys(meta.ClassSubscription))
}

func TestFlushWaitsForTheKernelOfEachReader(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "no lease", func(f *subscriptionFixture) {
		f.openFile(f.reader, vfs.OpenOptions{})
		f.requireAppendReachesKernel()
	})
	runWithSubscriptionFixture(t, "read lease", func(f *subscriptionFixture) {
		f.lookUpFile()
		f.openFile(f.reader, vfs.OpenOptions{})
		f.requireNoSubscription()
		f.requireAppendReachesKernel()
	})
	runWithSubscriptionFixture(t, "shared lock", func(f *subscriptionFixture) {
		for range 20 {
			f.lookUpFile()
			time.Sleep(30 * time.Millisecond)
		}
		f.openFile(f.reader, vfs.OpenOptions{})
		f.requireNoSubscription()
		f.requireAppendReachesKernel()
	})
	runWithSubscriptionFixture(t, "exclusive lock", func(f *subscriptionFixture) {
		handle, inode := createFile(f.t, f.reader, "created")
		f.inode = inode
		f.appendAndFlush(handle)
		f.requireAppendReachesKernel()
	})
	runWithSubscriptionFixture(t, "children lock", func(f *subscriptionFixture) {
		makeScannedFiles(f.t, f.writer)
		time.Sleep(20 * time.Second)
		attributes := scanFiles(f.t, f.reader, scannedFileCount)
		require.NotZero(f.t, attributes.Lease.GetCoveringDirectory())
		f.inode = attributes.Inode
		f.openFile(f.reader, vfs.OpenOptions{})
		f.requireNoSubscription()
		f.requireAppendReachesKernel()
	})
}

// The kernel raises its size to the end of a write by the offset that it sent, which can predate another node's append.
func TestFlushRaisesTheSizeAfterAnAppendWithAnOldOffset(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "offset 0", func(f *subscriptionFixture) {
		handle := f.openFile(f.reader, writable)
		f.requireAppendReachesKernel()
		f.appendAndFlush(handle)
		require.EqualValues(f.t, 2, f.kernel.size.Load())
	})
}

func TestOnlyAnOpenReaderSubscribes(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "open within a read lease", func(f *subscriptionFixture) {
		f.lookUpFile()
		handle := f.openFile(f.reader, vfs.OpenOptions{})
		time.Sleep(5 * time.Millisecond)
		handle.Close()
		for range 50 {
			f.requireNoSubscription()
			time.Sleep(time.Millisecond)
		}
	})
	runWithSubscriptionFixture(t, "open for three lease durations", func(f *subscriptionFixture) {
		time.Sleep(50 * time.Millisecond) // The background tasks make their first requests.
		f.lookUpFile()
		handle := f.openFile(f.reader, vfs.OpenOptions{})
		requestCount := f.readerRequestCount.Load()
		time.Sleep(3 * readlease.MinDuration)
		handle.Close()
		time.Sleep(100 * time.Millisecond)
		require.Equal(f.t, requestCount, f.readerRequestCount.Load())
	})
	runWithSubscriptionFixture(t, "closed reader beside a write-only handle", func(f *subscriptionFixture) {
		f.appendAndFlush(f.openFile(f.reader, writeOnly))
		f.openFile(f.reader, vfs.OpenOptions{}).Close()
		time.Sleep(2 * time.Second)
		f.requireNoSubscription()
	})
}

func TestOpenDefersItsSubscriptionIfEachLeaseExpiresInTransit(t *testing.T) {
	t.Parallel()
	const replyDelay = 3 * readlease.MaxDuration
	runWithSubscriptionFixture(t, "append after the open", func(f *subscriptionFixture) {
		f.readerReplyDelay.Store(int64(replyDelay))
		f.lookUpFile()
		f.openFile(f.reader, vfs.OpenOptions{})
		f.requireNoSubscription()
		f.requireAppendReachesKernel()
	})
	runWithSubscriptionFixture(t, "append during the open", func(f *subscriptionFixture) {
		f.readerReplyDelay.Store(int64(replyDelay))
		f.lookUpFile()
		opened := make(chan *vfs.Handle, 1)
		go func() { opened <- f.openFile(f.reader, vfs.OpenOptions{}) }()
		synctest.Wait()
		f.readerReplyDelay.Store(0)
		time.Sleep(readlease.MinDuration)
		f.requireAppendReachesKernel()
		require.Empty(f.t, opened)
		<-opened
		f.requireAppendReachesKernel()
	})
}

func TestSubscriptionToAnUnchangedFileNeedsNoRefresh(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "open beyond a read lease", func(f *subscriptionFixture) {
		f.lookUpFile()
		f.openFile(f.reader, vfs.OpenOptions{})
		time.Sleep(3 * time.Second)
		require.Equal(f.t, 1, f.volume.CountKeys(meta.ClassSubscription))
		require.Zero(f.t, f.kernel.refreshCount.Load())
	})
}

func TestFlushWaitsForADeadReaderUntilItsFence(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "cut off", func(f *subscriptionFixture) {
		f.openFile(f.reader, vfs.OpenOptions{})
		f.isReaderCutOff.Store(true)
		start := time.Now()
		f.appendAndFlush(f.openFile(f.writer, writeOnly))
		require.InDelta(f.t, 5, time.Since(start).Seconds(), 0.5)
		f.isReaderCutOff.Store(false)
		time.Sleep(10 * time.Second)
		require.EqualValues(f.t, 1, f.kernel.size.Load(), "the size after the rejoin")
		f.requireAppendReachesKernel()
	})
}

// openAndCutOffReader leaves the reader with a deferred subscription that it cannot commit for duration.
func (f *subscriptionFixture) openAndCutOffReader(duration time.Duration) {
	f.openFile(f.reader, vfs.OpenOptions{})
	f.isReaderCutOff.Store(true)
	time.AfterFunc(duration, func() { f.isReaderCutOff.Store(false) })
	f.requireNoSubscription()
}

func TestChangeWaitsForAReaderWhoseSubscriptionIsLate(t *testing.T) {
	t.Parallel()
	for _, changeDelay := range []time.Duration{0, 200 * time.Millisecond} {
		runWithSubscriptionFixture(t, fmt.Sprint("append after ", changeDelay), func(f *subscriptionFixture) {
			f.lookUpFile()
			f.openAndCutOffReader(300 * time.Millisecond)
			time.Sleep(changeDelay)
			f.requireAppendReachesKernel()
		})
	}
	runWithSubscriptionFixture(t, "second append", func(f *subscriptionFixture) {
		handle := f.openFile(f.writer, writeOnly)
		f.appendAndFlush(handle)
		handle.Close()
		f.lookUpFile()
		f.openAndCutOffReader(300 * time.Millisecond)
		f.requireAppendReachesKernel()
	})
	runWithSubscriptionFixture(t, "open under a closing lease", func(f *subscriptionFixture) {
		handle, attributes, err := f.reader.Create(f.t.Context(), describeFile("created"), writeOnly)
		require.NoError(f.t, err)
		f.inode = attributes.Inode
		f.appendAndFlush(handle)
		handle.Close()
		f.openAndCutOffReader(300 * time.Millisecond)
		f.requireAppendReachesKernel()
	})
}

// No entry follows the versions of a file with hard links, so the store reports the reader's lease only once.
func TestReaderSubscribesBeforeItAcknowledgesANotification(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "two links", func(f *subscriptionFixture) {
		f.lookUpFile()
		f.openFile(f.reader, vfs.OpenOptions{})
		_, err := f.writer.Link(f.t.Context(), f.inode, meta.RootInode, "link")
		require.NoError(f.t, err)
		for range 3 {
			f.requireAppendReachesKernel()
		}
	})
}

// A node releases a read lease with its third horizon after the read.
func TestWaitForAFormerLeaseHolderIsBounded(t *testing.T) {
	t.Parallel()
	const leaseTTL = 5 * time.Second
	for deathDelay, expected := range map[time.Duration]time.Duration{0: leaseTTL, 4 * alloc.HorizonInterval: 0} {
		runWithSubscriptionFixture(t, fmt.Sprint("cut off after ", deathDelay), func(f *subscriptionFixture) {
			f.lookUpFile()
			time.Sleep(deathDelay)
			f.isReaderCutOff.Store(true)
			start := time.Now()
			f.appendAndFlush(f.openFile(f.writer, writeOnly))
			duration := time.Since(start)
			f.isReaderCutOff.Store(false)
			time.Sleep(time.Minute)
			require.InDelta(f.t, expected.Seconds(), duration.Seconds(), 0.1)
		})
	}
}

func TestChangeAtAnyTimeAfterAnOpenReachesTheKernel(t *testing.T) {
	t.Parallel()
	for _, openDelay := range []int{0, 12, 19, 25} {
		for changeDelay := 0; changeDelay < 130; changeDelay += 7 {
			runWithSubscriptionFixture(t, fmt.Sprintf("open after %d ms, change after %d ms", openDelay, changeDelay), func(f *subscriptionFixture) {
				f.lookUpFile()
				time.Sleep(time.Duration(openDelay) * time.Millisecond)
				f.openFile(f.reader, vfs.OpenOptions{})
				time.Sleep(time.Duration(changeDelay) * time.Millisecond)
				_, err := f.writer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{Size: new(uint64(7))})
				require.NoError(f.t, err)
				require.EqualValues(f.t, 7, f.kernel.size.Load())
			})
		}
	}
}
