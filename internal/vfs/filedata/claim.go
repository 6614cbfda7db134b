package filedata

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
)

var (
	errChanged       = errors.New("the file has changed since")
	errAreasReleased = errors.New("the blocks of its buffered writes have been released")
)

// Claim is the entry, buffer and writable pages that a file had at the end of an incarnation.
type Claim struct {
	incarnation uint64
	record      *meta.Inode
	// buffer may be nil.
	buffer   *writeback.Buffer
	hasPages bool
}

// GetRecord returns the last version that the incarnation knew.
func (c *Claim) GetRecord() *meta.Inode { return c.record }

// HasStagedChunks reports whether Reclaim needs the areas of the incarnation.
func (c *Claim) HasStagedChunks() bool { return c.buffer != nil && c.buffer.HasStagedChunks() }

// isIntact reports whether record is the version on which the claim rests. Each edit that knows of the revocation removes the
// entry and the lock. A publication whose reply was lost leaves both, so a buffer needs its own revision.
func (c *Claim) isIntact(record *meta.Inode) bool {
	return (c.buffer == nil || record.Revision == c.record.Revision) && (!c.hasPages || record.GetMappedWriter() == c.incarnation) &&
		completeness.GetEntry(record, c.incarnation) == completeness.GetEntry(c.record, c.incarnation)
}

// Suspend replaces Drop. The caller must later call Reclaim with success, or Abandon and EndSuspension.
func (w *Writer) Suspend(n *File, hasPages bool) *Claim {
	c := &Claim{incarnation: w.incarnation.ID, record: n.inode.GetRecord(), buffer: n.buffer, hasPages: hasPages}
	if c.buffer != nil {
		c.buffer.FinishRequests()
	}
	n.buffer = nil
	n.retention.Clear()
	n.bufferedSince.Store(0)
	n.isSuspended.Store(true)
	return c
}

// IsSuspended reports whether a Claim awaits its verdict. The file's completeness must not be stored meanwhile.
func (n *File) IsSuspended() bool { return n.isSuspended.Load() }

// EndSuspension follows Abandon and the failure of the file's unfinished handles.
func (n *File) EndSuspension() { n.isSuspended.Store(false) }

// Abandon is Drop for a claim of w. It requires the inode's Mutex.
func (w *Writer) Abandon(n *File, c *Claim) {
	if n.buffer = c.buffer; n.buffer != nil {
		w.discardBuffer(n, kv.ErrFenced)
	}
}

// Reclaim makes the claim of an earlier incarnation that of w. It takes the exclusive lock for a buffer or pages.
func (w *Writer) Reclaim(ctx context.Context, n *File, c *Claim) error {
	if _, err := w.incarnation.IsRevoked(ctx, c.incarnation); err != nil {
		return err
	} else if v, err := w.config.Table.ReadView(ctx, n.inode, 0, 0); err != nil {
		return err
	} else if !c.isIntact(v.Record) { // This spares the new holder a recall.
		return errChanged
	} else if err := w.moveBuffer(ctx, n, c); err != nil {
		return err
	}
	err := w.config.Transactions.Run(ctx, func(t *txn.Transaction) error {
		if err := t.LockInodes(n.inode); err != nil {
			return err
		}
		n.transfer = &transfer{Claim: c}
		defer func() { n.transfer = nil }()
		records, err := t.EditLocked(n.inode)
		if err != nil {
			return err
		} else if !n.transfer.isApplied || n.inode.GetMode() != metacache.Unlocked {
			return errChanged
		}
		if t.KeepsMutex = true; c.buffer != nil || c.hasPages {
			records[0].Writer, records[0].WriterHasPages = w.incarnation.ID, c.hasPages
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	if n.buffer = c.buffer; n.buffer != nil {
		changeTime := n.buffer.Record.ChangeTime
		n.RebaseBuffer(n.inode.GetRecord())
		n.buffer.Record.ChangeTime, n.buffer.CachedFile = changeTime, n.contents.GetChunks()
		n.bufferedSince.Store(int64(max(w.incarnation.Now(), 1)))
	}
	n.EndSuspension()
	return nil
}

// moveBuffer copies the staged chunks of c to the areas of w. Nobody else has written to theirs while those are retained.
func (w *Writer) moveBuffer(ctx context.Context, n *File, c *Claim) error {
	if c.buffer == nil {
		return nil
	}
	needsAreas := c.buffer.HasStagedChunks()
	if err := c.buffer.MoveTo(ctx, w.config.Storage, w.newExtentSource(n)); err != nil || !needsAreas {
		return err
	}
	retained, err := w.incarnation.Client.ReadKey(ctx, meta.RetainedAreas.GetKey(c.incarnation))
	if err == nil && !retained.Exists() {
		return errAreasReleased
	}
	return err
}

// transfer is the state of the edit of Reclaim.
type transfer struct {
	*Claim
	isApplied bool
}

// applyTransfer precedes the marks of revoked writers. It reports whether the edit leaves writes of a claim unpublished.
func (w *Writer) applyTransfer(n *File, record *meta.Inode) (leavesWrites bool) {
	t := n.transfer
	if t == nil {
		return false
	} else if t.isApplied = t.isIntact(record); t.isApplied {
		completeness.TransferWriter(record, t.incarnation, w.incarnation.ID)
	}
	return t.buffer != nil
}
