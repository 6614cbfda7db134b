package vfs

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// The first appender of a log has the entry of an output, or none after its fsync. Only its own node can tell that it is alive and has
// the file open, so the second appender's node informs it. A dead node's entry therefore stays that of an output.

// appenderEventDelay lets the truncation of an open with O_TRUNC and O_APPEND come first, after which nobody is informed.
const appenderEventDelay = 200 * time.Millisecond

// informAppenders follows an open for appending, and does not block. previous is an earlier version of the record, or nil.
// A file needs at most two events until it is emptied: at the first change of its appending node, and when it becomes a shared log.
func (s *session) informAppenders(n *inode, previous *meta.Inode) {
	isEventDue := func(record *meta.Inode) bool {
		return record != nil && (record.IsSharedLog || record.Appenders.HasChanged)
	}
	record := n.GetRecord()
	if !isEventDue(record) || (isEventDue(previous) && previous.IsSharedLog == record.IsSharedLog) {
		return
	}
	s.fs.table.retain(n)
	s.tasks.Go(func() {
		defer s.fs.table.release(n)
		if wait.Sleep(s.Lifetime, appenderEventDelay) != nil || !isEventDue(n.GetRecord()) {
			return
		}
		// After a failure the entries stay those of outputs.
		_ = s.locks.InformWriters(s.Lifetime, n.GetNumber(), s.listUninformedAppenders(n), lock.AppenderAdded)
	})
}

// listUninformedAppenders returns the other members that may have the file open for appending, and take it for an output.
func (s *session) listUninformedAppenders(n *inode) []uint64 {
	if record := n.GetRecord(); record == nil || record.IsSharedLog {
		return listOtherWritersOf(s, record, meta.Output)
	} else if n.open.countWriters() == 0 {
		return nil
	}
	return s.listOtherKeyOwners(meta.ClassSubscription, n)
}

// listOtherKeyOwners returns the other members that have a key of class for n. After a failure it returns those that it has read.
func (s *session) listOtherKeyOwners(class meta.Class, n *inode) (owners []uint64) {
	for pair, err := range s.Client.Scan(s.Lifetime, kv.Prefix(class.Key(n.GetNumber()))) {
		if err != nil {
			break
		} else if owner := meta.GetKeyNumber(pair.Key, 1); s.transactions.IsOtherMember(owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// informOutputWriters runs in each maintenance pass, for a log that a write has made shared again after a truncation.
func (s *session) informOutputWriters(n *inode) {
	var writers []uint64
	if record := n.GetRecord(); record != nil && record.IsSharedLog && n.open.countWriters() > 0 {
		writers = listOtherWritersOf(s, record, meta.Output)
	}
	if isDue := len(writers) > 0; !n.open.hasInformedWriters.Swap(isDue) && isDue {
		number := n.GetNumber()
		s.tasks.Go(func() { _ = s.locks.InformWriters(s.Lifetime, number, writers, lock.AppenderAdded) }) // After a failure the entries stay.
	}
}

// joinSharedLog serves lock.AppenderAdded.
func (s *session) joinSharedLog(ctx context.Context, n *inode) error {
	if !n.open.hasHandle(func(h *Handle) bool { return h.options.IsWritable && h.options.IsAppend }) {
		return nil
	}
	if _, err := s.getRecord(ctx, n); err != nil {
		return err
	} else if err := s.maintainCompleteness(ctx, n); err != nil {
		return err
	}
	// Each recipient has the entry of an output, and passes the event on only once it has lowered that, so the exchange ends.
	if record := n.GetRecord(); record != nil && record.IsSharedLog && completeness.GetEntry(record, s.ID) < meta.Output {
		return s.locks.InformWriters(ctx, n.GetNumber(), listOtherWritersOf(s, record, meta.Output), lock.AppenderAdded)
	}
	return nil
}
