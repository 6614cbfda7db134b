package vfs

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/store/readlease"
)

// maxInlineWidth limits a commit with notifications. The read that checks them has two more queries.
const maxInlineWidth = kv.MaxWidth - 2

// notifier tracks this node's changes to a file's size or permissions of which subscribers may not know.
//
// Such a change first tries to commit on the condition that there is no subscriber. If there is one, it commits
// anyway, and the call that promises its visibility waits for the acknowledgements. That wait holds none of
// the inode's mutexes, and a refresh never waits for a call that is in it, so two nodes can notify each other.
// If the last round has found subscribers, the next change has no such condition, and its commit carries their notifications.
//
// A node that has deferred its subscription under a read lease may have stalled. So the commit also asks the store for
// the recent holders of leases on the file, and they are notified like subscribers.
type notifier struct {
	// A notification is due until rounds has reached changedRevision.
	changedRevision atomic.Int64
	rounds          sharedTask
	// formerHolders has the readlease.Groups for the next round. The leases on versions before reportedRevision are
	// in it, or were in an earlier round.
	formerHolders    atomic.Uint64
	reportedRevision atomic.Int64
	// publishedSize is the size in this node's last commit. Another node may have died before its notification of any other.
	publishedSize atomic.Uint64
	isRunning     atomic.Bool
	// knownSubscribers is the result of the last round. It is a hint, because each round lists the subscribers again.
	knownSubscribers atomic.Pointer[[]uint64]
	lastInline       atomic.Pointer[inlineNotifications]
}

// inlineNotifications describes the notifications that sender has committed together with the change at revision.
type inlineNotifications struct {
	sender     uint64
	revision   int64
	recipients []uint64
}

func (o *notifier) getKnownSubscribers() []uint64 {
	if subscribers := o.knownSubscribers.Load(); subscribers != nil {
		return *subscribers
	}
	return nil
}

// inodeChange describes what a commit does to one inode.
type inodeChange struct {
	inode *inode
	// affectsKernels means that the size or the permissions change.
	affectsKernels bool
	// endsUnlocked means that this node holds no lock on the inode afterwards. It requires the inode's mutex.
	endsUnlocked bool
}

// describeChange compares the next version of n with the current one.
func (n *inode) describeChange(next *meta.Inode) inodeChange {
	current := n.record.Load()
	if current == nil || next.IsDirectory() {
		return inodeChange{inode: n, endsUnlocked: next.Writer == 0}
	}
	return inodeChange{n, current.Size != next.Size || !hasSamePermissions(current, next), next.Writer == 0 && n.getMode() != shared}
}

// commitChanges commits operation with the subscriptions that changes require, and notes which notifications are due.
func (s *session) commitChanges(operation *kv.Operation, changes ...inodeChange) (revision int64, err error) {
	var subscribed []*inode
	for _, change := range changes {
		if n := change.inode; change.endsUnlocked && s.needsSubscription(n) {
			operation.Put(lock.GetSubscriptionKey(n.number, s.ID), nil)
			subscribed = append(subscribed, n)
		}
	}
	if len(changes) == 1 && changes[0].affectsKernels && len(changes[0].inode.kernel.notifier.getKnownSubscribers()) > 0 {
		revision, err = s.commitWithSubscribers(operation, changes[0].inode)
	} else {
		revision, err = s.commitAndDetectSubscribers(operation, changes)
	}
	if err != nil {
		return 0, err
	}
	for _, n := range subscribed {
		s.noteSubscription(n, revision)
	}
	return revision, nil
}

func (n *inode) askForFormerHolders(operation *kv.Operation) {
	if !n.hasCreationLock.Load() { // No subscription is deferred for a file with a writer.
		operation.AskForFormerHolders(n.number, n.kernel.notifier.reportedRevision.Load())
	}
}

// commitWithSubscribers commits a change of the size or permissions of n, which is expected to have subscribers.
func (s *session) commitWithSubscribers(operation *kv.Operation, n *inode) (revision int64, err error) {
	o := &n.kernel.notifier
	n.askForFormerHolders(operation)
	commit := func(operation *kv.Operation, recipients []uint64) {
		s.locks.PlanNotifications(operation, n.number, recipients)
		if revision, err = s.Committer.Commit(operation); err == nil {
			o.lastInline.Store(&inlineNotifications{s.ID, revision, recipients})
			o.noteChange(revision, true, operation.GetFormerHolders())
		}
	}
	// A rewritten notification needs a new acknowledgement, so a series of changes could starve a round that is due.
	if recipients := o.getKnownSubscribers(); !o.isDue() && operation.GetWidth()+len(recipients) <= maxInlineWidth {
		if commit(operation.Clone(), recipients); !errors.Is(err, kv.ErrConflict) { // A recipient may have left.
			return revision, err
		}
	}
	commit(operation, nil)
	return revision, err
}

