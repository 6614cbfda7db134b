package lock

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	minPoll = 300 * time.Microsecond
	maxPoll = 50 * time.Millisecond
	// pollPerPosition is below the time of a hand-over, which takes at least two commits.
	pollPerPosition = 1500 * time.Microsecond
	// livenessCheckDelay is how long a queue may stand still before its head is checked for a fence.
	livenessCheckDelay = 20 * time.Millisecond
)

// waiterSequence tells apart the waiters of one incarnation.
var waiterSequence atomic.Uint64

// Turn is the head of an inode's queue after all conflicting holders have released their locks.
// While it lasts, no other node is granted a lock or changes the inode, except to fold appends.
// The waiters for a children lock or time lease only keep it from being granted, so they all have their turns at once.
type Turn struct {
	// WasContested means that another node wrote to the inode or was queued ahead.
	WasContested bool

	incarnation *membership.Incarnation
	inode       uint64
	key         string
	isExclusive bool
	// revision is that of the waiter key.
	revision int64
	// recallRevision is that of the last recall, or of its last extension that prevented an eviction.
	recallRevision int64
	// recalledAt is a boot time after the last recall.
	recalledAt time.Duration
}

// WaitForTurn queues for the inode. The exclusive holder is recalled, and if isExclusive the
// shared holders too. The caller must Release the turn, or commit an operation that Consumes it.
// The wait ends with kv.ErrConflict once isObsolete, which may be nil, returns true for the inode's latest
// record, which is nil if there is none.
func WaitForTurn(ctx context.Context, incarnation *membership.Incarnation, inode uint64, isExclusive bool, isObsolete func(*meta.Inode) bool) (*Turn, error) {
	start := time.Now()
	t := &Turn{
		incarnation: incarnation, inode: inode, isExclusive: isExclusive,
		key: meta.ClassLock.Key(inode, meta.LockWaiting, incarnation.ID, waiterSequence.Add(1)),
	}
	var operation kv.Operation
	operation.Put(t.key, nil)
	var err error
	if t.revision, err = incarnation.Committer.Commit(&operation); err != nil {
		return nil, err
	}
	if err := t.waitForBlockers(ctx, isObsolete); err != nil {
		t.Release()
		return nil, err
	}
	metrics.LockWaitDuration.Observe(time.Since(start).Seconds())
	return t, nil
}

// Consume is RequireNoLaterHolder, and ends the turn when the operation commits.
func (t *Turn) Consume(operation *kv.Operation) {
	t.RequireNoLaterHolder(operation)
	operation.Delete(t.key)
}

// RequireNoLaterHolder adds the condition that no other node was granted a shared lock since the wait
// began. This node's own lock is exempt, because nobody recalls it.
func (t *Turn) RequireNoLaterHolder(operation *kv.Operation) {
	all, ownKey := ListSharedKeys(t.inode).Span, GetSharedKey(t.inode, t.incarnation.ID)
	operation.RequireNoneNewer(kv.Span{Start: all.Start, End: ownKey}, t.revision)
	operation.RequireNoneNewer(all.After(ownKey), t.revision)
}

// Release ends the turn without a change.
func (t *Turn) Release() {
	var operation kv.Operation
	operation.Delete(t.key)
	go func() {
		if _, err := t.incarnation.Committer.Commit(&operation); errors.Is(err, kv.ErrStoreFull) {
			t.incarnation.Committer.DeferRelease(&operation)
		}
	}()
}

func (t *Turn) waitForBlockers(ctx context.Context, isObsolete func(*meta.Inode) bool) error {
	isRecalled := map[uint64]bool{}
	for poller := (queuePoller{incarnation: t.incarnation}); ; {
		record, waiters, holders, err := t.readBlockers(ctx)
		if err != nil || len(waiters)+len(holders) == 0 {
			return err
		} else if t.haveLeasesExpired(holders, isRecalled) {
			return t.DeleteExpiredLeases()
		}
		if isObsolete != nil && isObsolete(record) {
			return kv.ErrConflict
		}
		if len(waiters) == 0 {
			if len(isRecalled) == 0 {
				poller.restart() // Time behind a waiter that has become the holder is not a delayed recall.
			}
			if err := t.recall(ctx, holders, isRecalled); err != nil || hook.IsSet(hook.SkipRecallWait) {
				return err
			}
			if poller.stalledFor > recallDeadline {
				poller.restart()
				if err := t.evictUnlessExtended(ctx, holders[0]); err != nil {
					return err
				}
			}
			err = poller.sleep(ctx, 0, holders)
		} else {
			err = poller.sleep(ctx, len(waiters), waiters)
		}
		if err != nil {
			return err
		}
	}
}

