package lock_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// startManager returns a manager that ignores recalls.
func startManager(member *membership.Incarnation) *lock.Manager {
	manager := lock.NewManager(member)
	manager.FollowRecalls(func(kv.Pair) {}, func() bool { return false })
	return manager
}

func putSharedLock(t *testing.T, holder *membership.Incarnation) {
	var operation kv.Operation
	operation.Put(lock.GetSharedKey(meta.RootInode, holder.ID), nil)
	_, err := holder.Committer.Commit(&operation)
	require.NoError(t, err)
}

func TestTicketConflictsOnlyWithLaterSharedLocksOfOtherNodes(t *testing.T) {
	for holderIndex, expected := range []error{kv.ErrConflict, nil, kv.ErrConflict} {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			members := []*membership.Incarnation{v.Join(v.NewConfig(nil, nil)), v.Join(v.NewConfig(nil, nil)), v.Join(v.NewConfig(nil, nil))}
			ticket, err := startManager(members[1]).WaitForTicket(t.Context(), meta.RootInode, lock.TicketRequest{IsExclusive: true})
			require.NoError(t, err)
			putSharedLock(t, members[holderIndex])
			var operation kv.Operation
			ticket.Consume(&operation)
			_, err = members[1].Committer.Commit(&operation)
			require.Equal(t, expected, err)
		})
	}
}

func TestHolderThatIgnoresARecallIsFencedBeforeTheTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		holder, waiter := v.Join(v.NewConfig(nil, nil)), v.Join(v.NewConfig(nil, nil))
		putSharedLock(t, holder)
		start := time.Now()
		_, err := startManager(waiter).WaitForTicket(t.Context(), meta.RootInode, lock.TicketRequest{IsExclusive: true})
		require.NoError(t, err)
		require.Greater(t, time.Since(start), 30*time.Second)
		require.ErrorIs(t, holder.WaitUntilValid(t.Context()), kv.ErrFenced)
		require.Equal(t, 1, v.CountKeys(meta.ClassMember))
	})
}

func TestWaiterThatBecomesTheHolderGetsTheWholeRecallDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		first, second := v.Join(v.NewConfig(nil, nil)), v.Join(v.NewConfig(nil, nil))
		ticket, err := startManager(first).WaitForTicket(t.Context(), meta.RootInode, lock.TicketRequest{})
		require.NoError(t, err)
		outcome := make(chan error)
		go func() {
			_, err := startManager(second).WaitForTicket(t.Context(), meta.RootInode, lock.TicketRequest{IsExclusive: true})
			outcome <- err
		}()
		time.Sleep(time.Minute)
		putSharedLock(t, first)
		ticket.Release()
		time.Sleep(20 * time.Second)
		require.NoError(t, first.WaitUntilValid(t.Context()))

		// The evicted holder records its own tombstone, which the waiter learns only by asking.
		<-first.Lifetime.Done()
		require.NoError(t, first.Close(t.Context()))
		require.NoError(t, <-outcome)
	})
}

// The first waiter stands for a node that has died in the queue, or is slow to commit.
func TestWaitersForAChildrenLockDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, number := memvolume.Format(t, 4), meta.GetChildrenLock(meta.RootInode)
		holder, first, second := v.Join(v.NewConfig(nil, nil)), v.Join(v.NewConfig(nil, nil)), v.Join(v.NewConfig(nil, nil))
		var operation kv.Operation
		operation.Put(lock.GetSharedKey(number, holder.ID), nil)
		operation.Put(meta.ClassLock.Key(number, meta.LockWaiting, first.ID, 0), nil)
		_, err := v.Client.Apply(t.Context(), &operation)
		require.NoError(t, err)
		lock.NewManager(holder).FollowRecalls(func(kv.Pair) {
			var release kv.Operation
			release.Delete(lock.GetSharedKey(number, holder.ID))
			release.Delete(meta.ClassRecall.Key(holder.ID, number))
			holder.Committer.DeferRelease(&release)
		}, func() bool { return false })

		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err = startManager(second).WaitForTicket(ctx, number, lock.TicketRequest{IsExclusive: true})
		require.NoError(t, err)
		require.Equal(t, 2, v.CountKeys(meta.ClassLock), "only the waiters remain")
	})
}
