package vfs

import (
	"context"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const changePollInterval = 10 * time.Millisecond

// LostLock describes the advisory locks that a handle had when its session ended.
//
// A program may use such a lock to protect any file or name. So the Kernel learns of it before the next session
// starts, and after the end of every change that was admitted without that knowledge.
type LostLock struct {
	Handle *Handle
	Ranges meta.AdvisoryLocks
}

// Admission keeps the calls of one request in the session that has admitted it, if that session loses advisory locks.
type Admission struct{ session *session }

// AdmitChange waits for a session. After it has returned, the Kernel knows of each lock that was lost before
// the caller's change can take effect. The caller must End the admission.
func (fs *FileSystem) AdmitChange(ctx context.Context) (Admission, error) {
	s, err := fs.getSession(ctx)
	if err != nil {
		return Admission{}, err
	}
	if s.admissionCount.Add(1); s.Lifetime.Err() != nil {
		s.admissionCount.Add(-1)
		return Admission{}, kv.ErrFenced
	}
	return Admission{s}, nil
}

// End follows the last call of the change. It accepts the zero value.
func (a Admission) End() {
	if a.session != nil {
		a.session.admissionCount.Add(-1)
	}
}

// reportLostLocks follows the end of the session. It must precede isAwaitingRejoin, so that each admitted change fails
// instead of waiting for the next session.
func (s *session) reportLostLocks(ctx context.Context) error {
	var locks []LostLock
	for _, n := range s.fs.table.listAll() {
		locks = n.open.appendLockingHandles(locks)
	}
	if len(locks) == 0 {
		return nil
	}
	for s.admissionCount.Load() > 0 {
		if err := wait.Sleep(ctx, changePollInterval); err != nil {
			return err
		}
	}
	s.fs.config.Kernel.NoteLostLocks(locks)
	return nil
}

func (o *openState) appendLockingHandles(locks []LostLock) []LostLock {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, h := range o.handles {
		if len(h.lockedRanges) > 0 {
			locks = append(locks, LostLock{h, slices.Clone(h.lockedRanges)})
		}
	}
	return locks
}

// HasAdvisoryLock reports whether the handle has a lock that matches.
func (h *Handle) HasAdvisoryLock(matches func(meta.AdvisoryLock) bool) bool {
	h.inode.open.mutex.Lock()
	defer h.inode.open.mutex.Unlock()
	return slices.ContainsFunc(h.lockedRanges, matches)
}

// LockObserver follows the advisory locks of one handle.
type LockObserver interface {
	// SetLocked follows each grant and release, also one through another handle of the same owner. It does not follow
	// a loss, because the program still relies on that lock. It must not call the file system.
	SetLocked(isLocked bool)
}

// SetLockObserver precedes the handle's first Lock.
func (h *Handle) SetLockObserver(observer LockObserver) {
	h.inode.open.mutex.Lock()
	defer h.inode.open.mutex.Unlock()
	h.lockObserver = observer
}

// notifyLockObserver requires inode.open.mutex.
func (h *Handle) notifyLockObserver() {
	if h.lockObserver != nil {
		h.lockObserver.SetLocked(len(h.lockedRanges) > 0)
	}
}
