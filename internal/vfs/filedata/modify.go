package filedata

import (
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/reclaim"
)

// Modify runs change on a file that is locked exclusively and has no unpublished writes, then
// publishes the result. If it cannot publish the earlier writes, it fails with txn.ErrLostWrites: applied
// to the older version, change would give a state that the file never had.
func (w *Writer) Modify(ctx context.Context, n *File, change func() error) error {
	return w.modifyContent(ctx, n, kernelcopy.ContentChange{}, change)
}

// modifyContent is modify for a change that affects the bytes of content.
func (w *Writer) modifyContent(ctx context.Context, n *File, content kernelcopy.ContentChange, change func() error) error {
	if err := w.PublishBeforeChange(ctx, n); err != nil {
		return err
	}
	if err := w.config.Kernel.LockForChange(ctx, n.kernel, false, content); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	if n.buffer != nil || n.completeness.HasLoss() {
		if err := w.Publish(n, KeepLock, &kv.Operation{}); err != nil {
			return wrapLoss(err)
		}
	}
	return w.modifyLocked(n, change)
}

// modifyLocked requires the inode's mutex, the exclusive lock, and that the file has no buffer.
func (w *Writer) modifyLocked(n *File, change func() error) error {
	if n.inode.GetMode() != metacache.Exclusive {
		return metacache.ErrGone
	}
	n.isModifying = true
	defer func() { n.isModifying = false }()
	if err := change(); err != nil {
		if n.buffer != nil {
			w.closeBuffer(n)
		}
		return err
	}
	isLockUnused := n.handles.CountWriters() == 0 && !n.kernel.HasPages() && n.inode.FindRunningRelease() == nil
	release := LockRelease(isLockUnused && !n.GetWorkingRecord().HasExcessExtentBlocks())
	if err := w.Publish(n, release, &kv.Operation{}); err != nil || release == DropLock {
		return err
	}
	if w.FreeExcessExtentBlocks(w.incarnation.Lifetime, n) != nil {
		w.config.Reclaimer.AddKeyed(n.inode.GetNumber(), 0) // The change has taken effect.
	} else if isLockUnused {
		_ = w.Publish(n, DropLock, &kv.Operation{}) // After a failure, the lock is released as idle.
	}
	return nil
}

// MarkExcessExtentBlocks adds the orphan key by which another node frees the excess extent blocks after a crash.
func (w *Writer) MarkExcessExtentBlocks(operation *kv.Operation, record *meta.Inode) {
	if record.HasExcessExtentBlocks() && record.Links > 0 {
		reclaim.PutOrphanKey(operation, record.Number, w.incarnation.ID)
	}
}

// FreeExcessExtentBlocks requires the inode's mutex and the exclusive lock.
func (w *Writer) FreeExcessExtentBlocks(ctx context.Context, n *File) error {
	for n.inode.GetRecord().HasExcessExtentBlocks() {
		w.config.Reader.DropFile(n.contents)
		record := n.inode.GetRecord().Clone()
		var operation kv.Operation
		if err := w.config.Reclaimer.PlanTrim(ctx, &operation, record); err != nil {
			return err
		}
		if !record.HasExcessExtentBlocks() && record.Links > 0 {
			operation.Delete(meta.ClassOrphan.Key(n.inode.GetNumber()))
		}
		if err := w.config.Transactions.CommitRecord(n.inode, record, &operation); err != nil {
			return err
		}
		w.config.Cache.NoteProgress(n.inode)
	}
	return nil
}

// zeroRange requires the inode's mutex and the exclusive lock. It may publish in several steps, and adds no block.
// Each step has new timestamps, because a failure or a crash can make it the last.
func (w *Writer) zeroRange(n *File, offset, end uint64, clearsPrivileges bool) error {
	if offset >= end {
		return nil
	}
	ctx, record := w.incarnation.Lifetime, n.inode.GetRecord().Clone()
	var cutRuns []meta.Run // The next publication frees these.
	return w.config.Reader.VisitExtentBlocks(ctx, record, offset/meta.ExtentBlockSize, meta.CountExtentBlocks(end), func(extentBlockIndex uint64, extentBlock meta.ExtentBlock) (err error) {
		b := w.OpenBuffer(n)
		w.MarkModified(b.Record, clearsPrivileges)
		for position, chunk := range extentBlock {
			index := extentBlockIndex*meta.ChunksPerExtentBlock + uint64(position)
			start := index * meta.ChunkSize
			from, validEnd := max(offset, start), start+uint64(chunk.ValidLength)
			switch {
			case from >= min(end, validEnd):
			case end >= validEnd:
				if err = b.CutChunk(ctx, index, uint32(from-start)); from == start {
					cutRuns = append(cutRuns, chunk.Runs...)
				}
			default:
				if needsCutRuns, err := w.needsRunsForCopy(ctx, chunk, cutRuns); err != nil {
					return err
				} else if needsCutRuns {
					if err := w.Publish(n, KeepLock, &kv.Operation{}); err != nil {
						return err
					}
					b = w.OpenBuffer(n)
					w.MarkModified(b.Record, clearsPrivileges)
				}
				err = b.Write(ctx, from, make([]byte, end-from))
			}
			if err != nil {
				return err
			}
		}
		if b.IsFull() {
			err = w.Publish(n, KeepLock, &kv.Operation{})
			*record, cutRuns = *n.inode.GetRecord().Clone(), nil
		}
		return err
	})
}

// needsRunsForCopy reports whether the volume lacks the blocks for a copy of chunk, and freeing runs would supply them.
func (w *Writer) needsRunsForCopy(ctx context.Context, chunk meta.Chunk, runs []meta.Run) (bool, error) {
	if len(runs) == 0 || !errors.Is(w.config.Allocator.WaitForSpace(ctx, chunk.CountBlocks(), w.incarnation.Now()), syscall.ENOSPC) {
		return false, nil
	}
	heldCount, err := alloc.CountHeldBlocks(ctx, w.incarnation.Client, *w.config.Volume, runs)
	var blockCount uint64
	for _, run := range runs {
		blockCount += run.Count
	}
	return blockCount-heldCount >= chunk.CountBlocks(), err
}
