package vfs_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestOnlyACtimeChangeByItsWriterWaitsForTheCloseOfANewFile(t *testing.T) {
	owner := vfs.Caller{PID: 7}
	for name, test := range map[string]struct {
		change     vfs.AttributeChange
		isDeferred bool
	}{
		"the same mode":  {vfs.AttributeChange{Caller: owner, Mode: new(uint32(0o644))}, true},
		"another thread": {vfs.AttributeChange{Caller: vfs.Caller{PID: 8}, Mode: new(uint32(0o644))}, false},
		"another mode":   {vfs.AttributeChange{Caller: owner, Mode: new(uint32(0o600))}, false},
		"another owner":  {vfs.AttributeChange{Caller: owner, UID: new(uint32(1))}, false},
		"another mtime":  {vfs.AttributeChange{Caller: owner, ModifyTime: new(int64(1))}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx := memvolume.Format(t, 4), t.Context()
				writer, reader := startNode(t, v, nil), startNode(t, v, nil)
				handle, file, err := writer.Create(ctx, describeFile("file"), vfs.OpenOptions{IsWritable: true, PID: owner.PID})
				require.NoError(t, err)
				defer handle.Close()
				time.Sleep(time.Millisecond)
				changed, err := writer.SetAttributes(ctx, file.Inode, test.change)
				require.NoError(t, err)
				require.Greater(t, changed.ChangeTime, file.ChangeTime)

				beforeClose, err := reader.GetAttributes(ctx, file.Inode)
				require.NoError(t, err)
				require.Equal(t, test.isDeferred, beforeClose != changed)
				require.NoError(t, handle.Flush(ctx, 0))
				afterClose, err := reader.GetAttributes(ctx, file.Inode)
				require.NoError(t, err)
				require.Equal(t, changed, afterClose)
			})
		})
	}
}

// This is the order of cp -a.
func TestAccessACLIsPublishedWithTheBufferedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		writer, reader := startNode(t, v, nil), startNode(t, v, nil)
		handle, inode := createFile(t, writer, "file")
		var versionCount atomic.Int32
		v.Store.OnCommit = func(_ int64, changes []memstore.Change) {
			if slices.ContainsFunc(changes, func(c memstore.Change) bool {
				return strings.HasSuffix(string(c.Key), meta.EntryKey(meta.RootInode, "file"))
			}) {
				versionCount.Add(1)
			}
		}
		require.NoError(t, handle.Write(ctx, 0, []byte("data"), vfs.WriteOptions{}))
		const mode750 = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x04\x00\x05\x00\xff\xff\xff\xff" + "\x20\x00\x00\x00\xff\xff\xff\xff"
		require.NoError(t, writer.SetXattr(ctx, inode, vfs.XattrChange{Xattr: meta.Xattr{Name: "system.posix_acl_access", Value: mode750}}))
		attributes, err := reader.GetAttributes(ctx, inode)
		require.NoError(t, err)
		require.EqualValues(t, 0o750, attributes.Mode&0o777)
		require.EqualValues(t, 4, attributes.Size)
		require.EqualValues(t, 1, versionCount.Load())
		require.NoError(t, handle.Flush(ctx, 0))
		handle.Close()
		require.EqualValues(t, 2, versionCount.Load(), "one commit finishes the handle and releases the lock")
	})
}

// This is the order of rsync.
func TestChangesOfAttributesAfterACloseNeedNoReadAndHideNoOtherChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		writer, other := startNode(t, v, nil), startNode(t, v, nil)
		handle, inode := createFile(t, writer, "file")
		require.NoError(t, handle.Write(ctx, 0, []byte("data"), vfs.WriteOptions{}))
		require.NoError(t, handle.Flush(ctx, 0))
		handle.Close()
		for index, changer := range []*vfs.FileSystem{writer, writer, other} {
			_, err := changer.SetAttributes(ctx, inode, vfs.AttributeChange{Mode: new(uint32(index))})
			require.NoError(t, err)
			start := time.Now()
			attributes, err := writer.Lookup(ctx, meta.RootInode, "file")
			require.NoError(t, err)
			require.EqualValues(t, index, attributes.Mode&0o777)
			require.Equal(t, changer == writer, time.Since(start) == 0)
		}
	})
}
