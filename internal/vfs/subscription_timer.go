package vfs

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
)

const (
	// subscriptionLeadTime is how long before the expiry of a read lease the commit of a subscription starts. It
	// need not cover the network, because the read took as long to reach the store as the commit does.
	subscriptionLeadTime = 10 * time.Millisecond
	// renewalMargin allows for a renewal that is slower than the average read.
	renewalMargin = 3 * time.Millisecond
)

// getRenewalLeadTime returns how long before its expiry a lease must be renewed to spare the subscription.
func getRenewalLeadTime(timing kv.Timing) time.Duration {
	return subscriptionLeadTime + timing.ReadLatency*5/4 + renewalMargin
}

type leasedReader struct {
	inode *inode
	dueAt time.Duration
}

// subscriptionTimer has the open files whose subscriptions a read lease defers. It renews a lease a few times, because a
// read costs less than the two commits of a subscription. The subscription never waits for a renewal.
type subscriptionTimer struct {
	// mutex is taken after that of a subscription.
	mutex   sync.Mutex
	readers []leasedReader
	timer   *time.Timer
	// firesAt is valid while readers is not empty.
	firesAt time.Duration
}

func (t *subscriptionTimer) addReader(s *session, n *inode, dueAt time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.readers = append(t.readers, leasedReader{n, dueAt}); len(t.readers) > 1 && t.firesAt <= dueAt {
		return
	}
	if t.firesAt = dueAt; t.timer == nil {
		t.timer = time.AfterFunc(dueAt-s.Now(), s.serveLeasedReaders)
	} else {
		t.timer.Reset(dueAt - s.Now())
	}
}

func (t *subscriptionTimer) removeReader(n *inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.readers = slices.DeleteFunc(t.readers, func(reader leasedReader) bool { return reader.inode == n }); len(t.readers) == 0 {
		t.timer.Stop()
	}
}

func (t *subscriptionTimer) takeDueReaders(now time.Duration) (due []*inode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.firesAt = now + time.Hour
	t.readers = slices.DeleteFunc(t.readers, func(reader leasedReader) bool {
		if reader.dueAt <= now {
			due = append(due, reader.inode)
		} else {
			t.firesAt = min(t.firesAt, reader.dueAt)
		}
		return reader.dueAt <= now
	})
	if len(t.readers) > 0 {
		t.timer.Reset(t.firesAt - now)
	}
	return due
}

func (s *session) serveLeasedReaders() {
	for _, n := range s.leasedReaders.takeDueReaders(s.Now()) {
		if !s.deferSubscription(n) {
			s.subscribeInBackground(n)
		}
	}
}

// deferSubscriptionForOpen is deferSubscription after the renewal of a lease that is about to end, just has, or is not recorded.
func (s *session) deferSubscriptionForOpen(ctx context.Context, n *inode) (isDeferred bool, err error) {
	leased, timing := n.leased.Load(), s.Client.GetTiming()
	if leased != nil && (!leased.IsRecorded || leased.expiresAt-s.Now() < min(getRenewalLeadTime(timing), timing.LeaseDuration/2)) && s.isRenewable(leased) {
		if _, err := s.renewLease(ctx, n, leased); err != nil {
			return false, err
		}
	}
	return s.deferSubscription(n), nil
}

// deferSubscription reports whether a read lease allows the subscription of n to wait, and if so sets the timer for it.
func (s *session) deferSubscription(n *inode) bool {
	leased, now := s.getLeasedEntry(n), s.Now()
	// A writer that has the lock already could commit at the instant at which the lease expires.
	if leased == nil || leased.record.Writer != 0 || leased.expiresAt-subscriptionLeadTime <= now {
		return false
	}
	// If the subscription is late, a writer must learn of this incarnation from the store's record of the lease.
	if !leased.IsRecorded || leased.expiresAt-leased.Duration < s.startedAt {
		return false
	}
	timing, dueAt := s.Client.GetTiming(), leased.expiresAt-subscriptionLeadTime
	// With a very long round trip, a renewed lease would be due again on arrival.
	if leadTime := getRenewalLeadTime(timing); leased.renewalCount < maxRenewalCount && leadTime+2*renewalMargin < timing.LeaseDuration-timing.ReadLatency {
		if now < leased.expiresAt-leadTime {
			dueAt = leased.expiresAt - leadTime
		} else {
			s.runInBackground(n, &n.kernel.subscription.isRenewing, func() { _, _ = s.renewLease(s.Lifetime, n, leased) })
		}
	}
	u := &n.kernel.subscription
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.timer != nil {
		u.timer.removeReader(n)
	}
	if u.timer = nil; u.readerCount > 0 && u.session != s {
		u.timer = &s.leasedReaders
		u.timer.addReader(s, n, dueAt)
	}
	return true
}
