package lock_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// All times in this file are simulated.

func countRequests(requestCount *atomic.Int64) func() memstore.Delivery {
	return func() memstore.Delivery {
		requestCount.Add(1)
		return memstore.Delivery{RequestDelay: time.Millisecond}
	}
}

func (n advisoryNode) unlockRange(t *testing.T, request meta.AdvisoryLock) {
	assert.NoError(t, n.Unlock(t.Context(), meta.AdvisoryLocks{request}, func(bool) {}))
}

func TestWaitersOfANodeShareOnePositionAndDoNotPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiterCount = 600
		var requestCount, holderCount atomic.Int64
		measureRequests := func() int64 {
			requestCount.Store(0)
			time.Sleep(10 * membership.HeartbeatInterval)
			return requestCount.Load()
		}
		v := memvolume.Format(t, 4)
		nodes := []advisoryNode{joinAdvisoryNode(v, nil), joinAdvisoryNode(v, countRequests(&requestCount))}
		require.NoError(t, nodes[0].Lock(t.Context(), describeByteLock(waiterCount, 0)))
		idleCount := measureRequests()
		var waiters sync.WaitGroup
		for owner := range uint64(waiterCount) {
			waiters.Go(func() {
				assert.NoError(t, nodes[owner%2].Lock(t.Context(), describeByteLock(owner, 0)))
				assert.EqualValues(t, 1, holderCount.Add(1))
				time.Sleep(100 * time.Microsecond)
				holderCount.Add(-1)
				nodes[owner%2].unlockRange(t, describeByteLock(owner, 0))
			})
		}
		time.Sleep(time.Second)
		require.Equal(t, len(nodes), v.CountKeys(meta.ClassAdvisoryWait))
		require.Less(t, measureRequests(), idleCount+30)
		start := time.Now()
		nodes[0].unlockRange(t, describeByteLock(waiterCount, 0))
		waiters.Wait()
		require.Less(t, time.Since(start), waiterCount*time.Millisecond/2, "most hand-overs need no request")
		time.Sleep(2 * time.Second)
		require.Zero(t, v.CountKeys(meta.ClassAdvisoryWait)+v.CountKeys(meta.ClassAdvisory)+v.CountKeys(meta.ClassRecall))
	})
}

func TestRestartedRequestGetsAnEqualShare(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 12} {
		synctest.Test(t, func(t *testing.T) {
			v, nodes := memvolume.Format(t, 4), make([]advisoryNode, nodeCount)
			for index := range nodes {
				nodes[index] = joinAdvisoryNode(v, nil)
			}
			var grantCounts [12]int
			var contenders sync.WaitGroup
			for index, start := 0, time.Now(); index < len(grantCounts); index++ {
				node, request, signalInterval := nodes[index%nodeCount], describeByteLock(uint64(index), 0), time.Hour
				if index == 0 {
					signalInterval = 10 * time.Millisecond
				}
				contenders.Go(func() {
					for time.Since(start) < 3*time.Second {
						ctx, cancel := context.WithTimeout(t.Context(), signalInterval)
						err := node.Lock(ctx, request)
						cancel()
						if time.Sleep(2 * time.Millisecond); !errors.Is(err, context.DeadlineExceeded) && assert.NoError(t, err) {
							grantCounts[index]++
							node.unlockRange(t, request)
						}
					}
				})
			}
			contenders.Wait()
			require.Greater(t, grantCounts[0], 25, "grants: %v", grantCounts)
			require.InEpsilon(t, grantCounts[11], grantCounts[0], 0.2, "grants: %v", grantCounts)
		})
	}
}

func TestCancellationEndsOnlyABlockedRequest(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, first, second advisoryNode) {
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		second.takeDelegation(t)
		start := time.Now()
		require.NoError(t, first.Lock(cancelled, describeByteLock(1, 0)))
		require.ErrorIs(t, second.Lock(cancelled, describeByteLock(1, 0)), context.Canceled)
		require.NoError(t, second.Lock(cancelled, describeByteLock(1, 1)))
		first.unlockRange(t, describeByteLock(1, 0))
		require.NoError(t, first.Lock(t.Context(), describeByteLock(1, 0)))
		require.Less(t, time.Since(start), membership.HeartbeatInterval/2)
	})
}

