package vfs

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// retainedPins lists this process's revoked incarnations whose pins still protect its open files. mutex is a leaf.
type retainedPins struct {
	mutex        sync.Mutex
	incarnations []uint64
}

// takeOver makes next pin every open file in the background, and then release the pins of lost and of earlier sessions.
func (r *retainedPins) takeOver(lost, next *session) {
	r.mutex.Lock()
	r.incarnations = append(r.incarnations, lost.ID)
	r.mutex.Unlock()
	isDone := false
	next.Repeat("pin open files again", maintenanceInterval, func(ctx context.Context) error {
		if isDone {
			return nil
		}
		err := next.runOnMatchingInodes(func(n *inode) bool { return n.open.countHandles() > 0 }, func(n *inode) error {
			if err := next.pin(ctx, n); !isGone(err) && !errors.Is(err, meta.ErrCorrupt) {
				return err
			}
			return nil
		})
		if err == nil {
			err = r.releaseBefore(ctx, next)
		}
		isDone = err == nil
		return err
	})
}

// releaseBefore releases the pins of the incarnations that preceded that of s.
func (r *retainedPins) releaseBefore(ctx context.Context, s *session) error {
	r.mutex.Lock()
	earlier := slices.DeleteFunc(slices.Clone(r.incarnations), func(id uint64) bool { return id >= s.ID })
	r.mutex.Unlock()
	if len(earlier) == 0 {
		return nil
	}
	isEarlier := func(id uint64) bool { return slices.Contains(earlier, id) }
	if err := membership.ReleasePins(ctx, s.Client, isEarlier); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnations = slices.DeleteFunc(r.incarnations, isEarlier)
	return nil
}