// commitAndDetectSubscribers needs a second commit if a change affects the kernel of another subscriber.
func (s *session) commitAndDetectSubscribers(operation *kv.Operation, changes []inodeChange) (revision int64, err error) {
	conditionCount := operation.CountConditions()
	for _, change := range changes {
		if n := change.inode; change.affectsKernels {
			var ownID uint64
			if hasReader, _ := n.kernel.subscription.getState(s); hasReader {
				ownID = s.ID
			}
			lock.RequireNoOtherSubscriber(operation, n.number, ownID)
			n.askForFormerHolders(operation)
		}
	}
	revision, err = s.Committer.Commit(operation)
	mayHaveSubscribers := operation.CountConditions() > conditionCount && errors.Is(err, kv.ErrConflict)
	if mayHaveSubscribers {
		operation.TruncateConditions(conditionCount)
		revision, err = s.Committer.Commit(operation)
	}
	if err != nil {
		return 0, err
	}
	for _, change := range changes {
		if change.affectsKernels {
			change.inode.kernel.notifier.noteChange(revision, mayHaveSubscribers, operation.GetFormerHolders())
		}
	}
	return revision, nil
}

func (o *notifier) noteChange(revision int64, mayHaveSubscribers bool, formerHolders readlease.Groups) {
	if mayHaveSubscribers || formerHolders != 0 {
		o.formerHolders.Or(uint64(formerHolders))
		raiseTo(&o.changedRevision, revision)
	}
	raiseTo(&o.reportedRevision, revision)
}

// commitPublication is commitChanges for the next version of a file that is locked exclusively or being compacted.
func (s *session) commitPublication(operation *kv.Operation, n *inode, next *meta.Inode) (revision int64, err error) {
	if next.SharedAppend || n.getMode() != exclusive { // A compaction leaves the size that programs see unchanged.
		return s.Committer.Commit(operation)
	}
	change, publishedSize := n.describeChange(next), &n.kernel.notifier.publishedSize
	change.affectsKernels = change.affectsKernels || next.Size != publishedSize.Load()
	if revision, err = s.commitChanges(operation, change); err == nil {
		publishedSize.Store(next.Size)
	}
	return revision, err
}

// notifySubscribers returns once the kernels of all subscribers have the changes to n that this node had
// committed before the call. Concurrent callers share a round.
func (s *session) notifySubscribers(ctx context.Context, n *inode) error {
	o := &n.kernel.notifier
	if !o.isDue() {
		return nil
	}
	return o.rounds.runUntil(ctx, o.changedRevision.Load(), func() (int64, error) {
		revision := o.changedRevision.Load()
		formerHolders := o.formerHolders.Swap(0)
		var notified []uint64
		if inline := o.lastInline.Load(); inline != nil && inline.sender == s.ID && inline.revision == revision {
			notified = inline.recipients
		}
		subscribers, err := s.locks.NotifySubscribers(ctx, n.number, readlease.Groups(formerHolders), notified)
		if o.knownSubscribers.Store(&subscribers); err != nil {
			o.formerHolders.Or(formerHolders)
		}
		return revision, err
	})
}

func (o *notifier) isDue() bool {
	return o.rounds.revision.Load() < o.changedRevision.Load() && !hook.IsSet(hook.SkipSubscriberNotification)
}

// notifyAfterChange is notifySubscribers for a call that has taken effect, and so must not fail because it is
// interrupted or the store is full. The notification then continues in the background.
func (s *session) notifyAfterChange(ctx context.Context, n *inode) error {
	if err := s.notifySubscribers(ctx, n); ctx.Err() == nil && !errors.Is(err, kv.ErrStoreFull) {
		return err
	}
	s.notifyInBackground(n)
	return nil
}

// notifyInBackground covers the publications for which no call waits.
func (s *session) notifyInBackground(n *inode) {
	if o := &n.kernel.notifier; o.isDue() {
		s.runInBackground(n, &o.isRunning, func() { _ = s.notifySubscribers(s.Lifetime, n) })
	}
}

// serveNotification refreshes the kernel's copy and acknowledges. After a failure the key is reported again.
func (s *session) serveNotification(notification kv.Pair) {
	n := s.fs.table.acquire(meta.GetKeyNumber(notification.Key, 1))
	defer s.fs.table.release(n)
	if hasReader, _ := n.kernel.subscription.getState(s); hasReader && s.recordLeaseAndRefresh(s.Lifetime, n) != nil {
		return
	}
	var operation kv.Operation
	lock.PlanAcknowledgement(&operation, notification)
	_, _ = s.Committer.Commit(&operation)
}