func TestUpgradePassesAnEqualRequestThatItsOwnerBlocks(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, node, reader advisoryNode) {
		upgrade, start := describeByteLock(1, 0), time.Now()
		require.NoError(t, errors.Join(node.Lock(t.Context(), makeShared(upgrade)), reader.Lock(t.Context(), makeShared(upgrade))))
		var waiters sync.WaitGroup
		for _, request := range []meta.AdvisoryLock{describeByteLock(2, 0), upgrade} {
			waiters.Go(func() {
				assert.NoError(t, node.Lock(t.Context(), request))
				node.unlockRange(t, request)
			})
			time.Sleep(20 * time.Millisecond)
		}
		reader.unlockRange(t, upgrade)
		waiters.Wait()
		require.Less(t, time.Since(start), membership.HeartbeatInterval/2)
	})
}

func TestConcurrentRefusalsShareRecalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		v := memvolume.Format(t, 4)
		holder, other := joinAdvisoryNode(v, nil), joinAdvisoryNode(v, countRequests(&requestCount))
		require.NoError(t, holder.TryLock(t.Context(), describeByteLock(0, 0)))
		requestCount.Store(0)
		var callers sync.WaitGroup
		for owner := range uint64(100) {
			callers.Go(func() { assert.Equal(t, syscall.EAGAIN, other.TryLock(t.Context(), describeByteLock(owner, 0))) })
		}
		callers.Wait()
		require.Less(t, requestCount.Load(), int64(40))
	})
}

func TestProcessOwnedLockIsRefusedWithoutARecallWhileItsHolderHasALease(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, other, holder advisoryNode) {
		request := describeByteLock(1, 0)
		request.IsProcessOwned = true
		require.NoError(t, holder.TryLock(t.Context(), request))
		holder.member.End()
		require.Equal(t, syscall.EAGAIN, other.TryLock(t.Context(), request))
		require.NoError(t, other.member.Evict(t.Context(), holder.member.ID))
		require.NoError(t, other.TryLock(t.Context(), request))
	})
}

func TestRecallWaitsForClosesOnlyIfOneCanEndALock(t *testing.T) {
	for _, isProcessOwned := range []bool{false, true} {
		runWithAdvisoryNodes(t, func(t *testing.T, delegate, other advisoryNode) {
			request := describeByteLock(1, 0)
			request.IsProcessOwned = isProcessOwned
			delegate.takeDelegation(t)
			require.NoError(t, delegate.TryLock(t.Context(), request))
			require.Equal(t, syscall.EAGAIN, other.TryLock(t.Context(), request))
			require.Equal(t, isProcessOwned, delegate.closeWaitCount.Load() == 0)
		})
	}
}

func TestTicketsAlternateBetweenNodesWithOrWithoutWakeUps(t *testing.T) {
	const waiterCount = 20
	for timePerTicket, newManager := range map[time.Duration]func(*membership.Incarnation) *lock.Manager{
		20 * time.Millisecond: startManager, 2 * membership.HeartbeatInterval: lock.NewManager,
	} {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			managers := []*lock.Manager{newManager(v.Join(v.NewConfig(nil, nil))), newManager(v.Join(v.NewConfig(nil, nil)))}
			order, start := make(chan int, waiterCount), time.Now()
			for index := range waiterCount {
				go func() {
					ticket, err := managers[index%2].WaitForTicket(t.Context(), meta.RootInode, lock.TicketRequest{IsExclusive: true})
					assert.NoError(t, err)
					assert.LessOrEqual(t, v.CountKeys(meta.ClassLock), len(managers))
					time.Sleep(5 * time.Millisecond)
					order <- index % 2
					ticket.Release()
				}()
			}
			for index, first := 1, <-order; index < waiterCount; index++ {
				require.Equal(t, (first+index)%2, <-order)
			}
			require.Less(t, time.Since(start), waiterCount*timePerTicket)
		})
	}
}

func TestUnusedReservationsDelayOthersOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		reserver, other := startManager(v.Join(v.NewConfig(nil, nil))), startManager(v.Join(v.NewConfig(nil, nil)))
		start := time.Now()
		var reservations sync.WaitGroup
		for range 200 {
			reservations.Go(func() { assert.NoError(t, reserver.Reserve(t.Context(), meta.RootInode)) })
		}
		reservations.Wait()
		_, err := other.WaitForTicket(t.Context(), meta.RootInode, lock.TicketRequest{})
		require.NoError(t, err)
		require.Less(t, time.Since(start), 50*time.Millisecond)
	})
}

func TestWakeUpForARevokedMemberIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		sender, revoked := v.Join(v.NewConfig(nil, nil)), v.Join(v.NewConfig(nil, nil))
		startManager(sender)
		require.NoError(t, revoked.Close(t.Context()))
		var operation kv.Operation
		lock.PlanWakeUp(&operation, meta.RootInode, revoked.ID)
		_, err := sender.Committer.Commit(&operation)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		require.Zero(t, v.CountKeys(meta.ClassRecall))
	})
}
