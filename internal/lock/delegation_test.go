package lock_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// advisoryNode is a member and its advisory locks on the root inode.
type advisoryNode struct {
	lock.Advisory
	member         *membership.Incarnation
	closeWaitCount *atomic.Int64
}

func joinAdvisoryNode(v *memvolume.Volume, planDelivery func() memstore.Delivery) advisoryNode {
	member := v.Join(v.NewConfig(planDelivery, nil))
	manager := lock.NewManager(member)
	node := advisoryNode{member: member, closeWaitCount: new(atomic.Int64)}
	node.Advisory = lock.NewAdvisoryTable(manager, func(context.Context, uint64) error {
		node.closeWaitCount.Add(1)
		return nil
	}).GetAdvisory(meta.RootInode)
	manager.FollowRecalls(func(recall kv.Pair) { go node.ServeRecall(recall) }, func() bool { return false })
	return node
}

func runWithAdvisoryNodes(t *testing.T, test func(t *testing.T, delegate, other advisoryNode)) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		test(t, joinAdvisoryNode(v, nil), joinAdvisoryNode(v, nil))
	})
}

func describeByteLock(owner, offset uint64) meta.AdvisoryLock {
	return meta.AdvisoryLock{Owner: owner, Start: offset, End: offset, PID: 7, IsExclusive: true}
}

func (n advisoryNode) readOwnKey(t *testing.T) (kv.Pair, meta.AdvisoryLocks) {
	pair, err := n.member.Client.ReadKey(t.Context(), meta.ClassAdvisory.Key(meta.RootInode, n.member.ID))
	require.NoError(t, err)
	locks, err := meta.DecodeAdvisoryLocks(pair)
	require.NoError(t, err)
	return pair, locks
}

func makeShared(request meta.AdvisoryLock) meta.AdvisoryLock {
	request.IsExclusive = false
	return request
}

func (n advisoryNode) takeDelegation(t *testing.T) { n.lockRepeatedly(t, describeByteLock(1, 1000)) }

func (n advisoryNode) lockRepeatedly(t *testing.T, request meta.AdvisoryLock) {
	for range 10 {
		require.NoError(t, n.TryLock(t.Context(), request))
		require.NoError(t, n.Unlock(t.Context(), meta.AdvisoryLocks{request}, func(bool) {}))
	}
	_, locks := n.readOwnKey(t)
	require.True(t, locks.IsDelegation())
}

func TestDelegatedLocksReachTheStoreWhenTheDelegationExpires(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, delegate, _ advisoryNode) {
		delegate.takeDelegation(t)
		before, _ := delegate.readOwnKey(t)
		require.NoError(t, delegate.TryLock(t.Context(), describeByteLock(1, 0)))
		after, _ := delegate.readOwnKey(t)
		require.Equal(t, before, after)
		time.Sleep(2 * time.Second)
		_, locks := delegate.readOwnKey(t)
		require.Equal(t, meta.AdvisoryLocks{describeByteLock(1, 0)}, locks)
	})
}

func TestOtherNodeRecallsTheDelegationAndSeesOnlyRealLocks(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, delegate, other advisoryNode) {
		held, start := describeByteLock(1, 0), time.Now()
		delegate.takeDelegation(t)
		require.NoError(t, delegate.TryLock(t.Context(), held))
		conflict, err := other.FindConflict(t.Context(), held)
		require.NoError(t, err)
		require.Equal(t, &lock.HeldLock{AdvisoryLock: held, Incarnation: delegate.member.ID}, conflict)
		delegate.takeDelegation(t)
		require.Equal(t, syscall.EAGAIN, other.TryLock(t.Context(), held))
		delegate.takeDelegation(t)
		require.NoError(t, other.TryLock(t.Context(), describeByteLock(1, 1)))
		require.Less(t, time.Since(start), time.Second/2, "simulated time shows a wait for the expiry")
	})
}

func TestDelegateSeesAnotherNodesLockAndItsRelease(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, delegate, other advisoryNode) {
		request := describeByteLock(1, 0)
		require.NoError(t, other.TryLock(t.Context(), request))
		delegate.takeDelegation(t)
		require.Equal(t, syscall.EAGAIN, delegate.TryLock(t.Context(), request))
		delegate.takeDelegation(t)
		require.NoError(t, other.Unlock(t.Context(), meta.AdvisoryLocks{request}, func(bool) {}))
		require.NoError(t, delegate.TryLock(t.Context(), request))
	})
}

func TestOwnersOnTheDelegateExcludeEachOther(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, delegate, _ advisoryNode) {
		delegate.takeDelegation(t)
		require.NoError(t, delegate.TryLock(t.Context(), describeByteLock(1, 0)))
		require.Equal(t, syscall.EAGAIN, delegate.TryLock(t.Context(), describeByteLock(2, 0)))
		granted := make(chan error, 1)
		go func() { granted <- delegate.Lock(t.Context(), describeByteLock(2, 0)) }()
		time.Sleep(100 * time.Millisecond)
		require.Empty(t, granted)
		require.NoError(t, delegate.Unlock(t.Context(), meta.AdvisoryLocks{describeByteLock(1, 0)}, func(bool) {}))
		require.NoError(t, <-granted)
	})
}

func TestDelegationOfADeadNodeEndsWithItsFence(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, delegate, other advisoryNode) {
		delegate.takeDelegation(t)
		require.NoError(t, delegate.TryLock(t.Context(), describeByteLock(1, 0)))
		delegate.member.End()
		require.ErrorIs(t, delegate.TryLock(t.Context(), describeByteLock(1, 1)), kv.ErrFenced)
		require.NoError(t, other.TryLock(t.Context(), describeByteLock(1, 0)))
		require.True(t, other.member.IsKnownRevoked(delegate.member.ID))
	})
}

func TestDelegateThatHasNotLearnedOfItsFenceGrantsNoLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isPartitioned atomic.Bool
		v, request := memvolume.Format(t, 4), describeByteLock(1, 0)
		delegate := joinAdvisoryNode(v, func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPartitioned.Load()} })
		other := joinAdvisoryNode(v, nil)
		delegate.takeDelegation(t)
		restoreActivity := delegate.HideActivity()
		isPartitioned.Store(true)
		defer isPartitioned.Store(false)
		require.NoError(t, other.TryLock(t.Context(), request))
		restoreActivity()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, delegate.TryLock(ctx, request), context.DeadlineExceeded)
	})
}

func TestReadersShareDelegationsUntilAnExclusiveRequest(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, first, second advisoryNode) {
		request := describeByteLock(1, 0)
		first.lockRepeatedly(t, makeShared(request))
		second.lockRepeatedly(t, makeShared(request))
		require.NoError(t, second.TryLock(t.Context(), makeShared(request)))
		_, locks := first.readOwnKey(t)
		require.Equal(t, meta.NewDelegation(false), locks)
		require.Equal(t, syscall.EAGAIN, first.TryLock(t.Context(), request))
		require.NoError(t, first.TryLock(t.Context(), describeByteLock(1, 1)))
	})
}

func TestSharedRequestsDoNotHideAnOldExclusiveLock(t *testing.T) {
	runWithAdvisoryNodes(t, func(t *testing.T, delegate, other advisoryNode) {
		require.NoError(t, delegate.TryLock(t.Context(), describeByteLock(1, 0)))
		time.Sleep(2 * time.Second)
		delegate.lockRepeatedly(t, makeShared(describeByteLock(1, 1)))
		require.Equal(t, syscall.EAGAIN, other.TryLock(t.Context(), makeShared(describeByteLock(1, 0))))
	})
}
