package vfs

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	criticalSectionTimeout = 100 * time.Millisecond
	criticalSectionPoll    = 10 * time.Millisecond
)

var errAdvisoryLockLost = errors.New("an advisory lock was lost with the node's lease")

// lockOwner is a process or open file that may hold advisory locks.
type lockOwner struct {
	id      uint64
	isFlock bool
}

func (s *session) getAdvisory(n *inode) lock.Advisory {
	return s.advisories.GetAdvisory(n.number)
}

// waitForCriticalSection delays the recall of a mapped file while a program changes it under an exclusive
// advisory lock. The other node's program would find it locked, and the pages would have to come back.
func (s *session) waitForCriticalSection(n *inode) {
	deadline := s.Now() + criticalSectionTimeout
	for n.getMode() == exclusive && n.open.hasMapping() && s.getAdvisory(n).HasRecentExclusiveLock() && s.Now() < deadline {
		if wait.Sleep(s.Lifetime, criticalSectionPoll) != nil {
			return
		}
	}
}

// FindConflictingLock returns a lock that prevents request, or nil. Its PID is 0 if another node holds it.
func (h *Handle) FindConflictingLock(ctx context.Context, request meta.AdvisoryLock) (*meta.AdvisoryLock, error) {
	s, err := h.getSession(ctx)
	if err != nil {
		return nil, err
	}
	conflict, err := s.getAdvisory(h.inode).FindConflict(ctx, request)
	if conflict == nil {
		return nil, err
	}
	if conflict.Incarnation != s.ID {
		conflict.PID = 0
	}
	return &conflict.AdvisoryLock, err
}

// Lock acquires or converts an advisory lock. Unless isBlocking, a conflict is syscall.EAGAIN.
func (h *Handle) Lock(ctx context.Context, request meta.AdvisoryLock, isBlocking bool) error {
	s, err := h.getSession(ctx)
	if err != nil {
		return err
	}
	owner, advisory := lockOwner{request.Owner, request.IsFlock}, s.getAdvisory(h.inode)
	if h.inode.open.isLockOwner(owner) {
		// A conversion can let another node in. Like Linux, flock gives up its old lock first.
		if err = h.Sync(s.Lifetime); err == nil && request.IsFlock {
			err = advisory.UnlockOtherType(s.Lifetime, request)
		}
		if err != nil {
			return err
		}
	}
	if isBlocking {
		err = advisory.Lock(ctx, request)
	} else {
		err = advisory.TryLock(ctx, request)
	}
	if err != nil {
		return err
	}
	h.inode.open.mutex.Lock()
	defer h.inode.open.mutex.Unlock()
	if s.Lifetime.Err() != nil {
		return errAdvisoryLockLost
	}
	if h.lockOwners == nil {
		h.lockOwners = map[lockOwner]struct{}{}
	}
	h.lockOwners[owner] = struct{}{}
	return nil
}

// Unlock publishes the file's buffered writes, then releases a range.
func (h *Handle) Unlock(request meta.AdvisoryLock) error {
	owner, o := lockOwner{request.Owner, request.IsFlock}, &h.inode.open
	if !o.isLockOwner(owner) {
		return h.getFailure()
	}
	s := h.fs.session.Load()
	var syncErr error
	// The next holder is likely to write, and then needs no recall.
	publish := func(hasRemoteWaiter bool) {
		syncErr = cmp.Or(syncErr, h.syncInterruptibly(s.Lifetime, h.inode.dropLockIf(hasRemoteWaiter)))
	}
	if err := s.getAdvisory(h.inode).Unlock(s.Lifetime, request, publish); err != nil {
		return err
	}
	if request.Start == 0 && request.End == math.MaxInt64 {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		for _, other := range o.handles {
			delete(other.lockOwners, owner)
		}
	}
	return syncErr
}

func (h *Handle) unlockAll(owner lockOwner) error {
	return h.Unlock(meta.AdvisoryLock{Owner: owner.id, IsFlock: owner.isFlock, End: math.MaxInt64})
}

// listLockOwners returns the owners that locked through the handle and have not closed the file
// since. When the handle closes, these are its flock and open file description locks.
func (h *Handle) listLockOwners() []lockOwner {
	h.inode.open.mutex.Lock()
	defer h.inode.open.mutex.Unlock()
	return slices.Collect(maps.Keys(h.lockOwners))
}

func (o *openState) isLockOwner(owner lockOwner) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.ContainsFunc(o.handles, func(h *Handle) bool {
		_, isOwner := h.lockOwners[owner]
		return isOwner
	})
}
