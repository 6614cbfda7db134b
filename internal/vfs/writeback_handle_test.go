package vfs_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestWritebackThroughAFailedHandleSavesTheStoresOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs, page := startNodeWithKernel(t, v, nil, cachelessKernel{}), make([]byte, 4096)
		failed, inode := createFile(t, fs, "mapped")
		require.NoError(t, failed.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
		require.NoError(t, failed.Lock(ctx, meta.AdvisoryLock{Owner: 1, End: 1, IsFlock: true}, false))
		revokeAllLeases(t, v)
		time.Sleep(10 * time.Second)
		require.Error(t, failed.Sync(ctx))

		intact, err := fs.Open(ctx, inode, writable)
		require.NoError(t, err)
		_, err = intact.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		stored := bytes.Repeat([]byte("s"), len(page))
		require.NoError(t, failed.WritePages(ctx, 0, stored))
		require.NoError(t, intact.Sync(ctx))
		_, err = intact.Read(ctx, 0, page)
		require.NoError(t, err)
		require.Equal(t, stored, page)
	})
}

func TestWritebackThatAFenceRejectsMarksAClosedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		fs, page := startNodeWithKernel(t, v, nil, cachelessKernel{}), make([]byte, 4096)
		mapped, _ := createFile(t, fs, "log")
		require.NoError(t, mapped.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
		_, err := mapped.ReadPages(ctx, 0, page)
		require.NoError(t, err)
		for revokeAllLeases(t, v); fs.CheckHealth() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		require.Error(t, mapped.WritePages(ctx, 0, bytes.Repeat([]byte("s"), len(page))))
		mapped.Close()
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, renameLog(t, fs), vfs.ErrIncompleteFile)
	})
}
