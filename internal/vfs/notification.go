package vfs

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// maxInlineWidth limits a commit with notifications. The read that checks them has three more queries.
const maxInlineWidth = kv.MaxWidth - 3

// ErrNotificationPending reports an interrupted change that has taken effect, but may not have reached all kernels.
var ErrNotificationPending = errors.New("the call was interrupted after its change, and before all other nodes had that")

// notifier tracks this node's changes to a file's size or permissions of which subscribers may not know.
//
// Such a change first tries to commit on the condition that there is no subscriber. If there is one, it commits
// anyway, and the call that promises its visibility waits for the acknowledgements. That wait holds none of
// the inode's mutexes, and a refresh never waits for a call that is in it, so two nodes can notify each other.
// If the last round has found subscribers, the next change has no such condition, and its commit carries their notifications.
//
// A node that opens a file under a read lease defers its subscription. So the commit also asks the store for
// the holders of unreleased leases on the file, and they are notified like subscribers.
type notifier struct {
	// A notification is due until rounds has reached changeCount. Commits are noted in any order, so their revisions cannot tell that.
	changeCount     atomic.Int64
	changedRevision atomic.Int64
	rounds          sharedTask
	// formerHolders has the readlease.Groups for the next round. The leases on versions before reportedRevision are
	// in it, or were in an earlier round.
	formerHolders    atomic.Uint64
	reportedRevision atomic.Int64
	// notifiedVersion is 1 plus the meta.Inode.AttributeVersion of this node's last commit that has affected kernels. The node
	// that committed any other version may not have notified yet, or have died.
	notifiedVersion atomic.Uint64
	// replacedOwnerRevision is the highest of the inodeChanges since the last round. Unless it is 0, the next round includes findOpeners.
	replacedOwnerRevision atomic.Int64
	isRunning             atomic.Bool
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
	// replacedOwnerRevision is the revision of the current version if the owner or an ACL changes, and otherwise 0.
	replacedOwnerRevision int64
	movesDirectory        bool
}

// describeChange compares the next version of n with the current one, and sets its AttributeVersion and WasExecutable. With
// promisesVisibility, kernels must get the size and permissions even if this commit leaves them as they are.
func (n *inode) describeChange(next *meta.Inode, promisesVisibility bool) inodeChange {
	current := n.record.Load()
	var replacedOwnerRevision int64
	if current != nil && !hasSameOwnerAndACLs(current, next) {
		replacedOwnerRevision = current.Revision
	}
	if current == nil || next.IsDirectory() {
		return inodeChange{n, false, next.Writer == 0, replacedOwnerRevision, current != nil && next.Links > 0 && next.Parent != current.Parent}
	}
	next.WasExecutable = mayBeRunning(current) && next.Mode&0o111 == 0 && next.Mode&syscall.S_IFMT == syscall.S_IFREG
	isChanged := current.Size != next.Size || !hasSamePermissions(current, next)
	if next.AttributeVersion = current.AttributeVersion; isChanged || current.SharedAppend != next.SharedAppend {
		next.AttributeVersion++
	}
	// The size in the record lacks the shared appends.
	affectsKernels := isChanged || (promisesVisibility && (current.SharedAppend || !n.kernel.notifier.isNotified(next)))
	return inodeChange{n, affectsKernels, next.Writer == 0 && n.getMode() != shared, replacedOwnerRevision, false}
}

func (o *notifier) isNotified(record *meta.Inode) bool {
	return o.notifiedVersion.Load() == 1+uint64(record.AttributeVersion)
}

func (o *notifier) markNotified(record *meta.Inode) {
	o.notifiedVersion.Store(1 + uint64(record.AttributeVersion))
}

