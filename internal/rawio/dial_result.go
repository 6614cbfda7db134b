package rawio

import (
	"context"
	"errors"
	"sync/atomic"
)

// DialResult remembers whether the latest attempt to connect to a server has failed. It is safe for concurrent use.
type DialResult struct{ hasFailed atomic.Bool }

// Record takes the result of an attempt with ctx. It ignores one that was canceled.
func (r *DialResult) Record(ctx context.Context, err error) {
	if err == nil || !errors.Is(ctx.Err(), context.Canceled) {
		r.hasFailed.Store(err != nil)
	}
}

// HasFailed is false before the first attempt.
func (r *DialResult) HasFailed() bool { return r.hasFailed.Load() }
