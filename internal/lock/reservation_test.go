package lock_test

import (
	"context"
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
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func describeFlock(owner uint64) meta.AdvisoryLock {
	return meta.AdvisoryLock{Owner: owner, End: math.MaxInt64, PID: 7, IsExclusive: true, IsFlock: true}
}

// flockQueue has a holder and a queued successor, each of whose store requests takes 1 ms plus requestDelay.
type flockQueue struct {
	volume                                 *memvolume.Volume
	holder, successor, other               advisoryNode
	requestDelay, deliveriesUntilSlowReply atomic.Int64
	cancel                                 context.CancelFunc
	result                                 chan error
}

func runWithFlockQueue(t *testing.T, name string, test func(*testing.T, *flockQueue)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			q := &flockQueue{volume: memvolume.Format(t, 4), result: make(chan error, 1)}
			q.holder, q.other = joinAdvisoryNode(q.volume, nil), joinAdvisoryNode(q.volume, nil)
			q.successor = joinAdvisoryNode(q.volume, func() memstore.Delivery {
				delivery := memstore.Delivery{RequestDelay: time.Millisecond + time.Duration(q.requestDelay.Load())}
				if q.deliveriesUntilSlowReply.Add(-1) == 0 {
					delivery.ReplyDelay = 100 * time.Millisecond
				}
				return delivery
			})
			require.NoError(t, q.holder.Lock(t.Context(), describeFlock(1)))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			q.cancel = cancel
			go func() { q.result <- q.successor.Lock(ctx, describeFlock(1)) }()
			time.Sleep(130 * time.Millisecond)
			test(t, q)
		})
	})
}

func (q *flockQueue) requireReservation(t *testing.T) {
	for _, stored := range q.volume.Store.List(kv.GetVolumePrefix("") + meta.ClassAdvisory.Key(meta.RootInode, q.successor.member.ID)) {
		require.Equal(t, meta.NewReservation().Encode(), stored.Value)
		return
	}
	require.Fail(t, "the successor has no key")
}

func TestUnlockReservesAFlockForTheHeadOfTheQueue(t *testing.T) {
	runWithFlockQueue(t, "the grant precedes its commit and excludes all others", func(t *testing.T, q *flockQueue) {
		q.requestDelay.Store(int64(50 * time.Millisecond))
		q.holder.unlockRange(t, describeFlock(1))
		require.NoError(t, <-q.result)
		q.requireReservation(t)
		time.Sleep(time.Millisecond)
		q.requestDelay.Store(0) // Later requests overtake the commit.
		go func() { q.result <- q.other.TryLock(t.Context(), describeFlock(1)) }()
		assert.ErrorIs(t, q.successor.TryLock(t.Context(), describeFlock(2)), syscall.EAGAIN)
		require.ErrorIs(t, <-q.result, syscall.EAGAIN)
	})
	runWithFlockQueue(t, "an unlock before that commit", func(t *testing.T, q *flockQueue) {
		q.requestDelay.Store(int64(50 * time.Millisecond))
		q.holder.unlockRange(t, describeFlock(1))
		require.NoError(t, <-q.result)
		time.Sleep(time.Millisecond)
		q.requestDelay.Store(0)
		q.successor.unlockRange(t, describeFlock(1))
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, q.volume.CountKeys(meta.ClassAdvisory)+q.volume.CountKeys(meta.ClassAdvisoryWait))
	})
	runWithFlockQueue(t, "a recall overtakes the read of the reservation", func(t *testing.T, q *flockQueue) {
		q.deliveriesUntilSlowReply.Store(2) // The first is the wake-up.
		q.holder.unlockRange(t, describeFlock(1))
		time.Sleep(10 * time.Millisecond)
		q.requireReservation(t)
		require.NoError(t, q.other.TryLock(t.Context(), describeFlock(1)))
		time.Sleep(time.Second)
		require.Empty(t, q.result, "two nodes hold the lock")
		q.other.unlockRange(t, describeFlock(1))
		require.NoError(t, <-q.result)
	})
	runWithFlockQueue(t, "a cancellation overlaps the unlock", func(t *testing.T, q *flockQueue) {
		q.requestDelay.Store(int64(100 * time.Millisecond))
		q.cancel()
		require.ErrorIs(t, <-q.result, context.Canceled)
		time.Sleep(60 * time.Millisecond) // The deletion of its position has begun.
		q.holder.unlockRange(t, describeFlock(1))
		q.requireReservation(t)
		time.Sleep(time.Second)
		require.Zero(t, q.volume.CountKeys(meta.ClassAdvisory)+q.volume.CountKeys(meta.ClassAdvisoryWait))
	})
	runWithFlockQueue(t, "another node's grant overtakes the unlock", func(t *testing.T, q *flockQueue) {
		require.NoError(t, q.holder.Unlock(t.Context(), meta.AdvisoryLocks{describeFlock(1)}, func(bool) {
			require.NoError(t, q.other.TryLock(t.Context(), describeByteLock(1, 0)))
		}))
		require.Equal(t, 1, q.volume.CountKeys(meta.ClassAdvisory), "a reservation would cover that lock")
		require.NoError(t, <-q.result)
	})
}
