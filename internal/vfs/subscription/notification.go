package subscription

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

// maxInlineWidth limits a commit with notifications. The read that checks them has four more queries.
const maxInlineWidth = kv.MaxWidth - 4

// ErrNotificationPending reports an interrupted change that has taken effect, but may not have reached all kernels.
var ErrNotificationPending = errors.New("the call was interrupted after its change, and before all subscribers acknowledged the change")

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
	changedRevision txn.Watermark
	rounds          wait.SharedTask
	// formerHolders, which may be nil, is for the next round. The leases on versions before reportedRevision are
	// in it, or were in an earlier round.
	formerHolders    atomic.Pointer[readlease.Holders]
	reportedRevision txn.Watermark
	// notifiedVersion is 1 plus the meta.Inode.AttributeVersion of this node's last commit that has affected kernels. The node
	// that committed any other version may not have notified yet, or have died.
	notifiedVersion atomic.Uint64
	isRunning       atomic.Bool
	// hasOtherChange means that the next round covers more than shared appends. isDelegate is set by AnnounceAppend.
	hasOtherChange, isDelegate atomic.Bool
	// knownSubscribers is the result of the last round. It is a hint, because each round lists the subscribers again.
	knownSubscribers atomic.Pointer[lock.Subscribers]
	// knownAt is a boot time before that round.
	knownAt      atomic.Int64
	lastInline   atomic.Pointer[inlineNotifications]
	postponement postponement
	// mayHaveRemoteHandle matters only under the lock of the file's creation; see new_output.go.
	mayHaveRemoteHandle atomic.Bool
}

// inlineNotifications describes the notifications that sender has committed together with the change at revision.
type inlineNotifications struct {
	sender     uint64
	revision   txn.Revision
	recipients []uint64
}

func (o *notifier) getKnownSubscribers() lock.Subscribers {
	if subscribers := o.knownSubscribers.Load(); subscribers != nil {
		return *subscribers
	}
	return lock.Subscribers{}
}

func (o *notifier) expectsSubscribers() bool {
	known := o.getKnownSubscribers()
	return len(known.Readers)+len(known.Appenders) > 0
}

// listInlineRecipients omits the appenders if a round may delegate them.
func (o *notifier) listInlineRecipients() []uint64 {
	known := o.getKnownSubscribers()
	if len(known.Appenders) >= lock.MinDelegateCount {
		return known.Readers
	}
	return slices.Concat(known.Readers, known.Appenders)
}

// DescribeChange compares the next version of n with the current one, and sets its AttributeVersion and WasExecutable. With
// promisesVisibility, kernels must get the size and permissions even if this commit leaves them as they are.
func (n *File) DescribeChange(next *meta.Inode, promisesVisibility bool) txn.Change {
	current := n.inode.GetRecord()
	if current == nil || next.IsDirectory() {
		return txn.Change{Inode: n.inode, EndsUnlocked: next.Writer == 0, Broadcast: selectBroadcast(current, next)}
	}
	n.noteReplacedVersion(current)
	next.WasExecutable = current.MayBeRunning() && next.Mode&0o111 == 0 && next.Mode&syscall.S_IFMT == syscall.S_IFREG
	isChanged := current.Size != next.Size || !acl.HasSamePermissions(current, next)
	if next.AttributeVersion = current.AttributeVersion; isChanged || current.SharedAppend != next.SharedAppend {
		next.AttributeVersion++
	}
	// The size in the record lacks the shared appends.
	affectsKernels := isChanged || (promisesVisibility && (current.SharedAppend || !n.notifier.isNotified(next)))
	return txn.Change{Inode: n.inode, AffectsKernels: affectsKernels, EndsUnlocked: next.Writer == 0 && n.inode.GetMode() != metacache.Shared, Broadcast: selectBroadcast(current, next)}
}

func (o *notifier) isNotified(record *meta.Inode) bool {
	return o.notifiedVersion.Load() == 1+uint64(record.AttributeVersion)
}

func (o *notifier) markNotified(record *meta.Inode) {
	o.notifiedVersion.Store(1 + uint64(record.AttributeVersion))
}

