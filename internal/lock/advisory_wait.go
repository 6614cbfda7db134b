package lock

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// cancellationDelay is how long a cancelled request continues while no other request is known to block it.
	cancellationDelay = 3 * time.Second
	// restartTimeout is how long a cancelled request keeps its position, for the restart of its system call after a signal.
	restartTimeout = 50 * time.Millisecond
)

// advisoryWaiter is a blocking request in a waiterGroup. Its fields are guarded by AdvisoryTable.mutex.
type advisoryWaiter struct {
	request meta.AdvisoryLock
	// call is nil from a cancellation until the restart, or until the boot time expiresAt.
	call      *lockCall
	expiresAt time.Duration
}

// lockCall is a call of Lock that waits.
type lockCall struct {
	advisory Advisory
	ctx      context.Context
	result   chan error
	// granting is held during each attempt to grant the lock, which a cancellation must await. It guards isCancelled.
	granting    wait.Mutex
	isCancelled bool
}

// Lock waits for a lock. The end of ctx cancels it at once only if another request blocks it.
func (a Advisory) Lock(ctx context.Context, request meta.AdvisoryLock) error {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		_ = wait.Sleep(delayed, cancellationDelay)
		cancel()
	})()
	err := a.lockWithoutQueue(delayed, request)
	if errors.Is(err, kv.ErrConflict) {
		err = a.waitInQueue(ctx, &lockCall{advisory: a, ctx: delayed, result: make(chan error, 1)}, request)
	}
	if errors.Is(err, context.Canceled) {
		return cmp.Or(ctx.Err(), err)
	}
	return err
}

// lockWithoutQueue returns kv.ErrConflict if the inode has a waiter or a conflicting lock.
func (a Advisory) lockWithoutQueue(ctx context.Context, request meta.AdvisoryLock) error {
	if a.findQueue() != nil {
		return kv.ErrConflict
	}
	state, err := a.getState(ctx)
	if err != nil {
		return err
	} else if len(state.queue) > 0 || !state.covers(request) || a.findConflict(state, HeldLock{request, a.incarnation.ID}) != nil {
		return kv.ErrConflict
	}
	return a.grantLock(ctx, state, request)
}

func (a Advisory) waitInQueue(ctx context.Context, call *lockCall, request meta.AdvisoryLock) error {
	q, group, w := a.addWaiter(call, request)
	select {
	case err := <-call.result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-call.result:
		return err
	case <-group.blocked:
	case <-call.ctx.Done():
	}
	call.granting.MustLock()
	defer call.granting.Unlock()
	if len(call.result) > 0 {
		return <-call.result
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	call.isCancelled, w.call, w.expiresAt = true, nil, a.incarnation.Now()+restartTimeout
	expiresAt := w.expiresAt
	time.AfterFunc(restartTimeout, func() { q.expireWaiter(group, w, expiresAt) })
	return ctx.Err()
}

func (a Advisory) findQueue() *advisoryQueue {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.queues[a.inode]
}

// addWaiter gives call the position of an equal request that was cancelled, or else the last one of its group.
func (a Advisory) addWaiter(call *lockCall, request meta.AdvisoryLock) (*advisoryQueue, *waiterGroup, *advisoryWaiter) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	q := a.queues[a.inode]
	if q == nil {
		q = &advisoryQueue{Advisory: a.GetAdvisory(a.inode), listener: a.manager.addListener(a.getQueueTopic()), drained: make(chan struct{})}
		a.queues[a.inode] = q
		wait.Go(q.serveWaiters)
	}
	group := q.findOrAddGroup(request)
	if a.IsHolder || !slices.ContainsFunc(group.waiters, func(w *advisoryWaiter) bool { return w.call != nil }) {
		wait.Signal(q.listener.wakeUps)
	}
	index := slices.IndexFunc(group.waiters, func(w *advisoryWaiter) bool { return w.call == nil && w.request == request })
	if index < 0 {
		index, group.waiters = len(group.waiters), append(group.waiters, &advisoryWaiter{request: request})
	}
	group.waiters[index].call = call
	return q, group, group.waiters[index]
}

// expireWaiter removes w, unless it was restarted after the cancellation that set expiresAt.
func (q *advisoryQueue) expireWaiter(group *waiterGroup, w *advisoryWaiter, expiresAt time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if w.call == nil && w.expiresAt == expiresAt {
		if group.waiters = removeElement(group.waiters, w); len(group.waiters) == 0 || w.request == group.storedRequest {
			wait.Signal(q.listener.wakeUps)
		}
	}
}
