package lock

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// comparePositions orders the keys of a queue from its head.
func comparePositions(x, y kv.Pair) int {
	return cmp.Or(cmp.Compare(x.ModRevision, y.ModRevision), strings.Compare(x.Key, y.Key))
}

func getLockOwner(lockKey kv.Pair) uint64 { return meta.GetKeyNumber(lockKey.Key, 2) }

// splitLockKeys returns the members with a shared lock, and the positions of other members in queue order.
func (m *Manager) splitLockKeys(pairs []kv.Pair) (readers []uint64, waiters []kv.Pair) {
	for _, pair := range pairs {
		switch id := getLockOwner(pair); {
		case m.incarnation.IsKnownRevoked(id):
		case meta.GetKeyNumber(pair.Key, 1) == meta.LockShared:
			readers = append(readers, id)
		case id != m.incarnation.ID:
			waiters = append(waiters, pair)
		}
	}
	slices.SortFunc(waiters, comparePositions)
	return readers, waiters
}

// PlanWakeUp has operation wake the incarnation waiter, which may be 0, in the queue of inode. It adds no condition.
func PlanWakeUp(operation *kv.Operation, inode, waiter uint64) {
	if waiter != 0 {
		addWakeUps(operation, topic{lockNumber: inode}, waiter)
	}
}

// DescribeRecall returns the key with which the incarnation sender would recall this incarnation's lock of inode.
func (m *Manager) DescribeRecall(inode, sender uint64) kv.Pair {
	return kv.Pair{Key: meta.ClassRecall.Key(m.incarnation.ID, inode), Value: meta.EncodeNumber(sender)}
}

// WakeSuccessors follows a commit that has removed a blocker of inode's queue, and has woken the incarnation woken, or 0.
func (m *Manager) WakeSuccessors(inode, woken uint64) {
	m.wakeSelected(inode, woken, func(index int, waiter uint64, readers []uint64) bool {
		if isConcurrent(inode) {
			return !slices.ContainsFunc(readers, func(id uint64) bool { return id != waiter })
		}
		return index == 0
	})
}

// WakeAll has every node in the queue of inode read its record again.
func (m *Manager) WakeAll(inode uint64) {
	m.wakeSelected(inode, 0, func(int, uint64, []uint64) bool { return true })
}

func (m *Manager) wakeSelected(inode, woken uint64, isSelected func(index int, waiter uint64, readers []uint64) bool) {
	snapshot, err := m.incarnation.Client.Read(m.incarnation.Lifetime, ListKeys(inode))
	if err != nil {
		return
	}
	var recipients []uint64
	readers, waiters := m.splitLockKeys(snapshot.Results[0].Pairs)
	for index, pair := range waiters {
		if isSelected(index, getLockOwner(pair), readers) {
			recipients = append(recipients, getLockOwner(pair))
		}
	}
	m.sendWakeUps(topic{lockNumber: inode}, recipients, []uint64{woken})
}
