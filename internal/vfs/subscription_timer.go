package vfs

import (
	"slices"
	"sync"
	"time"
)

// deferredLeaseCount is the time from an open under a read lease to its subscription, in lease durations.
const deferredLeaseCount = 4

type leasedReader struct {
	inode *inode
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

func (t *subscriptionTimer) addReader(s *session, n *inode, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readers = append(t.readers, leasedReader{n, s.Now() + delay})
	if t.timer == nil {
		t.timer = time.AfterFunc(delay, s.subscribeLeasedReaders)
	} else if !t.isArmed {
		t.timer.Reset(delay)
	}
	t.isArmed = true
}

func (t *subscriptionTimer) removeReader(n *inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.readers = slices.DeleteFunc(t.readers, func(reader leasedReader) bool { return reader.inode == n })
}

func (t *subscriptionTimer) takeDueReaders(now time.Duration) (due []*inode) {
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

func (s *session) subscribeLeasedReaders() {
	for _, n := range s.leasedReaders.takeDueReaders(s.Now()) {
		n.kernel.subscription.timer.CompareAndSwap(&s.leasedReaders, nil)
		s.subscribeInBackground(n)
	}
}

// deferSubscription reports whether leased, which may be nil, allows the subscription of n to wait, and if so sets the
// timer for it. leased must have been current after countReader, so that each notification of a change finds the reader.
func (s *session) deferSubscription(n *inode, leased *leasedEntry) bool {
	// The creator of a file does not ask for former holders, and an earlier lease is recorded for another incarnation.
	if leased == nil || leased.record.Writer != 0 || !leased.IsRecorded || leased.expiresAt-leased.Duration < s.startedAt {
		return false
	}
	u := &n.kernel.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.readerCount == 0 || u.session == s {
		return true
	} else if n.getMode() != unlocked || !u.holdLease(s, leased.revision) {
		return false
	}
	// A later open does not postpone the subscription.
	if u.timer.Swap(&s.leasedReaders) != &s.leasedReaders {
		s.leasedReaders.addReader(s, n, deferredLeaseCount*leased.Duration)
	}
	return true
}
