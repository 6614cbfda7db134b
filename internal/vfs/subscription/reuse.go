package subscription

import (
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	subscriptionReusePeriod = 250 * time.Millisecond
	// closesBeforeReuse exceeds those of a program that writes a file and then opens it to set its mode or to check it.
	closesBeforeReuse = 4
)

// subscriptionReuse is guarded by subscription.mutex.
type subscriptionReuse struct {
	// closedAt is the time of the last close of a subscribed file, which ended a series of closeCount.
	closedAt   time.Duration
	closeCount int32
	isKept     bool
}

// KeepReusedSubscription precedes the close of a readable handle. After several under a key, less than subscriptionReusePeriod apart,
// the node itself counts as a reader for that long. A program that polls a changing file then needs no commits for each open.
// Each close extends that time for an append-only key. Any other must end, or one reader would have an appender notified of every save.
func (m *Manager) KeepReusedSubscription(n *File) {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.manager != m {
		return
	}
	now := m.incarnation.Now()
	if now-u.reuse.closedAt > subscriptionReusePeriod {
		u.reuse.closeCount = 0
	}
	u.reuse.closedAt, u.reuse.closeCount = now, min(u.reuse.closeCount+1, closesBeforeReuse)
	if u.reuse.isKept || u.reuse.closeCount < closesBeforeReuse {
		return
	}
	u.reuse.isKept, u.readerCount = true, u.readerCount+1
	m.config.Table.Retain(n.inode)
	go func() {
		defer m.config.Table.Release(n.inode)
		for delay := subscriptionReusePeriod; delay > 0; delay = m.tryEndReuse(n) {
			_ = wait.Sleep(m.incarnation.Lifetime, delay)
		}
	}()
}

// tryEndReuse returns the time for which the subscription is still kept, or 0 once it is not.
func (m *Manager) tryEndReuse(n *File) (remaining time.Duration) {
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if remaining = u.reuse.closedAt + subscriptionReusePeriod - m.incarnation.Now(); remaining > 0 && u.isKeyAppendOnly && m.incarnation.Lifetime.Err() == nil {
		return remaining
	}
	u.reuse.isKept, u.readerCount = false, u.readerCount-1
	u.releaseIfClosed(n)
	return 0
}
