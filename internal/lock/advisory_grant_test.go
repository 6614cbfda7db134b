package lock_test

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

var wholeFileLock = meta.AdvisoryLock{Owner: math.MaxUint32, End: math.MaxInt64, PID: 7, IsExclusive: true}

func TestWaitersForDisjointRangesShareCommits(t *testing.T) {
	for _, waiterCount := range []int{200, 1600} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount, notedCount atomic.Int64
			v := memvolume.Format(t, 4)
			holder := joinAdvisoryNode(v, nil)
			nodes := []advisoryNode{joinAdvisoryNode(v, countRequests(&requestCount)), joinAdvisoryNode(v, countRequests(&requestCount))}
			require.NoError(t, holder.Lock(t.Context(), wholeFileLock))
			var waiters sync.WaitGroup
			for owner := range uint64(waiterCount) {
				node := nodes[owner%2]
				node.NoteGrant = func() error { notedCount.Add(1); return nil }
				waiters.Go(func() { assert.NoError(t, node.Lock(t.Context(), describeByteLock(owner, owner))) })
			}
			time.Sleep(time.Second)
			requestCount.Store(0)
			holder.unlockRange(t, wholeFileLock)
			waiters.Wait()
			require.Less(t, requestCount.Load(), int64(20+waiterCount/10))
			require.EqualValues(t, waiterCount, notedCount.Load())
			for _, node := range nodes {
				_, locks := node.readOwnKey(t)
				require.Len(t, locks, waiterCount/2)
			}
			require.Zero(t, v.CountKeys(meta.ClassAdvisoryWait))
		})
	}
}

// Each range overlaps the next one, so the waiters must get their locks one at a time and in order.
func TestSharedCommitKeepsExclusionAndOrder(t *testing.T) {
	const waiterCount = 30
	for _, nodeCount := range []uint64{1, 2} {
		runWithAdvisoryNodes(t, func(t *testing.T, holder, other advisoryNode) {
			require.NoError(t, holder.Lock(t.Context(), wholeFileLock))
			var waiters sync.WaitGroup
			var holderCount atomic.Int64
			order := make(chan uint64, waiterCount)
			for owner := range uint64(waiterCount) {
				node, request := []advisoryNode{other, holder}[owner%nodeCount], describeByteLock(owner, 0)
				request.End = owner
				waiters.Go(func() {
					assert.NoError(t, node.Lock(t.Context(), request))
					assert.EqualValues(t, 1, holderCount.Add(1))
					order <- owner
					time.Sleep(10 * time.Millisecond)
					holderCount.Add(-1)
					node.unlockRange(t, request)
				})
				time.Sleep(10 * time.Millisecond)
			}
			holder.unlockRange(t, wholeFileLock)
			waiters.Wait()
			for expected := range uint64(waiterCount) {
				require.Equal(t, expected, <-order)
			}
		})
	}
}

// Owner 0 is first in the queue, and its WrapGrant waits while owner 1 is cancelled. The NoteGrant of owner 2 fails.
func TestRequestsOfOneCommitHaveTheirOwnResults(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, holder, node advisoryNode) {
		require.NoError(t, holder.Lock(t.Context(), wholeFileLock))
		mayCommit := make(chan struct{})
		node.WrapGrant = func(_ context.Context, commit func() error) error { <-mayCommit; return commit() }
		cancellable, cancel := context.WithCancel(t.Context())
		var results []chan error
		for owner, ctx := range []context.Context{t.Context(), cancellable, t.Context(), t.Context()} {
			caller, result := node, make(chan error, 1)
			if results = append(results, result); owner == 2 {
				caller.NoteGrant = func() error { return syscall.EIO }
			}
			go func() { result <- caller.Lock(ctx, describeByteLock(uint64(owner), uint64(owner))) }()
			time.Sleep(10 * time.Millisecond)
		}
		holder.unlockRange(t, wholeFileLock)
		time.Sleep(10 * time.Millisecond)
		cancel()
		require.ErrorIs(t, <-results[1], context.Canceled)
		close(mayCommit)
		require.Equal(t, []error{nil, syscall.EIO, nil}, []error{<-results[0], <-results[2], <-results[3]})
		_, locks := node.readOwnKey(t)
		require.False(t, slices.Contains(locks, describeByteLock(1, 1)))
	})
}