// readBlockers returns the incarnations that are queued ahead, and those with a conflicting lock.
func (t *Turn) readBlockers(ctx context.Context) (record *meta.Inode, waiters, holders []uint64, err error) {
	snapshot, err := t.incarnation.Client.Read(ctx, kv.Get(meta.ClassInode.Key(t.inode)), ListKeys(t.inode))
	if err != nil {
		return nil, nil, nil, err
	}
	record, err = meta.DecodeInode(snapshot.Results[0].GetFirst())
	if err != nil {
		return nil, nil, nil, err
	}
	isForeign := func(id uint64) bool { return id != 0 && id != t.incarnation.ID && !t.incarnation.IsKnownVoid(id) }
	if record != nil && isForeign(record.Writer) {
		holders, t.WasContested = append(holders, record.Writer), true
	}
	for _, pair := range snapshot.Results[1].Pairs {
		id := meta.GetKeyNumber(pair.Key, 2)
		if meta.GetKeyNumber(pair.Key, 1) == meta.LockShared {
			if t.isExclusive && isForeign(id) {
				holders = append(holders, id)
			}
		} else if !t.isConcurrent() && isQueuedAhead(pair, t.key, t.revision) && !t.incarnation.IsKnownVoid(id) {
			waiters, t.WasContested = append(waiters, id), t.WasContested || id != t.incarnation.ID
		}
	}
	return record, waiters, holders, nil
}

// isConcurrent reports whether all waiters have their turns at once.
func (t *Turn) isConcurrent() bool {
	_, isChildrenLock := meta.ParseChildrenLock(t.inode)
	return isChildrenLock || t.isForTimeLease()
}

func isQueuedAhead(waiter kv.Pair, ownKey string, ownRevision int64) bool {
	return waiter.ModRevision < ownRevision || (waiter.ModRevision == ownRevision && waiter.Key < ownKey)
}

// recall asks each holder once. A holder deletes the recall only together with its lock.
func (t *Turn) recall(ctx context.Context, holders []uint64, isRecalled map[uint64]bool) error {
	pending := slices.DeleteFunc(slices.Clone(holders), func(id uint64) bool { return isRecalled[id] })
	for ids := range slices.Chunk(pending, kv.MaxWidth) {
		var operation kv.Operation
		for _, id := range ids {
			operation.RequirePresent(meta.ClassMember.Key(id))
			operation.Put(meta.ClassRecall.Key(id, t.inode), nil)
		}
		revision, err := t.incarnation.Committer.Commit(&operation)
		if errors.Is(err, kv.ErrConflict) {
			return checkLiveness(ctx, t.incarnation, ids)
		} else if err != nil {
			return err
		}
		t.recallRevision, t.recalledAt = revision, t.incarnation.Now()
		for _, id := range ids {
			isRecalled[id] = true
		}
	}
	return nil
}

// checkLiveness updates Incarnation.IsKnownVoid for ids.
func checkLiveness(ctx context.Context, incarnation *membership.Incarnation, ids []uint64) error {
	for _, id := range ids {
		if _, err := incarnation.IsVoid(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// queuePoller paces the reads of one waiter: often at the head of a moving queue, seldom otherwise.
type queuePoller struct {
	incarnation *membership.Incarnation
	blockers    []uint64
	// stalledFor is the time slept since blockers last changed.
	stalledFor  time.Duration
	nextCheckAt time.Duration
}

func (p *queuePoller) restart() { *p = queuePoller{incarnation: p.incarnation} }

func (p *queuePoller) sleep(ctx context.Context, position int, blockers []uint64) error {
	if !slices.Equal(blockers, p.blockers) {
		p.blockers, p.stalledFor, p.nextCheckAt = blockers, 0, livenessCheckDelay
	}
	if p.stalledFor >= p.nextCheckAt {
		p.nextCheckAt = p.stalledFor + min(p.stalledFor, membership.HeartbeatInterval/2)
		if err := checkLiveness(ctx, p.incarnation, blockers); err != nil {
			return err
		}
	}
	delay := min(minPoll+pollPerPosition*time.Duration(position)+p.stalledFor/8, maxPoll)
	p.stalledFor += delay
	if err := wait.Sleep(ctx, delay); err != nil {
		return err
	}
	return p.incarnation.WaitUntilValid(ctx)
}
