package vfs

import (
	"time"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/wait"
)

// A lapse of the validity, a fence and a reload each cause work for every open file. It runs in queues, which start nothing while the validity
// has lapsed, so that it cannot delay the heartbeat. Other nodes wait for notifications, and frees wait for keys, so neither queues behind refreshes.

const (
	// keyConcurrency is the number of pins and subscriptions that are written at once. They need no thread, and share transactions.
	keyConcurrency = 512
	// refreshConcurrency is the number of concurrent updates of the kernel's attributes, each of which occupies up to two threads.
	refreshConcurrency     = 8
	backgroundStallTimeout = 100 * time.Millisecond

	dirtyPageDropConcurrency  = 32
	dirtyPageDropStallTimeout = 5 * time.Second

	notificationConcurrency = 16
	// notificationStallTimeout is short, because a notification may be waiting for a node that waits for a later one.
	notificationStallTimeout = 16 * time.Millisecond
)

type backgroundQueues struct {
	keys, refreshes, dirtyPageDrops *wait.Queue
	notifications                   *subscription.Queue
	// adoptions has the refreshes for which the leave of a predecessor waits.
	adoptions *wait.Queue
}

func newBackgroundQueues(incarnation *membership.Incarnation) backgroundQueues {
	newQueue := func(limit int, stallTimeout time.Duration) *wait.Queue {
		// After the end of the incarnation, the remaining tasks fail at once.
		return wait.NewQueue(wait.NewLimiter(limit, stallTimeout), func() { _ = incarnation.WaitUntilValid(incarnation.Lifetime) })
	}
	return backgroundQueues{
		keys: newQueue(keyConcurrency, backgroundStallTimeout), refreshes: newQueue(refreshConcurrency, backgroundStallTimeout),
		dirtyPageDrops: wait.NewQueue(wait.NewLimiter(dirtyPageDropConcurrency, dirtyPageDropStallTimeout), func() {}), // They run only during a lapse.
		adoptions:      newQueue(refreshConcurrency, backgroundStallTimeout),
		notifications:  subscription.NewQueue(newQueue(notificationConcurrency, notificationStallTimeout)),
	}
}
