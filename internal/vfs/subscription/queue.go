package subscription

import (
	"sync"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/wait"
)

// Queue serves each version of a notification key once at a time, although every heartbeat reports it.
type Queue struct {
	tasks *wait.Queue
	// pending has a notificationVersion for each notification that is queued or running.
	pending sync.Map
}

type notificationVersion struct {
	key      string
	revision int64
}

// NewQueue starts no goroutine.
func NewQueue(tasks *wait.Queue) *Queue { return &Queue{tasks: tasks} }

// Add calls serve on another goroutine.
func (q *Queue) Add(notification kv.Pair, serve func(kv.Pair)) {
	q.AddInTwoParts(notification, func(notification kv.Pair) func() {
		serve(notification)
		return nil
	})
}

// AddInTwoParts is Add for a serve whose result, unless it is nil, completes it without a slot of the queue. That part must need no thread.
func (q *Queue) AddInTwoParts(notification kv.Pair, serve func(kv.Pair) (complete func())) {
	version := notificationVersion{notification.Key, notification.ModRevision}
	if _, isPending := q.pending.LoadOrStore(version, nil); isPending {
		return
	}
	q.tasks.Go(func() {
		complete := serve(notification)
		if complete == nil {
			q.pending.Delete(version)
			return
		}
		wait.Go(func() {
			defer q.pending.Delete(version)
			complete()
		})
	})
}
