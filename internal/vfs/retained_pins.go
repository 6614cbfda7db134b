package vfs

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// retainedPins lists this process's incarnations whose pins are not released yet. Those of failed joins are included,
// because their fence also retains a horizon. mutex is a leaf.
type retainedPins struct {
	mutex        sync.Mutex
	incarnations []uint64
	// losses must be stored before that release, after which other nodes take them for those of a crash.
	losses []lostWriter
	// areaOwners has the closed incarnations that have kept their areas.
	areaOwners []uint64
}

func (r *retainedPins) addAreas(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.areaOwners = append(r.areaOwners, id)
}

func (r *retainedPins) releaseAreas(ctx context.Context, s *session) error {
	r.mutex.Lock()
	owners := slices.Clone(r.areaOwners)
	r.mutex.Unlock()
	if len(owners) == 0 {
		return nil
	} else if err := membership.ReleaseAreas(ctx, s.Client, owners); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.areaOwners = slices.DeleteFunc(r.areaOwners, func(id uint64) bool { return slices.Contains(owners, id) })
	return nil
}

// lostWriter is an incarnation whose revocation has marked an inode.
type lostWriter struct{ inode, incarnation uint64 }

func (r *retainedPins) addLoss(loss lostWriter) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.losses = append(r.losses, loss)
}

// storeLosses records in each marked inode that its writer's process has survived.
func (r *retainedPins) storeLosses(ctx context.Context, s *session) error {
	r.mutex.Lock()
	losses := slices.Clone(r.losses)
	r.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(leaveConcurrency)
	for _, loss := range losses {
		group.Go(func() error { return loss.store(ctx, s) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.losses = r.losses[len(losses):]
	return nil
}

func (l lostWriter) store(ctx context.Context, s *session) error {
	if err := s.appendLog.MarkIfAppenderRevoked(ctx, meta.ClassAppender.Key(l.inode, l.incarnation)); err != nil {
		return err
	}
	n := s.fs.table.acquire(l.inode)
	defer s.fs.table.release(n)
	err := s.transactions.Run(ctx, func(t *txn.Transaction) error {
		records, err := t.Edit(&n.Inode)
		if err == nil {
			completeness.NoteSurvivor(records[0], l.incarnation)
		}
		return err
	})
	if metacache.IsGone(err) || errors.Is(err, meta.ErrCorrupt) {
		return nil
	}
	return err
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
			if err := next.pins.Pin(ctx, &n.pin); !metacache.IsGone(err) && !errors.Is(err, meta.ErrCorrupt) {
				return err
			}
			return nil
		})
		if err == nil {
			err = r.storeLosses(ctx, next)
		}
		if err == nil {
			err = r.releaseBefore(ctx, next)
		}
		isDone = err == nil && len(r.listBefore(next)) == 0
		return err
	})
}

// releaseBefore releases the pins of the incarnations that preceded that of s, except those whose fence is still to come.
func (r *retainedPins) releaseBefore(ctx context.Context, s *session) error {
	if err := r.releaseAreas(ctx, s); err != nil {
		return err
	}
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
