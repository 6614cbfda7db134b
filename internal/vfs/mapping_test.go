package vfs_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// slowKernel needs a second to write back each range.
type slowKernel struct{ cachelessKernel }

func (slowKernel) InvalidatePages(_, _, _ uint64) { time.Sleep(time.Second) }

func TestNodeIsNotEvictedWhileItDropsManyPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, page := memvolume.Format(t, 4), t.Context(), make([]byte, 4096)
		writer, reader := startNodeWithKernel(t, v, nil, slowKernel{}), startNode(t, v, nil)
		mapped, inode := createFile(t, writer, "mapped")
		for index := range uint64(600) {
			_, err := mapped.ReadPages(ctx, 2*index*uint64(len(page)), page)
			require.NoError(t, err)
		}
		start := time.Now()
		_, err := reader.GetAttributes(ctx, inode)
		require.NoError(t, err)
		require.Greater(t, time.Since(start), time.Minute)
		require.NoError(t, mapped.Write(ctx, 0, page, vfs.WriteOptions{IsSynchronous: true}))
	})
}