// commitChanges commits operation with the subscriptions that changes require, and notes which notifications are due.
func (s *session) commitChanges(operation *kv.Operation, changes ...inodeChange) (revision int64, err error) {
	var subscribed []*inode
	for _, change := range changes {
		if n := change.inode; change.endsUnlocked && s.needsSubscription(n) {
			operation.Put(lock.GetSubscriptionKey(n.number, s.ID), nil)
			subscribed = append(subscribed, n)
		}
		if change.movesDirectory {
			s.pinIfDeferred(change.inode)
		}
		if change.replacedOwnerRevision != 0 {
			operation.AskForFormerHolders(change.inode.number, 0)
		}
	}
	if len(changes) == 1 && changes[0].affectsKernels && len(changes[0].inode.kernel.notifier.getKnownSubscribers()) > 0 {
		revision, err = s.commitWithSubscribers(operation, changes[0])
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

// commitWithSubscribers commits a change of the size or permissions of a file that is expected to have subscribers.
func (s *session) commitWithSubscribers(operation *kv.Operation, change inodeChange) (revision int64, err error) {
	n := change.inode
	o := &n.kernel.notifier
	n.askForFormerHolders(operation)
	commit := func(operation *kv.Operation, recipients []uint64) {
		s.locks.PlanNotifications(operation, n.number, recipients)
		if revision, err = s.Committer.Commit(operation); err == nil {
			o.lastInline.Store(&inlineNotifications{s.ID, revision, recipients})
			o.noteChange(change, revision, true, operation.GetFormerHolders())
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
		if change.replacedOwnerRevision != 0 {
			operation.RequireEmpty(meta.ClassPin.BuildSpan(operation, change.inode.number))
		}
	}
	testsSubscribers := operation.CountConditions() > conditionCount
	if testsSubscribers {
		meta.RequireSettledEpoch(operation)
	}
	revision, err = s.Committer.Commit(operation)
	mayHaveSubscribers := testsSubscribers && errors.Is(err, kv.ErrConflict)
	if mayHaveSubscribers {
		operation.TruncateConditions(conditionCount)
		revision, err = s.Committer.Commit(operation)
	}
	if err != nil {
		return 0, err
	}
	for _, change := range changes {
		if n, changesOwner := change.inode, change.replacedOwnerRevision != 0; change.affectsKernels || changesOwner {
			n.kernel.notifier.noteChange(change, revision, mayHaveSubscribers || (changesOwner && s.mayHaveUnpinnedOpener(n)), operation.GetFormerHolders())
		}
	}
	return revision, nil
}

func (o *notifier) noteChange(change inodeChange, revision int64, mayHaveSubscribers bool, formerHolders readlease.Groups) {
	if mayHaveSubscribers || formerHolders != 0 {
		o.formerHolders.Or(uint64(formerHolders))
		raiseTo(&o.replacedOwnerRevision, change.replacedOwnerRevision)
		raiseTo(&o.changedRevision, revision)
		o.changeCount.Add(1)
	}
	raiseTo(&o.reportedRevision, revision)
}

// commitPublication is commitChanges for the next version of a file that is locked exclusively or being compacted.
func (s *session) commitPublication(operation *kv.Operation, change inodeChange, next *meta.Inode) (revision int64, err error) {
	n := change.inode
	n.completeness.StartCommit(next, s.ID)
	defer func() {
		if err == nil {
			n.completeness.FinishCommit(next, s.ID)
		}
	}()
	if next.SharedAppend || n.getMode() != exclusive { // A compaction leaves the size that programs see unchanged.
		return s.Committer.Commit(operation)
	}
	if revision, err = s.commitChanges(operation, change); err == nil {
		n.kernel.notifier.markNotified(next)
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
	return o.rounds.runUntil(ctx, o.changeCount.Load(), func() (int64, error) {
		changeCount := o.changeCount.Load()
		revision := o.changedRevision.Load()
		if replaced := o.replacedOwnerRevision.Swap(0); replaced != 0 {
			openers, err := s.findOpeners(ctx, n, replaced)
			if err != nil {
				raiseTo(&o.replacedOwnerRevision, replaced)
				return 0, err
			}
			o.formerHolders.Or(uint64(openers))
		}
		formerHolders := o.formerHolders.Swap(0)
		var notified []uint64
		if inline := o.lastInline.Load(); inline != nil && inline.sender == s.ID && inline.revision == revision {
			notified = inline.recipients
		}
		var version []byte
		if record := n.record.Load(); record.Revision >= revision {
			version = encodeKernelVersion(record)
		}
		subscribers, err := s.notifyInEpoch(ctx, n, readlease.Groups(formerHolders), notified, version)
		if o.knownSubscribers.Store(&subscribers); err != nil {
			o.formerHolders.Or(formerHolders)
		}
		return changeCount, err
	})
}

func (o *notifier) isDue() bool {
	return o.rounds.revision.Load() < o.changeCount.Load() && !hook.IsSet(hook.SkipSubscriberNotification)
}

// notifyAfterChange is notifySubscribers for a call that has taken effect, and so must fail neither with the error of ctx nor
// because the store is full. After the end of ctx it returns ErrNotificationPending.
func (s *session) notifyAfterChange(ctx context.Context, n *inode) error {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, kv.StoreFullRetryDelay) {
		if err := s.notifySubscribers(ctx, n); ctx.Err() == nil && !errors.Is(err, kv.ErrStoreFull) {
			return err
		}
	}
	if !n.kernel.notifier.isDue() {
		return nil
	}
	s.notifyInBackground(n)
	return ErrNotificationPending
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
	raiseTo(&n.kernel.owner.notifiedRevision, notification.ModRevision)
	knownRecord := n.record.Load()
	// The store need not report this node to the sender again, and a change can precede the key.
	hasReader, hasKey := n.kernel.subscription.getState(s)
	if hasReader && ((!hasKey && s.subscribe(s.Lifetime, n) != nil) || s.refreshKernelCopy(s.Lifetime, n) != nil) {
		return
	} else if !hasReader && s.serveOwnerNotification(n) != nil {
		return
	}
	var operation kv.Operation
	lock.PlanAcknowledgement(&operation, notification)
	_, _ = s.Committer.Commit(&operation)
	if version := encodeKernelVersion(knownRecord); hasReader && version != nil && bytes.Equal(version, encodeKernelVersion(n.record.Load())) {
		s.storeKernelVersion(n, version)
	}
}

// encodeKernelVersion returns the value of a subscription whose kernel has been refreshed since record, or nil if that
// would not imply that it has the size.
func encodeKernelVersion(record *meta.Inode) []byte {
	if record == nil || record.SharedAppend {
		return nil
	}
	return meta.EncodeNumber(uint64(record.AttributeVersion))
}

// storeKernelVersion follows a notification that has changed nothing. Each other node would otherwise send one too, with its
// first overwrite of the file.
func (s *session) storeKernelVersion(n *inode, version []byte) {
	if s.lockInode(s.Lifetime, n) != nil {
		return
	}
	defer n.mutex.Unlock()
	u, key := &n.kernel.subscription, lock.GetSubscriptionKey(n.number, s.ID)
	u.mutex.Lock()
	hasKey, keyRevision := u.session == s, u.revision
	if u.mutex.Unlock(); !hasKey {
		return
	}
	var operation kv.Operation
	operation.RequireRevision(key, keyRevision)
	operation.Put(key, version)
	if revision, err := s.Committer.Commit(&operation); err == nil {
		s.noteSubscription(n, revision)
	}
}
