// Package retention decides which failed publications keep their data, and repeats them.
//
// A member never discards data that a write has accepted because a resource is missing: a disk that answers, free blocks, or
// room in the key store. The data stays in its buffer, under the file's lock or appender key, until a later attempt publishes it,
// the file is removed or truncated to size 0, or the incarnation ends.
//
// The package has no mutex. A caller of Retry holds no lock between attempts, so that calls which free space can run.
package retention

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/wait"
)

// RetryDelay is the time between two attempts of Retry.
const RetryDelay = 250 * time.Millisecond

// Cause is the resource that a publication lacks.
type Cause int32

// The causes. With None, no data is retained.
const (
	None Cause = iota
	DiskUnavailable
	NoBlocks
	StoreFull
)

// Classify returns the resource whose lack has caused err, or None if a repetition cannot succeed.
func Classify(err error) Cause {
	switch {
	case errors.Is(err, kv.ErrFenced):
		return None
	case errors.Is(err, kv.ErrStoreFull):
		return StoreFull
	case errors.Is(err, chunkio.ErrDiskUnavailable): // It can wrap the ENOSPC of a thinly provisioned disk.
		return DiskUnavailable
	case errors.Is(err, syscall.ENOSPC):
		return NoBlocks
	}
	return None
}

// retainedError is the failure of a publication whose data is kept.
type retainedError struct{ cause error }

func (e retainedError) Error() string { return "buffered writes await publication: " + e.cause.Error() }
func (e retainedError) Unwrap() error { return e.cause }

// GetCause returns None unless err wraps a result of State.Retain or Postpone.
func GetCause(err error) Cause {
	if retained, isRetained := errors.AsType[retainedError](err); isRetained {
		return Classify(retained.cause)
	}
	return None
}

// Postpone makes Retry repeat an attempt that has failed with err before it had an effect, unless Classify returns None.
func Postpone(err error) error {
	if Classify(err) == None || GetCause(err) != None {
		return err
	}
	return retainedError{err}
}

// State tells whether the last publication of one buffer has failed. The caller serializes Retain and Clear.
type State struct{ cause atomic.Int32 }

// GetCause returns the cause of the last failure, or None.
func (s *State) GetCause() Cause { return Cause(s.cause.Load()) }

// Retain records that the buffer of inode is kept after err, for which Classify must not return None. It returns the error
// for the caller of the publication.
func (s *State) Retain(inode uint64, err error) error {
	if cause := int32(Classify(err)); s.cause.Swap(cause) != cause {
		slog.Warn("cannot publish buffered writes; keeping them and retrying", "inode", inode, "error", err)
	}
	return retainedError{err}
}

// Clear follows the publication or loss of the buffer.
func (s *State) Clear() { s.cause.Store(int32(None)) }

// Retry calls attempt again while that retains its data and shouldWait, which may be nil, reports true for the cause.
// It returns the result of the last attempt, or the error of ctx.
func Retry(ctx context.Context, shouldWait func(Cause) bool, attempt func() error) error {
	for {
		err := attempt()
		if cause := GetCause(err); cause == None || (shouldWait != nil && !shouldWait(cause)) {
			return err
		} else if err := wait.Sleep(ctx, RetryDelay); err != nil {
			return err
		}
	}
}
