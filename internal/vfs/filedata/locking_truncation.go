package filedata

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

var errNotIdle = errors.New("the file is in use, or its truncation needs more than its record")

// TryLockAndEmpty truncates a file to size 0 and takes its exclusive lock in one commit, as an open with O_TRUNC needs. Its
// conditions replace the read of the appenders. It makes one attempt, which waits for no lock, and has had no effect if it
// returns false and nil. After an error its outcome is unknown. setAttributes completes the record, or refuses the truncation.
func (w *Writer) TryLockAndEmpty(ctx context.Context, n *File, setAttributes func(*meta.Inode) error) (isEmptied bool, _ error) {
	if !w.isIdleSmallFile(n, n.inode.GetRecord()) {
		return false, nil
	}
	isPlanned := false
	err := w.config.Transactions.Run(ctx, func(t *txn.Transaction) error {
		if isPlanned = !t.IsFresh() && w.planLockAndEmpty(t, n, setAttributes) == nil; !isPlanned {
			return errNotIdle
		}
		return nil
	})
	if isPlanned && errors.Is(err, kv.ErrFenced) {
		return false, err
	}
	return err == nil, nil
}

// isIdleSmallFile reports whether record, which may be nil, has all extents, and this node has nothing of the file but a writable handle.
func (w *Writer) isIdleSmallFile(n *File, record *meta.Inode) bool {
	return record != nil && record.Writer == 0 && !record.SharedAppend && record.ExtentBlockLimit <= 1 && record.Preallocation.IsEmpty() &&
		n.inode.GetMode() == metacache.Unlocked && !n.lock.HasPageLock() && !n.lock.IsContested() && !n.kernel.HasPages() &&
		!n.HasUnpublishedWrites() && !w.config.Appender.IsRegistered(n.appends) && !n.completeness.HasLoss() && n.handles.CountWriters() > 0
}

func (w *Writer) planLockAndEmpty(t *txn.Transaction, n *File, setAttributes func(*meta.Inode) error) error {
	if err := t.LockInodes(n.inode); err != nil {
		return err
	}
	published := n.inode.GetRecord()
	if !w.isIdleSmallFile(n, published) {
		return errNotIdle
	}
	records, err := t.EditLocked(n.inode)
	if err != nil {
		return err
	} else if records[0].Revision != published.Revision {
		return errNotIdle
	}
	record := records[0]
	b := w.config.Storage.NewBuffer(record, func(context.Context, uint64) (meta.ExtentBlock, error) { return published.FirstExtentBlock, nil })
	defer b.Close()
	b.Record = record
	if err := b.SetSize(t.Context(), 0); err != nil {
		return err
	} else if _, err := b.Prepare(t.Context(), &t.Operation, nil); err != nil {
		return err
	}
	completeness.Truncate(record, 0, w.incarnation.ID)
	t.UpdateWriters()
	w.MarkModified(record, false)
	if err := setAttributes(record); err != nil {
		return err
	}
	n.kernel.NoteTruncation(published.Size, 0)
	w.config.Reader.DropFile(n.contents)
	t.RequireEmpty(kv.Prefix(meta.ClassAppender.Key(record.Number)))
	record.Writer, t.PromisesVisibility = w.incarnation.ID, true
	return nil
}
