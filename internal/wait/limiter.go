package wait

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Limiter is a semaphore whose holders may be waiting for a later caller of Acquire. At its limit, it admits one more caller whenever every
// holder is older than stallTimeout. So blocked holders cannot deadlock the others, and add at most one holder in each stallTimeout.
type Limiter struct {
	limit        int
	stallTimeout time.Duration
	// firstWaiter is held by the caller that is admitted next.
	firstWaiter Mutex
	releases    chan struct{}

	// mutex is a leaf. admissionTimes has a time.Time for each holder, in ascending order.
	mutex          sync.Mutex
	admissionTimes list.List
}

// NewLimiter requires a positive limit.
func NewLimiter(limit int, stallTimeout time.Duration) *Limiter {
	return &Limiter{limit: limit, stallTimeout: stallTimeout, releases: make(chan struct{}, 1)}
}

// Acquire admits its callers in order of arrival. It fails only with the error of ctx.
func (l *Limiter) Acquire(ctx context.Context) (release func(), _ error) {
	if err := l.firstWaiter.Lock(ctx); err != nil {
		return nil, err
	}
	defer l.firstWaiter.Unlock()
	for {
		holder, delay := l.tryAddHolder()
		if holder != nil {
			return func() { l.removeHolder(holder) }, nil
		}
		select {
		case <-l.releases:
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// tryAddHolder returns nil, and the time until the newest holder is stalled, if the caller must wait.
func (l *Limiter) tryAddHolder() (holder *list.Element, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.admissionTimes.Len() >= l.limit {
		if delay = l.stallTimeout - time.Since(l.admissionTimes.Back().Value.(time.Time)); delay > 0 {
			return nil, delay
		}
	}
	return l.admissionTimes.PushBack(time.Now()), 0
}

func (l *Limiter) removeHolder(holder *list.Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.admissionTimes.Remove(holder)
	Signal(l.releases)
}
