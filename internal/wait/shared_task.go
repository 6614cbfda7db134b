package wait

import (
	"context"
	"sync/atomic"
)

// SharedTask runs a task that brings some state up to a version. One run at a time serves all waiting callers. The zero value is ready.
type SharedTask struct {
	version atomic.Int64
	// done is non-nil during a run, and closed after it.
	done atomic.Pointer[chan struct{}]
}

// GetVersion returns the highest version that a run has reached.
func (t *SharedTask) GetVersion() int64 { return t.version.Load() }

// IsRunning reports whether a run is in progress.
func (t *SharedTask) IsRunning() bool { return t.done.Load() != nil }

// RunUntil returns once a run has reached minVersion, or with the result of the caller's own run of task.
func (t *SharedTask) RunUntil(ctx context.Context, minVersion int64, task func() (version int64, err error)) error {
	for done := make(chan struct{}); t.version.Load() < minVersion; {
		if running := t.done.Load(); running != nil {
			select {
			case <-*running:
			case <-ctx.Done():
				return ctx.Err()
			}
		} else if t.done.CompareAndSwap(nil, &done) {
			version, err := task()
			if err == nil {
				t.version.Store(max(t.version.Load(), version, minVersion))
			}
			t.done.Store(nil)
			close(done)
			return err
		}
	}
	return nil
}