// CommitChanges commits operation with the subscriptions that changes require, and notes which notifications are due.
func (m *Manager) CommitChanges(operation *kv.Operation, changes ...txn.Change) (revision txn.Revision, err error) {
	var subscribed []*File
	var areAppendOnly []bool
	for _, change := range changes {
		if n := m.files.GetSubscription(change.Inode); change.EndsUnlocked && m.needsSubscription(n) {
			var value []byte
			if n.subscription.tryPlanAppendOnlyKey() {
				value = []byte(meta.AppendOnlySubscription)
			}
			operation.Put(lock.GetSubscriptionKey(n.inode.GetNumber(), m.incarnation.ID), value)
			subscribed, areAppendOnly = append(subscribed, n), append(areAppendOnly, value != nil)
		}
		if change.Broadcast != 0 {
			var value []byte
			if change.IsBroadcastExclusive {
				value = []byte(meta.ExclusiveBroadcast)
			}
			broadcast := m.describeOwnBroadcast(change.Inode.GetNumber(), change.Broadcast)
			operation.Put(broadcast.GetKey(), value)
			operation.AskForReaders(meta.ClassEntry.Key(), broadcast.Inode)
			state := m.broadcasts.startCommit(broadcast)
			defer func() {
				m.broadcasts.finishCommit(state, revision.GetStoreRevision(), operation.GetReaders(broadcast.Inode))
			}()
		}
	}
	if len(changes) == 1 && changes[0].AffectsKernels && m.files.GetSubscription(changes[0].Inode).notifier.expectsSubscribers() {
		revision, err = m.commitWithSubscribers(operation, changes[0])
	} else {
		revision, err = m.commitAndDetectSubscribers(operation, changes)
	}
	if err != nil {
		return txn.Revision{}, err
	}
	for index, n := range subscribed {
		m.noteSubscription(n, revision, areAppendOnly[index])
	}
	return revision, nil
}

func (n *File) askForFormerHolders(operation *kv.Operation) {
	if !n.inode.HasCreationLock() { // No subscription is deferred for a file with a writer.
		n.notifier.reportedRevision.Load().AskForFormerHolders(operation, n.inode.GetNumber())
	}
}

// commitWithSubscribers commits a change of the size or permissions of a file that is expected to have subscribers.
func (m *Manager) commitWithSubscribers(operation *kv.Operation, change txn.Change) (revision txn.Revision, err error) {
	n := m.files.GetSubscription(change.Inode)
	o := &n.notifier
	n.askForFormerHolders(operation)
	if revision, err = m.commitDelegated(operation, change); !errors.Is(err, kv.ErrConflict) {
		return revision, err
	}
	commit := func(operation *kv.Operation, recipients []uint64) {
		m.config.Locks.PlanNotifications(operation, n.inode.GetNumber(), recipients)
		if revision, err = m.config.Transactions.Commit(operation); err == nil {
			o.lastInline.Store(&inlineNotifications{m.incarnation.ID, revision, recipients})
			o.noteChange(change, revision, true, operation.GetFormerHolders())
		}
	}
	// A rewritten notification needs a new acknowledgement, so a series of changes could starve a round that is due.
	if recipients := o.listInlineRecipients(); !o.isDue() && operation.GetWidth()+len(recipients) <= maxInlineWidth {
		extended := operation.Clone()
		if commit(extended, recipients); !errors.Is(err, kv.ErrConflict) { // A recipient may have left.
			operation.CopyReaders(extended)
			return revision, err
		}
	}
	commit(operation, nil)
	return revision, err
}

