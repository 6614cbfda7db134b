package vfs

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	changePollInterval = 10 * time.Millisecond
	// admissionHoldTimeout ends the hold of later calls while an admitted change remains, which can be waiting for a kernel lock of one.
	admissionHoldTimeout = time.Second
)

// A program may use an advisory lock to protect any file or name. So the Kernel ends the holders of lost locks before the next session
// starts, which also follows the end of every change that was admitted earlier.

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

// failPendingCalls follows the end of the session, and sets isAwaitingRejoin.
func (s *session) failPendingCalls(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	releaseLaterCalls := sync.OnceFunc(s.fs.config.Kernel.HoldLaterCalls())
	defer releaseLaterCalls()
	if err := wait.Sleep(ctx, failurePeriod); err != nil {
		return err
	} else if err := s.reportLostLocks(ctx, releaseLaterCalls); err != nil {
		return err
	}
	s.isAwaitingRejoin.Store(true)
	return nil
}

// reportLostLocks follows the end of the session. It must precede isAwaitingRejoin, so that each admitted change fails
// instead of waiting for the next session.
func (s *session) reportLostLocks(ctx context.Context, releaseLaterCalls func()) error {
	locks := s.fs.listLostLocks()
	if len(locks) == 0 {
		return nil
	}
	s.fs.config.Kernel.NoteLostLocks(locks)
	defer time.AfterFunc(admissionHoldTimeout, releaseLaterCalls).Stop()
	for s.admissionCount.Load() > 0 {
		if err := wait.Sleep(ctx, changePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// listLostLocks decides which advisory locks the end of a session has lost: all of them.
func (fs *FileSystem) listLostLocks() (locks []LostLock) {
	for _, n := range fs.table.listAll() {
		locks = n.open.appendLockingHandles(locks)
	}
	return locks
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
