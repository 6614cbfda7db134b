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
