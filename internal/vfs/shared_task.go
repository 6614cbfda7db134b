package vfs

import (
	"context"
	"sync/atomic"
)

// sharedTask runs a task that brings some state up to a revision. One run at a time serves all waiting callers.
type sharedTask struct {
	revision atomic.Int64
	// done is non-nil during a run, and closed after it.
	done atomic.Pointer[chan struct{}]
}

// runUntil returns once a run has reached minRevision, or with the result of the caller's own run of task.
func (t *sharedTask) runUntil(ctx context.Context, minRevision int64, task func() (revision int64, err error)) error {
	for done := make(chan struct{}); t.revision.Load() < minRevision; {
		if running := t.done.Load(); running != nil {
			select {
			case <-*running:
			case <-ctx.Done():
				return ctx.Err()
			}
		} else if t.done.CompareAndSwap(nil, &done) {
			revision, err := task()
			if err == nil {
				raiseTo(&t.revision, max(revision, minRevision))
			}
			t.done.Store(nil)
			close(done)
			return err
		}
	}
	return nil
}
