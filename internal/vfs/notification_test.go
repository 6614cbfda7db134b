package vfs_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

// openKnownReader returns a handle of the reader, whose subscription the writer has found in a round.
func (f *subscriptionFixture) openKnownReader() *vfs.Handle {
	handle := f.openFile(f.reader, vfs.OpenOptions{})
	f.requireAppendReachesKernel()
	return handle
}

func (f *subscriptionFixture) listNotificationRevisions() (revisions []int64) {
	prefix := kv.GetVolumePrefix("")
	for _, pair := range f.volume.Store.List(prefix + meta.ClassRecall.Key()) {
		if key := string(pair.Key[len(prefix):]); meta.GetKeyNumber(key, 1) == f.inode && lock.IsNotification(key) {
			revisions = append(revisions, pair.ModRevision)
		}
	}
	return revisions
}

func TestPublicationCarriesTheNotificationsOfKnownSubscribers(t *testing.T) {
	for _, laterAppendCount := range []int{0, 1} {
		runWithSubscriptionFixture(t, fmt.Sprint(laterAppendCount, " appends during the round"), func(f *subscriptionFixture) {
			f.openKnownReader()
			f.isReaderCutOff.Store(true)
			defer f.isReaderCutOff.Store(false)
			kernelSizes := make(chan uint64, 1+laterAppendCount)
			startAppend := func() {
				go func() {
					f.appendAndFlush(f.openFile(f.writer, writeOnly))
					kernelSizes <- f.kernel.size.Load()
				}()
				time.Sleep(100 * time.Millisecond)
			}
			startAppend()
			publication := f.volume.Store.List(kv.GetVolumePrefix("") + meta.ClassInode.Key(f.inode))[0]
			for range laterAppendCount {
				startAppend()
			}
			revisions, returnedCount := f.listNotificationRevisions(), len(kernelSizes)
			f.isReaderCutOff.Store(false)
			for range 1 + laterAppendCount {
				require.EqualValues(f.t, 2+laterAppendCount, <-kernelSizes)
			}
			require.Zero(f.t, returnedCount, "flushes that returned while the reader was cut off")
			require.Equal(f.t, []int64{publication.ModRevision}, revisions)
		})
	}
}

func TestKnownSubscribersCanBeOutOfDate(t *testing.T) {
	runWithSubscriptionFixture(t, "new subscriber", func(f *subscriptionFixture) {
		f.openKnownReader()
		var kernel sizeKernel
		f.openFile(startNodeWithKernel(f.t, f.volume, nil, &kernel), vfs.OpenOptions{})
		f.requireAppendReachesKernel()
		require.EqualValues(f.t, 2, kernel.size.Load())
	})
	runWithSubscriptionFixture(t, "closed and cut off", func(f *subscriptionFixture) {
		f.openKnownReader().Close()
		time.Sleep(3 * time.Second)
		f.isReaderCutOff.Store(true)
		defer f.isReaderCutOff.Store(false)
		start := time.Now()
		f.appendAndFlush(f.openFile(f.writer, writeOnly))
		require.Less(f.t, time.Since(start), 100*time.Millisecond)
	})
	runWithSubscriptionFixture(t, "fenced and rejoined", func(f *subscriptionFixture) {
		f.openKnownReader()
		for _, isCutOff := range []bool{true, false} {
			f.isReaderCutOff.Store(isCutOff)
			time.Sleep(15 * time.Second)
		}
		f.requireAppendReachesKernel()
		require.Empty(f.t, f.listNotificationRevisions())
	})
}

