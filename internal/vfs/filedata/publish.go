package filedata

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/retention"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// LockRelease tells whether a publication also releases the exclusive lock.
type LockRelease bool

// The values of LockRelease.
const (
	KeepLock LockRelease = false
	DropLock LockRelease = true
)

// syncTask is a reusable call of sync on another goroutine.
type syncTask struct {
	file    *File
	release LockRelease
	run     func()
	done    chan error
}

// wrapLoss adds txn.ErrLostWrites to the failure of a publication, unless its data is retained.
func wrapLoss(err error) error {
	if err == nil || retention.GetCause(err) != retention.None {
		return err
	}
	return fmt.Errorf("%w: %w", txn.ErrLostWrites, err)
}

// Sync makes one attempt to publish what this node has buffered for a file.
func (w *Writer) Sync(ctx context.Context, n *File, release LockRelease) error {
	if err := w.config.Appender.Sync(ctx, n.appends); err != nil {
		return err
	}
	return w.SyncBuffer(ctx, n, release)
}

// SyncBuffer is Sync without the shared appends.
func (w *Writer) SyncBuffer(ctx context.Context, n *File, release LockRelease) error {
	bufferedSince := n.bufferedSince.Load()
	if bufferedSince == 0 {
		return nil
	}
	if err := w.config.Cache.LockInode(ctx, n.inode); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	if n.bufferedSince.Load() != bufferedSince {
		return nil // That buffer has ended. Leaving a newer one to its own writers lets them share a commit.
	}
	return w.PublishBuffer(n, release)
}

func (w *Writer) newSyncTask() *syncTask {
	task := &syncTask{done: make(chan error, 1)}
	task.run = func() {
		defer w.config.Table.Release(task.file.inode)
		task.done <- w.Sync(w.incarnation.Lifetime, task.file, task.release)
	}
	return task
}

// SyncInBackground is sync, except that the publication continues after ctx has ended.
func (w *Writer) SyncInBackground(ctx context.Context, n *File, release LockRelease) error {
	if !n.HasUnpublishedWrites() && !w.config.Appender.MayHaveKey(n.appends) {
		return nil
	}
	task, isPooled := w.idleSyncTasks.Get().(*syncTask)
	if !isPooled {
		task = w.newSyncTask()
	}
	w.config.Table.Retain(n.inode)
	task.file, task.release = n, release
	w.config.Tasks.Go(task.run)
	select {
	case err := <-task.done:
		task.file = nil
		w.idleSyncTasks.Put(task)
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// PublishBuffer requires the inode's mutex and the exclusive lock. It keeps the lock while the kernel may hold
// pages, or the rest of an append.
func (w *Writer) PublishBuffer(n *File, release LockRelease) error {
	operation := txn.NewOperation()
	defer txn.RecycleOperation(operation)
	if release = release && LockRelease(!n.kernel.HasPages() && n.inode.FindRunningRelease() == nil && !n.handles.IsAwaitingPiece()); release == DropLock {
		n.lock.PlanWakeUp(operation)
	}
	return w.Publish(n, release, operation)
}

// PublishBeforeChange publishes a file's buffered writes for a call that must not go on without them.
func (w *Writer) PublishBeforeChange(ctx context.Context, n *File) error {
	return wrapLoss(w.SyncInBackground(ctx, n, KeepLock))
}

// Publish makes the buffer durable, and commits it together with operation. It requires the
// inode's mutex and the exclusive lock. On failure the buffer is retained, or else it is lost, and the writers fail.
func (w *Writer) Publish(n *File, release LockRelease, operation *kv.Operation) error {
	b := n.buffer
	var record *meta.Inode
	var extentBlocks map[uint64]meta.ExtentBlock
	var err error
	var unprepared meta.Inode
	if b != nil {
		unprepared = *b.Record
		if record = b.Record; release == KeepLock {
			b.KeepSmallWrites()
		}
		extentBlocks, err = w.prepareBuffer(n, operation)
	} else {
		record = n.inode.GetRecord().Clone()
	}
	if err == nil {
		if b != nil {
			w.applyPublicationTime(n)
		}
		receipt := w.UpdateCompleteness(n, record, false)
		if record.MappedHoleBlocks = n.countMappedHoles(record); release == DropLock {
			record.ClearWriter()
		}
		w.MarkExcessExtentBlocks(operation, record)
		if err = w.config.Transactions.CommitRecord(n.inode, record, operation); err == nil {
			n.completeness.Confirm(receipt)
		}
	}
	if err != nil && b != nil && !n.isModifying && n.MayRetain(err) {
		*b.Record = unprepared
		return n.retention.Retain(n.inode.GetNumber(), err)
	} else if err != nil && b != nil {
		w.discardBuffer(n, err)
	} else if b != nil {
		w.config.Reader.NotePublication(n.contents, extentBlocks)
		b.ReplaceCachedChunks()
		w.closeBuffer(n)
	}
	// The record changes under the exclusive lock only when an orphan without handles is reclaimed.
	if (err == nil && release == DropLock) || errors.Is(err, kv.ErrConflict) {
		w.config.Cache.SetMode(n.inode, metacache.Unlocked)
	}
	return err
}

// CommitWriterState requires the inode's mutex and the exclusive lock. It applies change to the published record and
// to that of the buffer, and publishes no write.
func (w *Writer) CommitWriterState(n *File, change func(*meta.Inode)) error {
	record := n.inode.GetRecord().Clone()
	change(record)
	err := w.config.Transactions.CommitRecord(n.inode, record, &kv.Operation{})
	if err == nil && n.buffer != nil {
		n.buffer.Record.Revision = record.Revision
		change(n.buffer.Record)
	}
	return err
}

// markRevokedWriters takes a copy of the record of an inode that no other member has locked exclusively.
func (w *Writer) markRevokedWriters(n *File, record *meta.Inode) {
	n.completeness.Inherit(record, w.incarnation.ID)
	holder := record.Writer
	if n.inode.GetMode() == metacache.Exclusive {
		holder = 0
	}
	completeness.MarkRevokedWriters(record, w.config.Volume, func(id uint64) bool { return id == holder || w.incarnation.IsKnownRevoked(id) })
}

// UpdateCompleteness is markRevokedWriters for a commit, which includes the buffer of n unless leavesBuffer. The receipt is for Confirm.
func (w *Writer) UpdateCompleteness(n *File, record *meta.Inode, leavesBuffer bool) completeness.Receipt {
	w.markRevokedWriters(n, record)
	return n.completeness.Apply(record, w.incarnation.ID, leavesBuffer || n.appends.IsPending())
}
