package vfs_test

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The Close starts at each step of the second handle's request in turn.
func TestCloseReleasesOnlyTheRangesOfItsOwnHandle(t *testing.T) {
	for closeDelay := time.Millisecond; closeDelay < 40*time.Millisecond; closeDelay += 3 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			v, ctx := memvolume.Format(t, 4), t.Context()
			holder := startNode(t, v, func() memstore.Delivery {
				return memstore.Delivery{RequestDelay: 5 * time.Millisecond, ReplyDelay: 5 * time.Millisecond}
			})
			first, inode := createFile(t, holder, "file")
			second, rival := openFile(t, holder, inode, writable), openFile(t, startNode(t, v, nil), inode, writable)
			describeRange := func(start, end uint64) meta.AdvisoryLock {
				return meta.AdvisoryLock{Owner: 1, Start: start, End: end, IsExclusive: true}
			}
			require.NoError(t, first.Lock(ctx, describeRange(0, 19), false))
			time.AfterFunc(closeDelay, first.Close)
			require.NoError(t, second.Lock(ctx, describeRange(10, 19), true))
			time.Sleep(time.Second)

			require.Equal(t, syscall.EAGAIN, rival.Lock(ctx, describeRange(10, 19), false), "Close after %v", closeDelay)
			require.NoError(t, rival.Lock(ctx, describeRange(0, 9), false))
			second.Close()
			require.NoError(t, rival.Lock(ctx, describeRange(10, 19), false))
		})
	}
}
