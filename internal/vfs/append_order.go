package vfs

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// The publication of an append replaces the file's modification time and clears its privileges. So a change that sets either must follow
// the appends that other nodes have accepted before it. Package inodelock does the same for changes of the content.

// isUndoneByAppend reports whether the publication of an earlier append would undo c.
func (c AttributeChange) isUndoneByAppend() bool {
	return (c.ModifyTime != nil && *c.ModifyTime != TimeNow) || (c.Mode != nil && *c.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0)
}

// mayOvertakeAppends requires the inode's mutex and the exclusive lock.
func (s *session) mayOvertakeAppends(ctx context.Context, n *inode) bool {
	hasAppenders, err := s.inodeLocks.HasBufferingAppenders(ctx, &n.lock)
	return hasAppenders || err != nil
}

// runAfterEarlierAppends runs plan as a transaction. If isOrdered, that follows the appends which other nodes had accepted before the call.
func (s *session) runAfterEarlierAppends(ctx context.Context, n *inode, isOrdered bool, plan func(*txn.Transaction) error) error {
	record := n.GetRecord()
	needsWait := isOrdered && (record == nil || record.GetType() == syscall.S_IFREG)
	return s.transactions.Run(ctx, func(t *txn.Transaction) error {
		if needsWait && !t.IsFresh() {
			t.RequireEmpty(kv.Prefix(meta.ClassAppender.Key(n.GetNumber())))
		} else if needsWait {
			if err := s.appendLog.WaitForBufferedAppends(ctx, n.GetNumber(), func() bool {
				t.ReleaseTickets() // Appends may queue behind a ticket.
				_, err := t.CheckStall()
				return err != nil
			}); err != nil {
				return err
			}
			needsWait = false
		}
		return plan(t)
	})
}

// serveRenewalRequest acknowledges at once, because the sender waits only for the revisions of the appender key.
func serveRenewalRequest(s *session, request kv.Pair) {
	n := s.fs.table.acquire(meta.GetKeyNumber(request.Key, 1))
	defer s.fs.table.release(n)
	s.appender.RenewInBackground(&n.appends)
	var operation kv.Operation
	lock.PlanAcknowledgement(&operation, request)
	_, _ = s.Committer.Commit(&operation) // After a failure, the key is reported again.
}
