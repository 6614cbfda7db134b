package vfs_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

func (*sizeKernel) MayHaveOldOwner(context.Context, uint64) (bool, error) { return true, nil }

func (f *subscriptionFixture) lookUpNewDirectory(lookupCount int, lookupInterval time.Duration) {
	request := describeFile("directory")
	request.Mode = syscall.S_IFDIR | 0o755
	directory, err := f.writer.Make(f.t.Context(), request)
	require.NoError(f.t, err)
	for range lookupCount {
		time.Sleep(lookupInterval)
		_, err = f.reader.Lookup(f.t.Context(), meta.RootInode, request.Name)
		require.NoError(f.t, err)
	}
	f.inode = directory.Inode
}

// lookUpFileEarlier gives the reader's kernel the file, and lets the read lease of that lookup be released.
func (f *subscriptionFixture) lookUpFileEarlier() {
	f.lookUpFile()
	time.Sleep(5 * time.Second)
}

func TestChownWaitsForTheKernelOfEachOpener(t *testing.T) {
	t.Parallel()
	for name, open := range map[string]func(f *subscriptionFixture){
		"no open":    func(f *subscriptionFixture) { f.lookUpFile() },
		"no lease":   func(f *subscriptionFixture) { f.lookUpFileEarlier(); f.openFile(f.reader, writeOnly) },
		"read lease": func(f *subscriptionFixture) { f.lookUpFile(); f.openFile(f.reader, writeOnly) },
		"hard link": func(f *subscriptionFixture) {
			_, err := f.writer.Link(f.t.Context(), f.inode, meta.RootInode, "link")
			require.NoError(f.t, err)
			f.lookUpFileEarlier()
			f.openFile(f.reader, writeOnly)
		},
		"creator": func(f *subscriptionFixture) {
			handle, attributes, err := f.reader.Create(f.t.Context(), describeFile("created"), writeOnly)
			require.NoError(f.t, err)
			f.inode = attributes.Inode
			f.appendAndFlush(handle)
		},
		"directory":        func(f *subscriptionFixture) { f.lookUpNewDirectory(1, 0) },
		"locked directory": func(f *subscriptionFixture) { f.lookUpNewDirectory(100, 30*time.Millisecond) },
		"covered directory": func(f *subscriptionFixture) {
			makeScannedFiles(f.t, f.writer)
			time.Sleep(20 * time.Second)
			scanFiles(f.t, f.reader, scannedFileCount)
			f.lookUpNewDirectory(6, 400*time.Millisecond)
		},
	} {
		// A stalled opener can write no pin.
		for _, state := range []string{"new", "stalled", "pinned"} {
			runWithSubscriptionFixture(t, name+", "+state, func(f *subscriptionFixture) {
				time.Sleep(5 * time.Second) // A new store reports all members.
				open(f)
				require.Zero(f.t, f.volume.CountKeys(meta.ClassPin))
				if f.isReaderCutOff.Store(state == "stalled"); state == "pinned" {
					time.Sleep(5 * time.Second)
				}
				defer time.AfterFunc(1500*time.Millisecond, func() { f.isReaderCutOff.Store(false) }).Stop()
				for _, mode := range []uint32{0o700, 0o750} {
					_, err := f.writer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{UID: &mode, Mode: &mode})
					require.NoError(f.t, err)
					require.EqualValues(f.t, mode, f.kernel.mode.Load()&0o777)
				}
			})
		}
	}
}

// The rounds of shared appends are at later revisions than the record that the chown replaces.
func TestChownAfterSharedAppendsReachesAWriteOnlyOpener(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "with a reader", func(f *subscriptionFixture) {
		f.lookUpFileEarlier()
		f.openFile(startNode(f.t, f.volume, nil), vfs.OpenOptions{})
		handles := []*vfs.Handle{f.openFile(f.reader, writeOnly), f.openFile(f.writer, writeOnly)}
		time.Sleep(5 * time.Second)
		for range 4 {
			for _, handle := range handles {
				require.NoError(f.t, handle.Write(f.t.Context(), 0, []byte("x"), vfs.WriteOptions{IsAppend: true, IsSynchronous: true}))
			}
		}
		require.NotZero(f.t, f.volume.CountKeys(meta.ClassAppendGate))
		mode := uint32(0o700)
		_, err := f.writer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{UID: &mode, Mode: &mode})
		require.NoError(f.t, err)
		require.EqualValues(f.t, mode, f.kernel.mode.Load()&0o777)
	})
}

func TestCoordinatorCompletesTheBroadcastOfAFailedNode(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "chown", func(f *subscriptionFixture) {
		var isCommitted atomic.Bool
		sender := startNode(f.t, f.volume, func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: time.Millisecond, DropsRequest: isCommitted.Load()}
		})
		time.Sleep(5 * time.Second)
		previousKeyCount := f.volume.CountKeys(meta.ClassRecall)
		mode := uint32(0o700)
		go func() {
			_, _ = sender.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{UID: &mode, Mode: &mode})
		}()
		for f.volume.CountKeys(meta.ClassRecall) == previousKeyCount {
			time.Sleep(100 * time.Microsecond)
		}
		isCommitted.Store(true)
		time.Sleep(time.Second)
		require.NotEqualValues(f.t, mode, f.kernel.mode.Load()&0o777, "the sender must fail before its broadcast")
		time.Sleep(20 * time.Second)
		require.EqualValues(f.t, mode, f.kernel.mode.Load()&0o777)
		require.Zero(f.t, f.volume.CountKeys(meta.ClassRecall))
		isCommitted.Store(false)
		time.Sleep(5 * time.Second)
	})
}
