package vfs_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// pageLockingKernel starts each invalidation late, and then waits for the page at lockedOffset if the range includes it.
type pageLockingKernel struct {
	cachelessKernel
	lockedOffset uint64
	unlocked     chan struct{}
}

func (k pageLockingKernel) InvalidatePages(_, offset, length uint64) {
	time.Sleep(2 * time.Second)
	if offset <= k.lockedOffset && (length == 0 || k.lockedOffset < offset+length) {
		<-k.unlocked
	}
}

// The kernel locks a page while it fills it, so the fill and the recall must not both wait.
func TestPageFillDuringTheRecallOfReadOnlyPagesDoesNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx, kernel := memvolume.Format(t, 4), t.Context(), pageLockingKernel{lockedOffset: 4096, unlocked: make(chan struct{})}
		fs, other, page := startNodeWithKernel(t, v, nil, kernel), startNode(t, v, nil), make([]byte, 4096)
		output, inode := createFile(t, other, "mapped")
		require.NoError(t, output.Write(ctx, kernel.lockedOffset, page, vfs.WriteOptions{IsSynchronous: true}))
		input := openFile(t, fs, inode, vfs.OpenOptions{})
		_, err := input.ReadPages(ctx, 0, page)
		require.NoError(t, err)

		var calls sync.WaitGroup
		defer calls.Wait()
		defer close(kernel.unlocked)
		calls.Go(func() {
			_, err := fs.Open(ctx, inode, writable)
			assert.NoError(t, err)
		})
		calls.Go(func() { assert.NoError(t, output.Write(ctx, 0, []byte("new"), vfs.WriteOptions{})) })
		time.Sleep(time.Second)
		fill, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		_, err = input.ReadPages(fill, kernel.lockedOffset, page)
		require.NoError(t, err)
	})
}
