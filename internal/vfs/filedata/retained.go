package filedata

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// Publish and appendbuffer.Appender.Publish make one attempt, and keep their data after a failure that package retention accepts. Each
// maintenance pass and each report of a recall repeats them. The other calls on such a file do this:
//
//	write, fsync, close, unlock, writeback, clean stop   wait, without the inode's mutex
//	unlink, rename over the file, truncation to size 0    go on without the publication
//	any other change                                      fail without an effect

// HasRetainedWrites reports whether the last publication of the buffer or of the shared appends has failed.
func (n *File) HasRetainedWrites() bool {
	return n.retention.GetCause() != retention.None || n.appends.GetRetentionCause() != retention.None
}

// IsUnlinked reports whether the remembered record has no name.
func (n *File) IsUnlinked() bool {
	record := n.inode.GetRecord()
	return record != nil && record.Links == 0
}

// MayRetain reports whether the file's data is kept after a publication has failed with err. Once an unlinked file is closed,
// no call waits for that data, and its reclamation would discard it.
func (n *File) MayRetain(err error) bool {
	return retention.Classify(err) != retention.None && (!n.IsUnlinked() || n.handles.IsOpen())
}

// prepareBuffer is writeback.Buffer.Prepare for a publication. A buffer that has lacked blocks does not wait for their reclamation
// again, because that wait holds the mutex and extends the deadline of a recall.
func (w *Writer) prepareBuffer(n *File, operation *kv.Operation) (map[uint64]meta.ExtentBlock, error) {
	b := n.buffer
	if !n.isModifying && n.retention.GetCause() == retention.NoBlocks && !b.TryReserveRemainder(w.incarnation.Lifetime) {
		return nil, syscall.ENOSPC
	}
	extentBlocks, err := b.Prepare(w.incarnation.Lifetime, operation, nil)
	if chunkio.IsDamage(err) && !n.isModifying && b.DropDamagedPatches(w.incarnation.Lifetime) {
		w.files.ReportLostWrites(n.inode, err)
		return b.Prepare(w.incarnation.Lifetime, operation, nil)
	}
	return extentBlocks, err
}

// WaitForDeletedBlocks precedes a call that would report the lack of blocks for a retained buffer.
func (w *Writer) WaitForDeletedBlocks(ctx context.Context, n *File) error {
	if n.retention.GetCause() != retention.NoBlocks {
		return nil
	} else if err := w.config.Cache.LockInode(ctx, n.inode); err != nil {
		return err
	}
	var blockCount uint64
	if n.buffer != nil {
		blockCount = n.buffer.CountUnallocatedBlocks()
	}
	n.inode.Mutex.Unlock()
	return w.WaitForPublicationSpace(ctx, blockCount)
}

// isAwaitedByReaders reports whether every access by another node waits for the retained data, because it recalls the lock.
// Only blocks are worth that exception: a program that waited for them could never delete a file.
func (n *File) isAwaitedByReaders(cause retention.Cause) bool {
	return cause == retention.NoBlocks && n.inode.GetRecord().WriterHasPages && n.appends.GetRetentionCause() == retention.None
}

// WaitForPublication repeats attempt while a return would let a program announce data that other nodes cannot read.
func (n *File) WaitForPublication(ctx context.Context, attempt func() error) error {
	return retention.Retry(ctx, func(cause retention.Cause) bool { return !n.IsUnlinked() && !n.isAwaitedByReaders(cause) }, attempt)
}

// IgnoreRetention converts the result of a publication for a call that does not have to save the data.
func IgnoreRetention(err error) error {
	if retention.GetCause(err) != retention.None {
		return nil
	}
	return err
}

// GetUnlockError converts the result of WaitForPublication. A fence can still lose data that lacks blocks, so an unlock reports that.
func (n *File) GetUnlockError(err error) error {
	if n.IsUnlinked() {
		return IgnoreRetention(err)
	}
	return err
}

// WaitForRetainedWrites precedes a write, so that a buffer does not grow while it cannot be published.
func (w *Writer) WaitForRetainedWrites(ctx context.Context, n *File) error {
	if !n.HasRetainedWrites() {
		return nil
	}
	shouldWait := func(cause retention.Cause) bool { return !n.isAwaitedByReaders(cause) }
	return IgnoreRetention(retention.Retry(ctx, shouldWait, func() error { return w.SyncInBackground(ctx, n, KeepLock) }))
}

// RebaseBuffer requires mutex. It follows the commit of an edit that has left the buffer unpublished.
func (n *File) RebaseBuffer(committed *meta.Inode) {
	buffered, next := n.buffer.Record, committed.Clone()
	next.Size, next.Mode, next.UID, next.GID, next.Xattrs = buffered.Size, buffered.Mode, buffered.UID, buffered.GID, buffered.Xattrs
	next.AccessTime, next.ModifyTime = buffered.AccessTime, buffered.ModifyTime
	n.buffer.Record = next
}

// TruncateRetained runs setSize, which empties the file, in place of the publication of its retained data.
func (w *Writer) TruncateRetained(ctx context.Context, n *File, setSize, resize func() error) error {
	if hasDropped, err := w.config.Appender.DropRetained(ctx, n.appends); err != nil {
		return err
	} else if hasDropped {
		if err = resize(); err != nil {
			w.files.ReportLostWrites(n.inode, err)
		}
		return err
	} else if err := w.config.Kernel.LockForChange(ctx, n.kernel, false, kernelcopy.ContentChange{}); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	replaced, revision := n.buffer, n.inode.GetRecord().Revision
	n.buffer, n.isReplacingBuffer = nil, replaced != nil
	err := w.modifyLocked(n, setSize)
	n.buffer, n.isReplacingBuffer = replaced, false
	if replaced != nil && (n.inode.GetRecord().Revision != revision || n.inode.GetMode() != metacache.Exclusive) {
		w.closeBuffer(n)
	}
	return err
}
