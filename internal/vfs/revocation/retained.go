// Package revocation stores what follows from the end of an incarnation: the marks of its files, and the release of the pins
// that it has retained.
//
// Lock order: Retained.mutex is the only lock, and nothing is called under it.
package revocation

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// Session is the incarnation that makes the changes, and its packages.
type Session struct {
	*membership.Incarnation
	Table        *metacache.Table
	Transactions *txn.Manager
	AppendLog    *appendlog.Log
}

// Retained lists this process's incarnations whose pins are not released yet. Those of failed joins are included,
// because their fence also retains a horizon.
type Retained struct {
	mutex        sync.Mutex
	incarnations []uint64
	// abandonedLeases are those of failed joins. A delayed request can make such an incarnation a member while its lease exists.
	abandonedLeases []int64
	// losses must be stored before that release, after which other nodes take them for those of a crash.
	losses []lostWriter
}

// lostWriter is an incarnation whose revocation has marked an inode.
type lostWriter struct{ inode, incarnation uint64 }

// AddLoss notes that the revocation of incarnation has marked inode.
func (r *Retained) AddLoss(inode, incarnation uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.losses = append(r.losses, lostWriter{inode, incarnation})
}

// StoreLosses records in each marked inode that its writer's process has survived.
func (r *Retained) StoreLosses(ctx context.Context, s Session) error {
	r.mutex.Lock()
	losses := slices.Clone(r.losses)
	r.mutex.Unlock()
	var group errgroup.Group
	group.SetLimit(markConcurrency)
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

func (l lostWriter) store(ctx context.Context, s Session) error {
	if err := s.AppendLog.MarkIfAppenderRevoked(ctx, meta.ClassAppender.Key(l.inode, l.incarnation)); err != nil {
		return err
	}
	n := s.Table.Acquire(l.inode)
	defer s.Table.Release(n)
	err := s.Transactions.Run(ctx, func(t *txn.Transaction) error {
		records, err := t.Edit(n)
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

// AddIncarnation precedes the join of id.
func (r *Retained) AddIncarnation(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.incarnations = append(r.incarnations, id)
}

// AddAbandonedLease follows a failed join.
func (r *Retained) AddAbandonedLease(lease int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.abandonedLeases = append(r.abandonedLeases, lease)
}

func (r *Retained) revokeAbandonedLeases(ctx context.Context, s Session) error {
	r.mutex.Lock()
	leases := slices.Clone(r.abandonedLeases)
	r.mutex.Unlock()
	for _, lease := range leases {
		if err := s.Client.RevokeLease(ctx, lease); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.abandonedLeases = slices.DeleteFunc(r.abandonedLeases, func(lease int64) bool { return slices.Contains(leases, lease) })
	return nil
}

// HasEarlier reports whether an incarnation before that of s may still have pins.
func (r *Retained) HasEarlier(s Session) bool { return len(r.listBefore(s)) > 0 }

func (r *Retained) listBefore(s Session) []uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.incarnations), func(id uint64) bool { return id >= s.ID })
}

// ReleaseBefore releases the pins of the incarnations that preceded that of s, except those whose fence is still to come.
func (r *Retained) ReleaseBefore(ctx context.Context, s Session) error {
	earlier := r.listBefore(s)
	if len(earlier) == 0 {
		return nil
	} else if err := r.revokeAbandonedLeases(ctx, s); err != nil {
		return err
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
