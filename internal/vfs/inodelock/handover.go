package inodelock

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/wait"
)

// A node that takes the exclusive lock ahead of a queued node knows that a recall would follow. So it does not wake that
// successor, and releases the lock by itself after about the time that the recall would take, unless a publication has done so.
// The successor's periodic read still leads to a recall, with its deadline.

const (
	minHandoverDelay = time.Millisecond
	maxHandoverDelay = 20 * time.Millisecond
)

// handover is the release of one exclusive lock to the incarnation successor.
type handover struct {
	successor uint64
	// isWakeUpPlanned is set before a commit that ends the lock and wakes successor.
	isWakeUpPlanned atomic.Bool
}

// startHandover requires the inode's mutex, and follows the commit that has taken the exclusive lock. successor may be 0.
func (m *Manager) startHandover(n *File, successor uint64) {
	if successor == 0 {
		n.handover.Store(nil)
		return
	}
	h, timing := &handover{successor: successor}, m.incarnation.Client.GetTiming()
	n.handover.Store(h)
	m.config.Cache.DelayLocking(n.inode)
	m.config.Table.Retain(n.inode)
	go func() {
		defer m.config.Table.Release(n.inode)
		delay := min(max(2*(timing.ReadLatency+timing.CommitLatency), minHandoverDelay), maxHandoverDelay)
		if wait.Sleep(m.incarnation.Lifetime, delay) == nil && m.isRecallDue(n, h) {
			m.ServeRecall(n, m.config.Locks.DescribeRecall(n.inode.GetNumber(), successor))
		}
	}()
}

// isRecallDue waits for a running publication that may complete h.
func (m *Manager) isRecallDue(n *File, h *handover) bool {
	if !h.isWakeUpPlanned.Load() {
		return n.handover.Load() == h
	} else if m.config.Cache.LockInode(m.incarnation.Lifetime, n.inode) != nil {
		return false
	}
	defer n.inode.Mutex.Unlock()
	return n.handover.Load() == h && n.inode.GetMode() == metacache.Exclusive
}

// PlanWakeUp precedes a release without a recall. It wakes the next node in the queue of the lock.
func (n *File) PlanWakeUp(operation *kv.Operation) {
	if h := n.handover.Load(); h != nil && !h.isWakeUpPlanned.Swap(true) {
		lock.PlanWakeUp(operation, n.inode.GetNumber(), h.successor)
	}
}
