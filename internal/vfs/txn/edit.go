package txn

import (
	"cmp"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// RequireDirectory returns a directory's record, and adds the condition that it is unchanged.
func (t *Transaction) RequireDirectory(number uint64) (*meta.Inode, error) {
	n := t.Acquire(number)
	record := n.GetRecord()
	if record == nil || t.isFresh {
		v, err := t.manager.config.Table.ReadView(t.ctx, n, 0, 0)
		if metacache.IsGone(err) {
			return nil, syscall.ENOENT
		} else if err != nil {
			return nil, err
		}
		record = v.Record
	}
	if !record.IsDirectory() {
		return nil, syscall.ENOTDIR
	}
	inodeKey, _ := n.GetDirectoryKeys()
	t.RequireRevision(inodeKey, record.Revision)
	return record, nil
}

// Edit returns copies of the records of distinct inodes, which are written at commit. It publishes
// their buffered writes first. An attempt calls it at most once.
func (t *Transaction) Edit(inodes ...*metacache.Inode) ([]*meta.Inode, error) {
	if err := t.LockInodes(inodes...); err != nil {
		return nil, err
	}
	return t.EditLocked(inodes...)
}

// LockInodes holds the mutexes of inodes until the attempt ends.
func (t *Transaction) LockInodes(inodes ...*metacache.Inode) error {
	for _, n := range appendSorted(make([]*metacache.Inode, 0, maxEdits), inodes) {
		if err := t.manager.config.Cache.LockInode(t.ctx, n); err != nil {
			return err
		}
		t.locked = append(t.locked, n)
	}
	return nil
}

// EditLocked is Edit after LockInodes.
func (t *Transaction) EditLocked(inodes ...*metacache.Inode) ([]*meta.Inode, error) {
	records := t.editedBuffer[:len(inodes)]
	for index, n := range inodes {
		if err := t.manager.files.PublishBeforeEdit(t.ctx, n, n == t.Victim); err != nil {
			return nil, err
		}
		// A file for which other nodes have just queued is unlikely to be covered, and the commit tests that.
		ticket := t.tickets[n]
		readsCoverage := t.isFresh && (!t.DelaysWakeUp || !hasCurrentRecord(ticket) || !ticket.WasContested)
		record, err := t.requireUnlocked(n)
		if err == nil {
			err = t.requireUncovered(n, record, readsCoverage)
		}
		if err == nil && record.IsDirectory() {
			err = t.advanceClockPastEntries(n)
		}
		if err != nil {
			return nil, err
		}
		meta.RequireUnchanged(&t.Operation, record)
		records[index] = record.Clone()
		edit := editedInode{inode: n, record: records[index], previous: record}
		if !t.KeepsWriters {
			edit.receipt = t.manager.files.StartEdit(n, edit.record)
		}
		t.edits = append(t.edits, edit)
	}
	t.now = t.manager.config.Clock.GetNext()
	return records, nil
}

// UpdateWriters repeats Files.StartEdit, after a plan has changed what the edited records say about their writers.
func (t *Transaction) UpdateWriters() {
	for index, edit := range t.edits {
		t.edits[index].receipt = t.manager.files.StartEdit(edit.inode, edit.record)
	}
}

// requireUnlocked returns an inode's record, and adds the condition that no other node has it locked.
func (t *Transaction) requireUnlocked(n *metacache.Inode) (*meta.Inode, error) {
	m, record, ticket := t.manager, n.GetRecord(), t.tickets[n]
	isBlocked := t.attempt > conflictsBeforeQueuing
	if current := t.takeTicketRecord(n, ticket); current != nil {
		record = current
	} else if t.isFresh || record == nil || m.IsOtherMember(record.Writer) {
		snapshot, err := m.incarnation.Client.Read(t.ctx, kv.Get(meta.ClassInode.Key(n.GetNumber())), lock.ListKeys(n.GetNumber()))
		if err != nil {
			return nil, err
		}
		if record, err = metacache.DecodeLiveInode(snapshot.Results[0].GetFirst()); err != nil {
			return nil, err
		}
		m.config.Table.UpdateCachedRecord(n, record, snapshot.Revision)
		ownKey := lock.GetSharedKey(n.GetNumber(), m.incarnation.ID)
		isBlocked = isBlocked || m.IsOtherMember(record.Writer) ||
			slices.ContainsFunc(snapshot.Results[1].Pairs, func(pair kv.Pair) bool { return pair.Key != ownKey })
	}
	switch mode := n.GetMode(); {
	case record.IsDirectory() && record.Links == 0:
		return nil, metacache.ErrGone // Only this node's memory has the record of a removed directory.
	case ticket != nil && t.DelaysWakeUp:
		ticket.ConsumeWithoutWakeUp(&t.Operation)
	case ticket != nil:
		ticket.Consume(&t.Operation)
	case mode == metacache.Exclusive:
	case isBlocked:
		return nil, ErrNeedsTicket
	case mode == metacache.Shared || t.isFresh: // An unlocked inode can have a content lock.
		lock.RequireUncontended(&t.Operation, n.GetNumber(), m.incarnation.ID)
	default:
		lock.RequireUncontended(&t.Operation, n.GetNumber(), 0)
	}
	return record, nil
}

// Insert adds a new inode, whose mutex the caller holds.
func (t *Transaction) Insert(n *metacache.Inode, record *meta.Inode) {
	t.edits = append(t.edits, editedInode{inode: n, record: record})
}

// sortInodes returns inodes in the order in which their mutexes and tickets are taken.
func sortInodes(inodes ...*metacache.Inode) []*metacache.Inode {
	return appendSorted(nil, inodes)
}

func appendSorted(empty, inodes []*metacache.Inode) []*metacache.Inode {
	sorted := append(empty, inodes...) //nolint:gocritic // The result uses the memory of empty.
	if len(sorted) > 1 {
		slices.SortFunc(sorted, func(x, y *metacache.Inode) int { return cmp.Compare(x.GetNumber(), y.GetNumber()) })
	}
	return sorted
}

// requireUncovered adds the condition that no other node holds a children lock that covers record,
// and keeps this node's own lock from covering n until the attempt ends.
func (t *Transaction) requireUncovered(n *metacache.Inode, record *meta.Inode, readsCoverage bool) error {
	if !record.IsCoverable() {
		return nil
	}
	m, number := t.manager, meta.GetChildrenLock(record.Parent)
	l := m.config.Cache.Uncover(&t.invalidation, n, record.Parent)
	if hook.IsSet(hook.SkipChildrenLockRecall) {
		return nil
	}
	if ticket := t.tickets[l]; ticket != nil {
		t.recordlessLocks = append(t.recordlessLocks, l)
		ticket.RequireNoLaterHolder(&t.Operation)
		return nil
	}
	if readsCoverage {
		snapshot, err := m.incarnation.Client.Read(t.ctx, lock.ListSharedKeys(number))
		if err != nil {
			return err
		}
		ownKey := lock.GetSharedKey(number, m.incarnation.ID)
		if slices.ContainsFunc(snapshot.Results[0].Pairs, func(pair kv.Pair) bool { return pair.Key != ownKey }) {
			t.recordlessLocks = append(t.recordlessLocks, t.Acquire(number))
			return ErrNeedsTicket
		}
	}
	var holder uint64
	if l != nil {
		holder = m.incarnation.ID
	}
	lock.RequireNoSharedHolder(&t.Operation, number, holder)
	return nil
}

// endInvalidation ends an attempt, and returns the recordlessLocks whose tickets the next one needs.
func (t *Transaction) endInvalidation() []*metacache.Inode {
	t.invalidation.End()
	locks := slices.Compact(sortInodes(t.recordlessLocks...))
	t.addedNames, t.recordlessLocks = clearSlice(t.addedNames), nil
	return locks
}

// AskForLease follows Edit of one inode. The commit asks for a read lease if Cache.AskForClosingLease finds that worthwhile.
func (t *Transaction) AskForLease() { t.edits[0].mayTakeLease = true }
