package txn

import (
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

const (
	// minTimeMargin, in nanoseconds and in revisions, allows for the changes of a directory's entries that overtake
	// an edit of its inode. It doubles with each attempt, up to maxMarginDoublings times.
	minTimeMargin      = 1 << 15
	maxMarginDoublings = 16
)

// Touch increases the times of a directory whose entries change, after RequireDirectory. The kernel blocks all
// other calls in that directory until the commit, whose latency therefore limits the rate of a busy one.
func (t *Transaction) Touch(directory uint64) {
	n := t.Acquire(directory)
	if slices.Contains(t.touched, n) {
		return
	}
	// t.now can predate the read of the directory's record.
	now := max(t.now, n.GetRecord().ChangeTime)
	_, touch := n.GetDirectoryKeys()
	meta.TouchDirectory(&t.Operation, touch, now, t.manager.incarnation.Client.GetRevision())
	if t.touched = append(t.touched, n); !t.IsDeferred && t.manager.config.Cache.DelaysOtherCalls(n, t.now) {
		t.Expedite()
	}
}

// SetDirectoryTime writes the times in the edited record of a directory.
func (t *Transaction) SetDirectoryTime(directory *metacache.Inode, record *meta.Inode) {
	meta.PutDirectoryTime(&t.Operation, record)
	t.touched = append(t.touched, directory)
}

// requireTouchable adds the conditions for a write of the times of all touched directories. It finds all the
// leases that need a ticket, or the wait for one would end the ticket of another.
func (t *Transaction) requireTouchable() (result error) {
	for _, directory := range t.touched {
		if err := t.requireUnleasedTimes(directory); errors.Is(err, ErrNeedsTicket) {
			result = err
		} else if err != nil {
			return err
		}
	}
	return result
}

// advanceClockPastEntries makes the next timestamp exceed the times that changes of a directory's entries
// have given it when the attempt commits.
func (t *Transaction) advanceClockPastEntries(directory *metacache.Inode) error {
	m := t.manager
	if t.isFresh {
		if version, err := m.config.Cache.ReadDirectoryTime(t.ctx, directory); err != nil || version.Revision == 0 {
			return err
		}
	}
	margin := int64(minTimeMargin) << min(t.attempt, maxMarginDoublings)
	maxRevision := m.incarnation.Client.GetRevision() + margin
	if version := directory.GetLatestTimes(); version != nil {
		m.config.Clock.AdvanceTo(version.Base + margin + maxRevision)
	}
	meta.RequireTouchedBefore(&t.Operation, directory.GetNumber(), m.config.Clock.GetNext(), maxRevision)
	return nil
}

// deleteDirectory adds the deletion of the records of an edited directory without links, and keeps its last attributes.
func (t *Transaction) deleteDirectory(directory *metacache.Inode, record *meta.Inode) error {
	times := directory.GetLatestTimes()
	// A fresh attempt has read the times in its edit.
	if times == nil || (!t.isFresh && directory.HasTouchedSince(times)) {
		version, err := t.manager.config.Cache.ReadDirectoryTime(t.ctx, directory)
		if err != nil {
			return err
		}
		times = &version
	}
	meta.RequireUntouched(&t.Operation, directory.GetNumber(), times.Revision)
	if times.Revision != 0 {
		record.ModifyTime = times.ModifyTime // The edit has advanced the ChangeTime past all changes of entries.
	}
	meta.PutRemovedDirectory(&t.Operation, record)
	meta.DeleteDirectoryTime(&t.Operation, directory.GetNumber())
	t.Delete(meta.ClassInode.Key(directory.GetNumber()))
	return nil
}

// requireUnleasedTimes adds the condition that no other node holds a directory's time lease, and that this node's own
// is as it knows. It keeps a running probe from taking one.
func (t *Transaction) requireUnleasedTimes(directory *metacache.Inode) error {
	_, touch := directory.GetDirectoryKeys()
	m, number, guard := t.manager, meta.GetTimeLease(directory.GetNumber()), touch.Guard
	l, mayBeHeld := m.config.Cache.FindTimeLeaseLock(directory)
	if mayBeHeld {
		var err error
		l = t.Acquire(number)
		if guard.ExceptKey, guard.ExceptRevision, err = m.config.Cache.StartTimeChange(t.ctx, &t.invalidation, directory, l, t.addedNames); err != nil {
			return err
		}
	}
	if hook.IsSet(hook.SkipTimeLeaseRecall) {
		return nil
	}
	ticket := t.tickets[l]
	if ticket != nil {
		t.recordlessLocks = append(t.recordlessLocks, t.Acquire(number))
	}
	if t.RequireGuard(guard); !t.isFresh {
		return nil
	}
	snapshot, err := m.incarnation.Client.Read(t.ctx, metacache.ListTimeLeaseKeys(directory.GetNumber()))
	ownKey := lock.GetSharedKey(number, m.incarnation.ID)
	if err != nil || !slices.ContainsFunc(snapshot.Results[0].Pairs, func(pair kv.Pair) bool { return pair.Key != ownKey }) {
		return err
	} else if ticket != nil {
		return ticket.DeleteExpiredLeases()
	}
	t.recordlessLocks = append(t.recordlessLocks, t.Acquire(number))
	return ErrNeedsTicket
}