// The last call changes nothing, but returns only once the kernel has what the other node has committed.
func TestCallDoesNotRelyOnTheNotificationOfAnotherNode(t *testing.T) {
	t.Parallel()
	setSize := func(size uint64) vfs.AttributeChange { return vfs.AttributeChange{Size: &size} }
	setMode := func(mode uint32) vfs.AttributeChange { return vfs.AttributeChange{Mode: &mode} }
	for name, c := range map[string]struct {
		expected, other vfs.AttributeChange
		overwrites      bool
	}{
		"overwrite":        {setSize(7), setSize(0), true},
		"truncation":       {setSize(7), setSize(9), false},
		"truncation to 0":  {setSize(0), setSize(9), false},
		"change of a mode": {setMode(0o600), setMode(0o666), false},
	} {
		runWithSubscriptionFixture(t, name, func(f *subscriptionFixture) {
			setAttributes := func(fs *vfs.FileSystem, change vfs.AttributeChange) vfs.Attributes {
				attributes, err := fs.SetAttributes(f.t.Context(), f.inode, change)
				require.NoError(f.t, err)
				return attributes
			}
			f.openFile(f.reader, vfs.OpenOptions{})
			handle, expected := f.openFile(f.writer, writeOnly), setAttributes(f.writer, c.expected)
			setAttributes(startNode(f.t, f.volume, nil), c.other)
			time.Sleep(2 * time.Second) // The next maintenance pass of the reader repeats the refresh.
			dying, connection := f.startDroppingNode(cachelessKernel{})
			connection.diesAtKey.Store(new(meta.ClassSubscription.Key(f.inode)))
			go func() { _, _ = dying.SetAttributes(f.t.Context(), f.inode, c.expected) }()
			time.Sleep(20 * time.Second)
			require.NotEqual(f.t, [2]uint64{expected.Size, uint64(expected.Mode)}, f.kernel.getSizeAndMode())

			if c.overwrites {
				require.NoError(f.t, handle.Write(f.t.Context(), 0, []byte("x"), vfs.WriteOptions{IsSynchronous: true}))
			} else {
				setAttributes(f.writer, c.expected)
			}
			require.Equal(f.t, [2]uint64{expected.Size, uint64(expected.Mode)}, f.kernel.getSizeAndMode())
		})
	}
}

func TestOverwritesOfSeveralNodesNotifyOnceEach(t *testing.T) {
	t.Parallel()
	runWithSubscriptionFixture(t, "two writers", func(f *subscriptionFixture) {
		f.openFile(f.reader, vfs.OpenOptions{})
		handles := []*vfs.Handle{f.openFile(f.writer, writeOnly), f.openFile(startNode(f.t, f.volume, nil), writeOnly)}
		for index := range 10 {
			require.NoError(f.t, handles[index%2].Write(f.t.Context(), 0, []byte("x"), vfs.WriteOptions{IsSynchronous: true}))
		}
		require.EqualValues(f.t, len(handles), f.kernel.refreshCount.Load())
	})
}

func TestOnlyOneOfTheNodesThatOverwriteAFileNotifiesItsReader(t *testing.T) {
	runWithSubscriptionFixture(t, "four nodes", func(f *subscriptionFixture) {
		f.openKnownReader()
		refreshCount := f.kernel.refreshCount.Load()
		var handle *vfs.Handle
		for range 4 {
			handle = f.openFile(startNode(f.t, f.volume, nil), writeOnly)
			require.NoError(f.t, handle.Write(f.t.Context(), 0, []byte("y"), vfs.WriteOptions{IsSynchronous: true}))
			time.Sleep(10 * time.Millisecond)
		}
		require.Equal(f.t, refreshCount+1, f.kernel.refreshCount.Load())
		f.appendAndFlush(handle)
		require.EqualValues(f.t, 2, f.kernel.size.Load())
	})
}

func TestRepeatedOpensShareASubscriptionThatMissesNoChange(t *testing.T) {
	runWithSubscriptionFixture(t, "a file with a writer", func(f *subscriptionFixture) {
		output := f.openFile(f.writer, writeOnly)
		require.NoError(f.t, output.Write(f.t.Context(), 0, []byte("x"), vfs.WriteOptions{}))
		for index := range 6 {
			_, err := f.reader.GetAttributes(f.t.Context(), f.inode)
			require.NoError(f.t, err)
			start := time.Now()
			openFile(f.t, f.reader, f.inode, vfs.OpenOptions{}).Close()
			require.Equal(f.t, index >= 4, time.Since(start) == 0, "open %d", index)
		}
		require.NoError(f.t, output.Flush(f.t.Context(), 0))
		require.EqualValues(f.t, 1, f.kernel.size.Load(), "the next open does not refresh the kernel")
		time.Sleep(time.Second)
		require.Zero(f.t, f.volume.CountKeys(meta.ClassSubscription))
	})
}
