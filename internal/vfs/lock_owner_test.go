package vfs_test

import (
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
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
			second, competitor := openFile(t, holder, inode, writable), openFile(t, startNode(t, v, nil), inode, writable)
			describeRange := func(start, end uint64) meta.AdvisoryLock {
				return meta.AdvisoryLock{Owner: 1, Start: start, End: end, IsExclusive: true}
			}
			require.NoError(t, first.Lock(ctx, describeRange(0, 19), false))
			time.AfterFunc(closeDelay, first.Close)
			require.NoError(t, second.Lock(ctx, describeRange(10, 19), true))
			time.Sleep(time.Second)

			require.Equal(t, syscall.EAGAIN, competitor.Lock(ctx, describeRange(10, 19), false), "Close after %v", closeDelay)
			require.NoError(t, competitor.Lock(ctx, describeRange(0, 9), false))
			second.Close()
			require.NoError(t, competitor.Lock(ctx, describeRange(10, 19), false))
		})
	}
}

// The close starts at each step of the recalls and of the commit that marks the lock, and its Close is late.
func TestRefusalsOfAnOpenFilesLockNeedNoCommitAndEndWithItsClose(t *testing.T) {
	t.Parallel()
	for closeDelay := time.Millisecond; closeDelay < 200*time.Millisecond; closeDelay += 3 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			const roundTrip = 4 * time.Millisecond
			deliver := func() memstore.Delivery {
				return memstore.Delivery{RequestDelay: roundTrip / 2, ReplyDelay: roundTrip / 2}
			}
			v, ctx, kernel := memvolume.Format(t, 4), t.Context(), closingKernel{closed: make(chan *vfs.Handle, 1)}
			held, inode := createFile(t, startNodeWithKernel(t, v, deliver, kernel), "file")
			competitor := openFile(t, startNode(t, v, deliver), inode, writable)
			request := meta.AdvisoryLock{Owner: 1, End: math.MaxInt64, IsExclusive: true, IsFlock: true}
			require.NoError(t, held.Lock(ctx, request, false))
			var isClosed atomic.Bool
			time.AfterFunc(closeDelay, func() {
				assert.NoError(t, held.Flush(ctx, 2))
				kernel.closed <- held
				isClosed.Store(true)
			})
			var refusalTime time.Duration
			for !isClosed.Load() {
				start := time.Now()
				if competitor.Lock(ctx, request, false) == nil {
					require.True(t, isClosed.Load(), "granted before the close")
					return
				}
				refusalTime = time.Since(start)
			}
			require.NoError(t, competitor.Lock(ctx, request, false), "close after %v", closeDelay)
			require.True(t, closeDelay < 150*time.Millisecond || refusalTime <= 2*roundTrip, "the last refusal took %v", refusalTime)
		})
	}
}

// The holder reaches the store again before its heartbeat reports the fence, and neither call needs the disk.
func TestCallUnderALostLockFailsBeforeTheNodeLearnsOfItsFence(t *testing.T) {
	for _, isSeek := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var isCutOff atomic.Bool
			v, ctx := memvolume.Format(t, 4), t.Context()
			competitor, inode := createFile(t, startNode(t, v, nil), "file")
			holder := startNode(t, v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isCutOff.Load()} })
			held := openFile(t, holder, inode, writable)
			request := meta.AdvisoryLock{Owner: 1, End: math.MaxInt64, IsExclusive: true, IsFlock: true}
			require.NoError(t, held.Lock(ctx, request, false))
			isCutOff.Store(true)
			require.NoError(t, competitor.Lock(ctx, request, true))
			isCutOff.Store(false)
			var err error
			if isSeek {
				_, err = held.FindBoundary(ctx, 0, true)
			} else {
				_, err = held.Read(ctx, 0, make([]byte, 1))
			}
			time.Sleep(time.Minute)
			require.ErrorIs(t, err, kv.ErrFenced, "isSeek=%t", isSeek)
		})
	}
}
