package vfs

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// retainedPins lists this process's incarnations whose pins are not released yet. Those of failed joins are included,
// because their fence also retains a horizon. mutex is a leaf.
type retainedPins struct {
	mutex        sync.Mutex
	incarnations []uint64
}

func (r *retainedPins) addIncarnation(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnations = append(r.incarnations, id)
}

func (r *retainedPins) listBefore(s *session) []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.incarnations), func(id uint64) bool { return id >= s.ID })
}

// takeOver makes next pin every open file in the background, and then release the pins of earlier incarnations.
func (r *retainedPins) takeOver(next *session) {
	isDone := false
	next.Repeat("pin open files again", maintenanceInterval, func(ctx context.Context) error {
		if isDone {
			return nil
		}
		err := next.runOnMatchingInodes(func(n *inode) bool { return n.open.countHandles() > 0 }, func(n *inode) error {
			if err := next.pins.Pin(ctx, &n.pin); !isGone(err) && !errors.Is(err, meta.ErrCorrupt) {
				return err
			}
			return nil
		})
		if err == nil {
			err = r.releaseBefore(ctx, next)
		}
		isDone = err == nil && len(r.listBefore(next)) == 0
		return err
	})
}

// releaseBefore releases the pins of the incarnations that preceded that of s, except those whose fence is still to come.
func (r *retainedPins) releaseBefore(ctx context.Context, s *session) error {
	earlier := r.listBefore(s)
	if len(earlier) == 0 {
		return nil
	}
	members, err := membership.ListMembers(ctx, s.Client)
	if err != nil {
		return err
	}
	earlier = slices.DeleteFunc(earlier, func(id uint64) bool {
		return slices.ContainsFunc(members, func(member membership.Member) bool { return member.Incarnation == id })
	})
	isEarlier := func(id uint64) bool { return slices.Contains(earlier, id) }
	if err := membership.ReleasePins(ctx, s.Client, isEarlier); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnations = slices.DeleteFunc(r.incarnations, isEarlier)
	return nil
}