// commitAndDetectSubscribers needs a second commit if a change affects the kernel of another subscriber.
func (m *Manager) commitAndDetectSubscribers(operation *kv.Operation, changes []txn.Change) (revision txn.Revision, err error) {
	conditionCount, untested := operation.CountConditions(), make([]*File, 0, 2)
	for _, change := range changes {
		if n := m.files.GetSubscription(change.Inode); change.AffectsKernels && n.isUnprobedOutput() {
			untested = append(untested, n)
		} else if change.AffectsKernels {
			var ownID uint64
			if hasReader, _ := n.subscription.getState(m); hasReader {
				ownID = m.incarnation.ID
			}
			lock.RequireNoOtherSubscriber(operation, n.inode.GetNumber(), ownID)
			n.askForFormerHolders(operation)
		}
	}
	testsSubscribers := operation.CountConditions() > conditionCount
	if testsSubscribers {
		meta.RequireConfirmedEpoch(operation)
	}
	revision, err = m.config.Transactions.Commit(operation)
	mayHaveSubscribers := testsSubscribers && errors.Is(err, kv.ErrConflict)
	if mayHaveSubscribers {
		operation.TruncateConditions(conditionCount)
		revision, err = m.config.Transactions.Commit(operation)
	}
	if err != nil {
		return txn.Revision{}, err
	}
	mayHaveSubscribers = mayHaveSubscribers || slices.ContainsFunc(untested, func(n *File) bool { return n.notifier.mayHaveRemoteHandle.Load() })
	for _, change := range changes {
		if change.AffectsKernels {
			m.files.GetSubscription(change.Inode).notifier.noteChange(change, revision, mayHaveSubscribers, operation.GetFormerHolders())
		}
	}
	return revision, nil
}

func (o *notifier) noteChange(change txn.Change, revision txn.Revision, mayHaveSubscribers bool, formerHolders readlease.Holders) {
	if mayHaveSubscribers || !formerHolders.IsEmpty() {
		if !change.IsSharedAppend {
			o.hasOtherChange.Store(true)
		}
		o.addFormerHolders(formerHolders)
		o.changedRevision.RaiseTo(revision)
		o.changeCount.Add(1)
	}
	o.reportedRevision.RaiseTo(revision)
}

func (o *notifier) addFormerHolders(added readlease.Holders) {
	for isAdded := added.IsEmpty(); !isAdded; {
		previous, next := o.formerHolders.Load(), added
		if previous != nil {
			next = previous.Merge(added)
		}
		isAdded = o.formerHolders.CompareAndSwap(previous, &next)
	}
}

func (o *notifier) takeFormerHolders() readlease.Holders {
	if holders := o.formerHolders.Swap(nil); holders != nil {
		return *holders
	}
	return readlease.Holders{}
}

// CommitPublication is CommitChanges for the next version of a file that is locked exclusively or being compacted.
func (m *Manager) CommitPublication(operation *kv.Operation, change txn.Change, next *meta.Inode) (revision txn.Revision, err error) {
	n := m.files.GetSubscription(change.Inode)
	if next.SharedAppend || n.inode.GetMode() != metacache.Exclusive { // A compaction leaves the size that programs see unchanged.
		return m.config.Transactions.Commit(operation)
	}
	if revision, err = m.CommitChanges(operation, change); err == nil {
		n.notifier.markNotified(next)
	}
	return revision, err
}

// NotifySubscribers returns once the kernels of all subscribers have the changes to n that this node had
// committed before the call. Concurrent callers share a round.
func (m *Manager) NotifySubscribers(ctx context.Context, n *File) error {
	o := &n.notifier
	if !o.isDue() {
		return nil
	}
	return o.rounds.RunUntil(ctx, o.changeCount.Load(), func() (int64, error) {
		changeCount := o.changeCount.Load()
		revision := o.changedRevision.Load()
		round := lock.Round{FormerHolders: o.takeFormerHolders(), MayDelegate: !o.hasOtherChange.Swap(false)}
		if inline := o.lastInline.Load(); inline != nil && inline.sender == m.incarnation.ID && inline.revision == revision {
			round.Notified = inline.recipients
		}
		if record := n.inode.GetRecord(); !txn.GetRecordRevision(record).Precedes(revision) {
			round.Version = encodeKernelVersion(record)
		}
		defer o.knownAt.Store(int64(m.incarnation.Now()))
		subscribers, err := m.notifyOrDelegate(ctx, n, round)
		if err == nil && round.MayDelegate && !subscribers.IsDelegated && o.isDelegate.Load() && n.HasReader() { // The earlier rounds have skipped this node too.
			err = m.files.RefreshKernelCopy(ctx, n.inode)
		}
		if o.knownSubscribers.Store(&subscribers); err != nil {
			o.addFormerHolders(round.FormerHolders)
			o.hasOtherChange.Store(true)
		}
		return changeCount, err
	})
}

