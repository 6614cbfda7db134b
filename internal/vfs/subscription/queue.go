package subscription

import (
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
)

const (
	// maxRunningNotifications limits the threads that refresh the kernel, which compete with the heartbeat for the processors.
	maxRunningNotifications = 16
	// notificationSlotTimeout is how long a notification counts as running. One that takes longer may be waiting for a node
	// that waits for a later notification.
	notificationSlotTimeout = 250 * time.Millisecond
)

// Queue serves each version of a notification key once at a time, although every heartbeat reports it.
type Queue struct {
	slots chan struct{}
	// pending has a notificationVersion for each notification that is queued or running.
	pending sync.Map
}

type notificationVersion struct {
	key      string
	revision int64
}

// NewQueue starts no goroutine.
func NewQueue() *Queue {
	return &Queue{slots: make(chan struct{}, maxRunningNotifications)}
}

// Add calls serve on another goroutine.
func (q *Queue) Add(notification kv.Pair, serve func(kv.Pair)) {
	version := notificationVersion{notification.Key, notification.ModRevision}
	if _, isPending := q.pending.LoadOrStore(version, nil); isPending {
		return
	}
	go func() {
		defer q.pending.Delete(version)
		q.slots <- struct{}{}
		timer := time.AfterFunc(notificationSlotTimeout, func() { <-q.slots })
		if serve(notification); timer.Stop() {
			<-q.slots
		}
	}()
}
