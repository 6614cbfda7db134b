package lock

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// recallDeadline is how long a live member may ignore a recall. Only the time waited between answered reads
	// counts, and at most maxCommitGap for each of the waiter's commits.
	// So a store that cannot commit the release, or a pause of the waiter, evicts nobody.
	recallDeadline      = 30 * time.Second
	maxCommitGap        = membership.ValidityWindow
	extensionInterval   = 2 * time.Second
	wakeUpSweepInterval = 5 * time.Second
)

// FollowRecalls calls release for every recall or notification, at least once, until the incarnation
// ends. release must not block, and must lead to the deletion of the recall key. While isDelayed
// reports that other nodes delay the releases, and during the grace of a disk outage, the deadlines of the recalls are extended.
func (m *Manager) FollowRecalls(release func(recall kv.Pair), isDelayed func() bool) {
	incarnation := m.incarnation
	go incarnation.Client.Follow(incarnation.Lifetime, meta.ClassRecall.Key(incarnation.ID), membership.HeartbeatInterval, func(pair kv.Pair) {
		if isWakeUp(pair.Key) {
			m.receiveWakeUp(pair)
		} else {
			release(pair)
		}
	})
	incarnation.Repeat("sweep wake-ups", wakeUpSweepInterval, func(ctx context.Context) error {
		if !incarnation.IsCoordinator() {
			return nil
		}
		return m.sweepWakeUps(ctx)
	})
	incarnation.Repeat("extend recalls", extensionInterval, func(ctx context.Context) error {
		if !isDelayed() && !incarnation.IsInDiskOutageGrace(ctx) {
			return nil
		}
		return extendRecalls(ctx, incarnation)
	})
}

// TryRecallAll returns once other nodes have released their locks of inode and this node has left its queue, or when
// ctx ends. It holds nothing, so it only makes a change without a ticket likely to succeed.
func (m *Manager) TryRecallAll(ctx context.Context, inode uint64) {
	ticket, err := m.WaitForTicket(ctx, inode, TicketRequest{IsExclusive: true})
	if err != nil {
		return
	}
	var dequeue kv.Operation
	ticket.planDequeue(&dequeue)
	m.commitRelease(&dequeue)
	ticket.MarkConsumed()
}

// extendRecalls raises the revision of each recall of the incarnation's locks. No other key of that class has a deadline, and a new
// revision would repeat its notification or broadcast.
func extendRecalls(ctx context.Context, incarnation *membership.Incarnation) error {
	for pair, err := range incarnation.Client.Scan(ctx, kv.Prefix(meta.ClassRecall.Key(incarnation.ID))) {
		if err != nil {
			return err
		} else if isWakeUp(pair.Key) || IsNotification(pair.Key) {
			continue
		}
		var operation kv.Operation
		operation.RequirePresent(pair.Key)
		operation.Put(pair.Key, pair.Value)
		if _, err := incarnation.Committer.Commit(&operation); err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}

// GetRecallSender returns the incarnation that last wrote the recall of an inode lock, or 0. It is a hint.
func GetRecallSender(recall kv.Pair) uint64 {
	sender, _ := meta.DecodeNumber(bytes.TrimSuffix(recall.Value, []byte(downgradeSuffix)))
	return sender
}

func (p *position) listUnrecalled(holders []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(holders), func(id uint64) bool { return p.isRecalled[id] })
}

// recallHolders asks each holder once, or returns kv.ErrConflict if one is no member. A holder deletes the
// recall only together with its lock, or with the downgrade that the recall allows.
func (p *position) recallHolders(holders []uint64) error {
	incarnation := p.queue.incarnation
	for ids := range slices.Chunk(p.listUnrecalled(holders), kv.MaxWidth) {
		var operation kv.Operation
		for _, id := range ids {
			operation.RequirePresent(meta.ClassMember.Key(id))
			operation.Put(meta.ClassRecall.Key(id, p.queue.inode), encodeRecall(incarnation.ID, p.KeepsContent))
		}
		revision, err := incarnation.Committer.Commit(&operation)
		if err != nil {
			return err
		}
		p.recallRevision, p.recalledAt = revision, incarnation.Now()
		for _, id := range ids {
			p.isRecalled[id] = true
		}
	}
	return nil
}

