package vfs

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrStalled reports that a removal has had no effect, because a lock stayed with another node for
// RemovalOptions.StallTimeout.
var ErrStalled = errors.New("another node has not released a lock")

// RemovalOptions adapt an unlink, rmdir or rename to the kernel. The zero value changes nothing.
type RemovalOptions struct {
	// Victim, if not 0, makes the call fail with ErrRebound unless the removed name leads to this inode.
	Victim uint64
	// RejectsLinkedFile makes the call fail with ErrRebound if the removed name is not the inode's only one.
	RejectsLinkedFile bool
	// UID is checked against the owners of a sticky directory and its entry, unless IsPrivileged is nil or
	// reports true.
	UID          uint32
	IsPrivileged func() bool
	// StallTimeout, if not 0, limits the wait for other nodes' locks.
	StallTimeout time.Duration
	// Reservation, if not nil, is consumed.
	Reservation *Reservation
}

// Name is an entry of a directory.
type Name struct {
	Parent uint64
	Name   string
}

// Reservation holds the turns of the inodes that some names lead to, so no other node locks those
// inodes or rebinds the names. Whoever swaps out turns owns them.
type Reservation struct {
	session *session
	turns   atomic.Pointer[map[*inode]*lock.Turn]
}

// Reserve waits for the locks that a removal of source, or its rename to target, has to recall. Other
// nodes wait until the result is consumed or released. It is empty if source does not exist.
func (fs *FileSystem) Reserve(ctx context.Context, source, target Name) (*Reservation, error) {
	s, err := fs.getSession(ctx)
	if err != nil {
		return nil, err
	}
	t := &transaction{session: s, ctx: ctx, isFresh: true}
	for {
		err := t.reserveNames(nameKey{source.Parent, source.Name}, nameKey{target.Parent, target.Name})
		if t.releaseReferences(); err == nil {
			reservation := &Reservation{session: s}
			reservation.turns.Store(&t.turns)
			return reservation, nil
		} else if !errors.Is(err, kv.ErrConflict) {
			t.releaseTurns()
			return nil, err
		}
	}
}

// reserveNames returns kv.ErrConflict after a wait, during which the names may have been rebound.
func (t *transaction) reserveNames(source, target nameKey) error {
	bindings, err := t.resolve(source, target)
	if err != nil || bindings[0].inode == nil {
		t.releaseTurns()
		return err
	}
	inodes := []*inode{bindings[0].inode, t.acquire(meta.GetChildrenLock(source.parent)), t.acquire(meta.GetChildrenLock(target.parent))}
	if other := bindings[1].inode; other != nil {
		inodes = append(inodes, other)
	}
	inodes = slices.Compact(sortInodes(inodes...))
	if !slices.ContainsFunc(inodes, func(n *inode) bool { return t.turns[n] == nil }) {
		return nil
	}
	// A rename that has a turn takes the source as published. Appends may queue behind a turn.
	if t.releaseTurns(); source != target {
		if err := t.session.publishBeforeChange(t.ctx, bindings[0].inode); err != nil {
			return err
		}
	}
	if err := t.waitForTurns(inodes); err != nil {
		return err
	}
	return kv.ErrConflict
}

// Release gives up the reservation, unless it was consumed.
func (r *Reservation) Release() {
	if turns := r.turns.Swap(nil); turns != nil {
		(&transaction{session: r.session, turns: *turns}).releaseTurns()
	}
}

// transactRemoval is transact under options.
func (s *session) transactRemoval(ctx context.Context, options RemovalOptions, plan func(*transaction) error) error {
	var stallsAt time.Duration
	isStalled := false
	return s.transact(ctx, func(t *transaction) error {
		if isStalled {
			return ErrStalled
		}
		if r := options.Reservation; t.attempt == 0 && r != nil && r.session == s {
			if turns := r.turns.Swap(nil); turns != nil {
				t.turns = *turns
			}
		}
		if t.attempt == 0 && options.StallTimeout > 0 {
			t.isTurnObsolete = func() bool {
				if stallsAt == 0 {
					stallsAt = s.Now() + options.StallTimeout
				}
				isStalled = s.Now() >= stallsAt
				return isStalled
			}
		}
		return plan(t)
	})
}
