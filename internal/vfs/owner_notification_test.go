package vfs_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

func (f *subscriptionFixture) openDirectory(lookupCount int, lookupInterval time.Duration) {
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
	require.NoError(f.t, f.reader.OpenListing(f.inode).TrackOwner(f.t.Context()))
}

func TestChownWaitsForTheKernelOfEachOpener(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		open     func(f *subscriptionFixture)
		pinCount int
	}{
		"no lease":   {func(f *subscriptionFixture) { f.openFile(f.reader, writeOnly) }, 0},
		"read lease": {func(f *subscriptionFixture) { f.lookUpFile(); f.openFile(f.reader, writeOnly) }, 0},
		"hard link": {func(f *subscriptionFixture) {
			_, err := f.writer.Link(f.t.Context(), f.inode, meta.RootInode, "link")
			require.NoError(f.t, err)
			f.openFile(f.reader, writeOnly)
		}, 1},
		"creator": {func(f *subscriptionFixture) {
			handle, attributes, err := f.reader.Create(f.t.Context(), describeFile("created"), writeOnly)
			require.NoError(f.t, err)
			f.inode = attributes.Inode
			f.appendAndFlush(handle)
		}, 0},
		"directory":        {func(f *subscriptionFixture) { f.openDirectory(1, 0) }, 0},
		"locked directory": {func(f *subscriptionFixture) { f.openDirectory(100, 30*time.Millisecond) }, 0},
		"covered directory": {func(f *subscriptionFixture) {
			makeScannedFiles(f.t, f.writer)
			time.Sleep(20 * time.Second)
			scanFiles(f.t, f.reader, scannedFileCount)
			f.openDirectory(6, 400*time.Millisecond)
		}, 0},
	} {
		// A stalled opener can write no pin.
		for _, state := range []string{"new", "stalled", "pinned"} {
			runWithSubscriptionFixture(t, name+", "+state, func(f *subscriptionFixture) {
				time.Sleep(5 * time.Second) // A new store reports all members.
				testCase.open(f)
				require.Equal(f.t, testCase.pinCount, f.volume.CountKeys(meta.ClassPin))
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