// waitForHolders recalls holders from the head of the queue, and returns when they may have changed.
func (p *position) waitForHolders(ctx context.Context, holders []uint64) error {
	q := p.queue
	if err := p.recallHolders(holders); errors.Is(err, kv.ErrConflict) {
		return checkLiveness(ctx, q.incarnation, holders)
	} else if err != nil || hook.IsSet(hook.SkipRecallWait) {
		return err
	}
	if !slices.Equal(holders, p.recalledHolders) {
		p.recalledHolders, p.stalledFor = holders, 0
	} else if p.stalledFor > recallDeadline && membership.AllowsExpiry(ctx) {
		p.stalledFor = 0
		if err := p.evictUnlessExtended(ctx, holders[0]); err != nil {
			return err
		}
	}
	timeout, start := membership.HeartbeatInterval, q.incarnation.Now()
	if isTimeLease(q.inode) {
		timeout = min(timeout, p.getTimeUntilExpiry())
	}
	q.listener.expectSilence(holders)
	err := q.listener.waitForWakeUp(ctx, timeout, holders)
	p.addStallTime(min(timeout, q.incarnation.Now()-start))
	if err != nil {
		return err
	}
	return p.revokeSkippedLocks()
}

// revokeSkippedLocks deletes the shared locks of the holders that the last wait has found skipped. Each keeps a recall, by which its
// resync finds the lock. That recall is new, so a downgrade in flight cannot restore the key.
func (p *position) revokeSkippedLocks() error {
	q := p.queue
	for _, skip := range q.listener.skips {
		var operation kv.Operation
		skip.Require(&operation)
		operation.Delete(GetSharedKey(q.inode, skip.GetMember()))
		operation.Put(meta.ClassRecall.Key(skip.GetMember(), q.inode), encodeRecall(q.incarnation.ID, false))
		if _, err := q.incarnation.Committer.Commit(&operation); err == nil {
			delete(p.isRecalled, skip.GetMember())
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}

// IsAboutContent reports whether a ClassRecall key is the recall of a lock, or the notification of a subscriber.
func IsAboutContent(recallKey string) bool {
	_, isDelegation := meta.ParseDelegationNumber(meta.GetKeyNumber(recallKey, 1))
	return !isWakeUp(recallKey) && !isDelegation && meta.GetKeyNumber(recallKey, 3) == 0
}

// addStallTime adds elapsed to stalledFor once this member has committed again. An idle member commits an empty operation for that.
func (p *position) addStallTime(elapsed time.Duration) {
	committer := p.queue.incarnation.Committer
	p.timeSinceCommit += elapsed
	if commitCount := committer.CountCommits(); commitCount != p.commitCount {
		p.stalledFor += min(p.timeSinceCommit, maxCommitGap)
		p.commitCount, p.timeSinceCommit = commitCount, 0
	} else if p.timeSinceCommit >= maxCommitGap/2 && p.timeSinceCommit < maxCommitGap {
		committer.Defer(&kv.Operation{}, nil)
	}
}

// evictUnlessExtended evicts holder unless it has extended its recall since the last call. It evicts nobody while this
// member cannot write either, or could not at the last call: the disk is then the cause, and the holder needs time after its return.
func (p *position) evictUnlessExtended(ctx context.Context, holder uint64) error {
	q := p.queue
	hadDiskOutage := p.hasDiskOutage
	p.hasDiskOutage = !q.incarnation.ProbeDisk(ctx)
	recall, err := q.incarnation.Client.ReadKey(ctx, meta.ClassRecall.Key(holder, q.inode))
	if err != nil {
		return err
	}
	// Every waiter for a children lock writes the recall key, and its release needs no space.
	if recall.ModRevision > p.recallRevision && !isConcurrent(q.inode) {
		p.recallRevision = recall.ModRevision
		return nil
	}
	if hadDiskOutage || p.hasDiskOutage {
		return nil
	}
	return q.incarnation.Evict(ctx, holder)
}