func (o *notifier) isDue() bool {
	return o.rounds.GetVersion() < o.changeCount.Load() && !hook.IsSet(hook.SkipSubscriberNotification)
}

// NotifyAfterChange is NotifySubscribers for a call that has taken effect, and so must fail neither with the error of ctx nor
// because the store is full. After the end of ctx it returns ErrNotificationPending.
func (m *Manager) NotifyAfterChange(ctx context.Context, n *File) error {
	if err := m.WaitForBroadcast(ctx, n.inode.GetNumber(), meta.OwnerBroadcast); err != nil {
		m.NotifyInBackground(n)
		return err
	}
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, kv.StoreFullRetryDelay) {
		if err := m.NotifySubscribers(ctx, n); ctx.Err() == nil && !errors.Is(err, kv.ErrStoreFull) {
			return err
		}
	}
	if !n.notifier.isDue() {
		return nil
	}
	m.NotifyInBackground(n)
	return ErrNotificationPending
}

// NotifyInBackground covers the publications for which no call waits. The appends to a shared log that is open here are left to its next
// fsync or close, because each of its appenders would otherwise notify all others in each maintenance pass.
func (m *Manager) NotifyInBackground(n *File) {
	if o := &n.notifier; o.isDue() && (o.hasOtherChange.Load() || !n.HasReader()) {
		m.config.Cache.RunInBackground(n.inode, &o.isRunning, func() { _ = m.NotifySubscribers(membership.WithoutExpiry(m.incarnation.Lifetime), n) })
	}
}

// ServeNotification refreshes the kernel's copy and acknowledges. After a failure the key is reported again.
func (m *Manager) ServeNotification(notification kv.Pair) {
	n := m.acquire(meta.GetKeyNumber(notification.Key, 1))
	defer m.config.Table.Release(n.inode)
	knownRecord := n.inode.GetRecord()
	// The store need not report this node to the sender again, and a change can precede the key.
	hasReader, hasKey := n.subscription.getState(m)
	if hasReader && ((!hasKey && m.subscribe(m.incarnation.Lifetime, n) != nil) || m.files.RefreshKernelCopy(m.incarnation.Lifetime, n.inode) != nil) {
		return
	}
	var operation kv.Operation
	lock.PlanAcknowledgement(&operation, notification)
	_, _ = m.config.Transactions.Commit(&operation)
	if version := encodeKernelVersion(knownRecord); hasReader && version != nil && bytes.Equal(version, encodeKernelVersion(n.inode.GetRecord())) {
		m.storeKernelVersion(n, version)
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
func (m *Manager) storeKernelVersion(n *File, version []byte) {
	if m.config.Cache.LockInode(m.incarnation.Lifetime, n.inode) != nil {
		return
	}
	defer n.inode.Mutex.Unlock()
	u, key := &n.subscription, lock.GetSubscriptionKey(n.inode.GetNumber(), m.incarnation.ID)
	u.mutex.Lock()
	hasKey, keyRevision := u.manager == m && !u.isKeyAppendOnly, u.revision
	if u.mutex.Unlock(); !hasKey {
		return
	}
	var operation kv.Operation
	keyRevision.RequireUnchanged(&operation, key)
	operation.Put(key, version)
	if revision, err := m.config.Transactions.Commit(&operation); err == nil {
		m.noteSubscription(n, revision, false)
	}
}

// IsNotificationDue reports whether a subscriber may lack a change that this node has committed.
func (n *File) IsNotificationDue() bool { return n.notifier.isDue() }

// IsNotified reports whether this node's own notifications cover the size and permissions in record.
func (n *File) IsNotified(record *meta.Inode) bool { return n.notifier.isNotified(record) }

// MarkNotified follows a commit after which the notification of record is due, or is not needed.
func (n *File) MarkNotified(record *meta.Inode) { n.notifier.markNotified(record) }
