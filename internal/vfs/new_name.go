package vfs

import (
	"cmp"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// publication implements namespace.Publication.
type publication struct {
	*txn.Transaction
	session *session
	// These have the inodes for which WaitForAppenders, waitForOtherWriters and requirePublishedStores have succeeded during the call.
	awaitedAppends, awaitedWriters, awaitedStores []uint64
}

func (t *publication) WaitForWriters(cached *metacache.Inode, isRename bool) error {
	n := getInode(cached)
	n.completeness.NoteNewName(isRename)
	n.completeness.FinishReleased() // The edit of the record removes the entry.
	if err := t.requirePublishedStores(n, isRename); err != nil {
		return err
	} else if err := t.requireNoBufferedAppends(n); err != nil {
		return err
	}
	return t.waitForOtherWriters(n)
}

func (t *publication) PublishBuffer(n *metacache.Inode) error {
	return t.session.data.PublishBeforeChange(t.Context(), &getInode(n).data)
}

func (t *publication) RequirePublished(record *meta.Inode) error {
	return cmp.Or(t.requireComplete(record), t.requireNoOtherWriter(record))
}

func (t *publication) WaitWithoutStall(cached *metacache.Inode, getsNewName bool) error {
	n := getInode(cached)
	if err := t.requireNoBufferedAppends(n); err != nil || !getsNewName {
		return err
	} else if err := t.requirePublishedStores(n, false); err != nil { // WaitForWriters follows for a rename.
		return err
	}
	return t.session.propagateSize(t.Context(), n)
}

// requireNoBufferedAppends precedes the edit of a file that gets a new name. The first attempt only adds a condition.
func (t *publication) requireNoBufferedAppends(n *inode) error {
	if slices.Contains(t.awaitedAppends, n.GetNumber()) {
		return nil
	} else if !t.IsFresh() {
		t.RequireEmpty(kv.Prefix(meta.ClassAppender.Key(n.GetNumber())))
		return nil
	}
	err := t.session.appendLog.WaitForAppenders(t.Context(), n.GetNumber(), func() bool {
		t.ReleaseTickets() // Appends may queue behind a ticket.
		_, err := t.CheckStall()
		return err != nil
	})
	if err == nil {
		t.awaitedAppends = append(t.awaitedAppends, n.GetNumber())
	}
	return err
}

// requirePublishedStores precedes the edit of a file that gets a new name. It publishes once in a call, and in a fresh attempt.
// It leaves a long writeback to Reserve if the stall policy allows that.
func (t *publication) requirePublishedStores(n *inode, isRename bool) error {
	isPublished := func() bool { return slices.Contains(t.awaitedStores, n.GetNumber()) }
	if !n.kernel.MayHaveDirtyPages() || isPublished() {
		return nil
	} else if !t.IsFresh() {
		return kv.ErrConflict
	}
	publishStores := func(ctx context.Context) error {
		err := t.session.publishStoresBeforeNewName(ctx, n, isRename)
		if err == nil {
			t.awaitedStores = append(t.awaitedStores, n.GetNumber())
		}
		return err
	}
	t.ReleaseTickets()
	if err := t.WaitUntilStall(publishStores); err != nil || isPublished() {
		return err
	}
	return publishStores(t.Context())
}

// requireComplete fails if an edited record, which is about to get a new name, is marked.
func (t *publication) requireComplete(record *meta.Inode) error {
	switch {
	case !completeness.IsMarked(record) || hook.IsSet(hook.SkipLostWritesCheck):
		return nil
	case t.IsFresh():
		return newIncompleteFileError(record)
	}
	return kv.ErrConflict
}

// lockedWaitTimeout ends a wait for subscribers under the kernel's directory locks, which can be a deadlock. It outlasts a fence.
const lockedWaitTimeout = 20 * time.Second

func (t *publication) WaitForSubscribers(cached *metacache.Inode) error {
	n := getInode(cached)
	if !n.subscription.IsNotificationDue() && !n.mayHaveOldKernelSize(t.session) {
		return nil
	}
	return t.WaitUntilStall(func(ctx context.Context) error {
		if err := t.session.subscriptions.NotifyAfterChange(ctx, &n.subscription); err != nil || !n.mayHaveOldKernelSize(t.session) {
			return err
		}
		return n.refreshOwnKernel(ctx, t.session)
	})
}

// waitForOtherWriters follows requireNoBufferedAppends, and precedes the edit of a file that gets a new name. It reads
// only in a fresh attempt, and once in a call. requireNoOtherWriter covers the other attempts.
func (t *publication) waitForOtherWriters(n *inode) error {
	s, record := t.session, n.GetRecord()
	hasWriter := record != nil && s.hasOtherWriter(record)
	switch {
	case slices.Contains(t.awaitedWriters, n.GetNumber()):
		return nil
	case !t.IsFresh() && hasWriter:
		return kv.ErrConflict
	case record != nil && !hasWriter && !n.mayHaveUnnotifiedSize(record):
		return nil
	case !t.IsFresh():
		return t.notifyClosedFile(n)
	}
	isOpen, err := s.isOpenInOtherWriter(t.Context(), n)
	if isOpen && !t.HasStallPolicy() {
		t.ReleaseTickets()
		err = n.probeWriters(t.Context(), s, meta.Update)
	} else if isOpen {
		t.ReleaseTickets()
		err = t.WaitUntilStall(func(ctx context.Context) error { return s.notifyForOtherWriters(ctx, n) })
	} else if err == nil {
		err = t.notifyClosedFile(n)
	}
	if err == nil {
		t.awaitedWriters = append(t.awaitedWriters, n.GetNumber())
	}
	return err
}

// notifyClosedFile returns once all kernels have the size in the remembered record of n. Without a stall policy, Reserve has done
// that unless the version or the name has changed since. The wait then ends with EBUSY after lockedWaitTimeout.
func (t *publication) notifyClosedFile(n *inode) error {
	if record := n.GetRecord(); record == nil || !n.mayHaveUnnotifiedSize(record) {
		return nil
	}
	notify := func(ctx context.Context) error { return t.session.notifyForOtherWriters(ctx, n) }
	if t.ReleaseTickets(); t.HasStallPolicy() {
		return t.WaitUntilStall(notify)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { // No subscriber can answer during an outage of the store, so that time does not count.
		defer cancel()
		for elapsed := time.Duration(0); elapsed < lockedWaitTimeout && wait.Sleep(ctx, time.Second) == nil; {
			if t.session.IsValid() || t.session.Lifetime.Err() != nil {
				elapsed += time.Second
			}
		}
	}()
	if err := notify(ctx); err == nil || ctx.Err() == nil || t.Context().Err() != nil {
		return err
	}
	return syscall.EBUSY
}

// requireNoOtherWriter follows the edit of record, which gets a new name.
func (t *publication) requireNoOtherWriter(record *meta.Inode) error {
	switch {
	case slices.Contains(t.awaitedWriters, record.Number):
	case len(listOtherWritersOf(t.session, record, meta.Update)) > 0:
		return kv.ErrConflict
	case (t.HasStallPolicy() || !record.SharedAppend) && getInode(t.Acquire(record.Number)).mayHaveUnnotifiedSize(record):
		return kv.ErrConflict
	}
	return nil
}
