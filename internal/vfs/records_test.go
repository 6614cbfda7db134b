package vfs_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestAppendsOfTwoNodesStopAtTheSizeLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, data := memvolume.Format(t, 16), t.Context(), []byte("0123456789")
		first, second := startNode(t, v, nil), startNode(t, v, nil)
		created, inode := createFile(t, first, "log")
		handles := []*vfs.Handle{created, openFile(t, second, inode, writable)}
		_, err := first.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(meta.MaxFileSize - 25))})
		require.NoError(t, err)
		for index, expected := range []error{nil, nil, syscall.EFBIG, syscall.EFBIG} {
			require.Equal(t, expected, handles[index%2].Write(ctx, 0, data, vfs.WriteOptions{IsAppend: true}), "append %d", index)
		}
		require.NoError(t, created.Write(ctx, 0, data[:5], synchronousAppend))
		time.Sleep(5 * time.Second)
		requireContent(t, handles[1], meta.MaxFileSize-25, []byte("0123456789012345678901234"))
	})
}

func TestBufferedSharedAppendFailsAfterAnExtensionToTheSizeLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		first, second := startNode(t, v, nil), startNode(t, v, nil)
		_, inode := createFile(t, first, "log")
		appender := openFile(t, second, inode, writeOnly) // A subscriber's refresh would publish its appends.
		require.NoError(t, appender.Write(ctx, 0, []byte("data"), vfs.WriteOptions{IsAppend: true}))
		extended := make(chan error, 1)
		go func() {
			_, err := first.SetAttributes(ctx, inode, vfs.AttributeChange{Size: new(uint64(meta.MaxFileSize))})
			extended <- err
		}()
		// The extension waits only for the appends before its start. A write fails once an earlier one has been lost.
		for len(extended) == 0 && appender.Write(ctx, 0, []byte("data"), vfs.WriteOptions{IsAppend: true}) == nil {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, <-extended)
		require.Equal(t, syscall.EFBIG, appender.Sync(ctx))
	})
}

func TestCommitRefusesARecordThatDoesNotDecode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var operation kv.Operation
		meta.PutInode(&operation, &meta.Inode{Number: 2, Size: meta.MaxFileSize + 1, Parent: meta.RootInode, Name: "file"})
		_, err := v.Join(v.NewConfig(nil, nil)).Committer.Commit(&operation)
		require.ErrorIs(t, err, meta.ErrCorrupt)
		require.Zero(t, v.CountKeys(meta.ClassEntry))
	})
}

func TestCorruptEntryFailsOnlyItsOwnLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs := startNode(t, v, nil)
		createFile(t, fs, "a")
		createFile(t, fs, "c")
		var operation kv.Operation
		operation.Put(meta.EntryKey(meta.RootInode, "b"), []byte{0xff})
		_, err := v.Client.Apply(ctx, &operation)
		require.NoError(t, err)

		listing := fs.OpenListing(meta.RootInode)
		defer listing.Close()
		var names []string
		require.NoError(t, listing.Read(ctx, 0, func(entry vfs.DirectoryEntry) bool {
			require.NotZero(t, entry.Inode)
			names = append(names, entry.Name)
			return true
		}))
		require.Equal(t, []string{".", "..", "a", "b", "c"}, names)
		_, err = fs.Lookup(ctx, meta.RootInode, "b")
		require.ErrorIs(t, err, meta.ErrCorrupt)
	})
}
