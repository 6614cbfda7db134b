package subscription

import (
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// deferredLeaseCount is the time from an open under a read lease to its subscription, in lease durations.
const deferredLeaseCount = 4

type leasedReader struct {
	inode *File
	dueAt time.Duration
}

// subscriptionTimer has the open files whose subscriptions a recorded read lease defers. The store reports that lease
// to writers until the node's read horizon has passed it, so the lease itself may expire, and the key be late by any time.
type subscriptionTimer struct {
	// mutex is taken after that of a subscription.
	mutex   sync.Mutex
	readers []leasedReader
	// timer is not stopped when readers becomes empty, so that most opens leave it unchanged.
	timer   *time.Timer
	isArmed bool
}

func (t *subscriptionTimer) addReader(m *Manager, n *File, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readers = append(t.readers, leasedReader{n, m.incarnation.Now() + delay})
	if t.timer == nil {
		t.timer = time.AfterFunc(delay, m.subscribeLeasedReaders)
	} else if !t.isArmed {
		t.timer.Reset(delay)
	}
	t.isArmed = true
}

func (t *subscriptionTimer) removeReader(n *File) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readers = slices.DeleteFunc(t.readers, func(reader leasedReader) bool { return reader.inode == n })
}

func (t *subscriptionTimer) takeDueReaders(now time.Duration) (due []*File) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readers = slices.DeleteFunc(t.readers, func(reader leasedReader) bool {
		if reader.dueAt <= now {
			due = append(due, reader.inode)
		}
		return reader.dueAt <= now
	})
	if t.isArmed = len(t.readers) > 0; t.isArmed {
		t.timer.Reset(t.readers[0].dueAt - now)
	}
	return due
}

func (m *Manager) subscribeLeasedReaders() {
	for _, n := range m.leasedReaders.takeDueReaders(m.incarnation.Now()) {
		n.subscription.timer.CompareAndSwap(&m.leasedReaders, nil)
		m.SubscribeInBackground(n)
	}
}

// deferSubscription reports whether leased, which may be nil, allows the subscription of n to wait, and if so sets the
// timer for it. leased must have been current after AddReader, so that each notification of a change finds the reader.
func (m *Manager) deferSubscription(n *File, leased *metacache.LeasedEntry) bool {
	// The creator of a file does not ask for former holders, and an earlier lease is recorded for another incarnation.
	if leased == nil || leased.Record.Writer != 0 || !leased.IsRecorded || leased.GetRequestTime() < m.startedAt {
		return false
	}
	u := &n.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.readerCount == 0 || u.hasKey(m) {
		return true
	} else if u.manager == m || u.mayHaveAppendOnlyKey() || n.inode.GetMode() != metacache.Unlocked || !u.holdLease(m, leased.Revision) {
		return false
	}
	// A later open does not postpone the subscription.
	if u.timer.Swap(&m.leasedReaders) != &m.leasedReaders {
		m.leasedReaders.addReader(m, n, deferredLeaseCount*leased.Duration)
	}
	return true
}
