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
	version := notificationVersion{notification.Key, notification.ModRevision}
	if _, isPending := q.pending.LoadOrStore(version, nil); isPending {
		return
	}
	q.tasks.Go(func() {
		defer q.pending.Delete(version)
		serve(notification)
	})
}
