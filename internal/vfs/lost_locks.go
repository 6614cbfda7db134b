package vfs

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	changePollInterval = 10 * time.Millisecond
	admissionTimeout   = 500 * time.Millisecond
)

// A program may use an advisory lock to protect any file or name. So the Kernel ends the holders of lost locks before the next session
// serves, which also follows the end of every change that was admitted earlier.

// LostLock describes the advisory locks that a handle had when its session ended.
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

// IsFenced waits until the locks of the session are valid, and reports whether it has ended instead.
func (a Admission) IsFenced(ctx context.Context) bool {
	return errors.Is(a.session.WaitUntilValid(ctx), kv.ErrFenced)
}

// End follows the last call of the change. It accepts the zero value.
func (a Admission) End() {
	if a.session != nil {
		a.session.admissionCount.Add(-1)
	}
}

// waitForAdmittedChanges follows the end of the session. If that had advisory locks, it precedes isAwaitingRejoin, so that each
// admitted change fails instead of waiting for the next session. A change can itself wait for a writeback, which then must fail too.
func waitForAdmittedChanges(ctx context.Context, s *session) {
	if !slices.ContainsFunc(s.fs.table.listAll(), func(n *inode) bool { return len(n.open.locks.ListAllRanges()) > 0 }) {
		return
	}
	for deadline := s.Now() + admissionTimeout; s.admissionCount.Load() > 0 && wait.Sleep(ctx, changePollInterval) == nil; {
		if s.Now() > deadline && !wait.IsClosed(s.discardsPages) {
			close(s.discardsPages)
		}
	}
}

func (o *openState) appendLockingHandles(locks []LostLock) []LostLock {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, h := range o.handles {
		if ranges := o.locks.ListRanges(&h.locks); len(ranges) > 0 {
			locks = append(locks, LostLock{h, ranges})
		}
	}
	return locks
}

// GetValidUntil returns a boot time before which no other node gets any lock of this one.
func (fs *FileSystem) GetValidUntil() time.Duration { return fs.session.Load().GetValidUntil() }

// SetLockObserver precedes the handle's first Lock.
func (h *Handle) SetLockObserver(observer LockObserver) {
	h.inode.open.locks.SetObserver(&h.locks, observer)
}
