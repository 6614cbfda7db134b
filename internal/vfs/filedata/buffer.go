package filedata

import (
	"cmp"
	"context"
	"math"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/retention"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
)

// DirtyMemoryShare is the inverse of the share of the memory limit that buffered writes can take.
const DirtyMemoryShare = 8

// OpenBuffer requires the inode's mutex and the exclusive lock.
func (w *Writer) OpenBuffer(n *File) *writeback.Buffer {
	if n.buffer == nil {
		if !n.isReplacingBuffer {
			n.publication.isProbed.Store(false)
		}
		n.buffer = w.config.Storage.NewBuffer(n.inode.GetRecord(), func(ctx context.Context, index uint64) (meta.ExtentBlock, error) {
			return w.config.Reader.GetExtentBlock(ctx, n.contents, index)
		})
		n.buffer.CachedFile = n.contents.GetChunks()
		n.bufferedSince.CompareAndSwap(0, int64(max(w.incarnation.Now(), 1)))
	}
	return n.buffer
}

// BufferWrite requires the inode's mutex and the exclusive lock.
func (w *Writer) BufferWrite(ctx context.Context, n *File, offset uint64, data []byte, options WriteOptions) error {
	if offset > meta.MaxFileSize || offset+uint64(len(data)) > meta.MaxFileSize {
		return syscall.EFBIG
	}
	if n.buffer != nil && n.buffer.IsFull() { // Its publication has failed.
		if err := w.Publish(n, KeepLock, &kv.Operation{}); err != nil {
			return err
		}
	}
	if options.ReservesSpace {
		if err := w.reserveWrite(ctx, n, offset, len(data), options); err != nil {
			return err
		}
	}
	if !options.IsSynchronous {
		if err := w.AdmitBufferedWrite(n); err != nil {
			return err
		}
	}
	b := w.OpenBuffer(n)
	err := b.PrepareWrite(ctx, offset, len(data))
	if err == nil {
		if options.ReservesSpace {
			b.NoteReservedWrite(offset, len(data))
		}
		if options.Acknowledge != nil && !options.IsSynchronous {
			options.Acknowledge()
		}
		if b.HasWrites = true; options.IsSynchronous {
			n.completeness.NoteSave()
		}
		n.holes.MoveBlocks(&b.Reservation, offset, len(data))
		b.ApplyWrite(offset, data)
		modifyTime := b.Record.ModifyTime
		if w.MarkModified(b.Record, options.ClearsPrivileges); options.KeepsModifyTime {
			b.Record.ModifyTime = modifyTime
		} else {
			n.publication.writeTime.Store(b.Record.ModifyTime)
		}
		if w.config.Storage.DirtyBytes.Load() > w.config.MemoryLimit/DirtyMemoryShare && n.retention.GetCause() == retention.None {
			_ = b.WriteOut() // The publication repeats it.
		}
	}
	if err == nil && n.retention.GetCause() == retention.None &&
		(b.IsFull() || (n.kernel.HasPages() && w.config.Quotas.ExceedsRewriteLimit(int64(b.CountReplacingChunks())*meta.BlocksPerChunk))) {
		err = IgnoreRetention(w.Publish(n, KeepLock, &kv.Operation{}))
	}
	return err
}

// MarkModified sets the timestamps and clears the privileges of a record whose content changes.
func (w *Writer) MarkModified(record *meta.Inode, clearsPrivileges bool) {
	record.ChangeTime = w.config.Clock.GetNext()
	record.ModifyTime = record.ChangeTime
	if acl.ClearCapabilities(record); clearsPrivileges {
		acl.ClearPrivileges(record)
	}
}

func (w *Writer) discardBuffer(n *File, cause error) {
	if n.buffer.HasWrites {
		w.files.ReportLostWrites(n.inode, cause)
	} else if !n.isModifying || retention.Classify(cause) == retention.None { // The lack of a resource precedes the commit. Other errors can leave its outcome unknown.
		w.files.ReportFailedPublication(n.inode, cause)
	}
	w.closeBuffer(n)
}

func (w *Writer) closeBuffer(n *File) {
	n.buffer.Close()
	if n.buffer = nil; !n.isReplacingBuffer {
		n.retention.Clear()
		n.bufferedSince.Store(0)
	}
}

// reserveWrite requires the inode's mutex and the exclusive lock. Before it waits for reclamation, it publishes
// the buffer, which frees the blocks that the earlier writes have replaced.
func (w *Writer) reserveWrite(ctx context.Context, n *File, offset uint64, length int, options WriteOptions) error {
	for start := w.incarnation.Now(); ; {
		b := w.OpenBuffer(n)
		blockCount, err := b.CountUnreservedBlocks(ctx, offset, length)
		if err != nil {
			return err
		}
		missingCount := options.CallReservation.CountMissingBlocks(blockCount + options.LaterBlockCount)
		target := cmp.Or(options.CallReservation, &b.Reservation)
		isExtended, err := target.ExtendFromFreeAreas(ctx, missingCount)
		if err == nil && !isExtended && !b.HasWrites {
			isExtended, err = true, target.Extend(ctx, missingCount, start)
		}
		if err != nil {
			return err
		} else if isExtended {
			b.Reservation.TakeBlocks(options.CallReservation, blockCount)
			return nil
		}
		if err := w.WaitForPublicationSpace(ctx, b.CountUnallocatedBlocks()); err != nil {
			return err
		} else if err := w.Publish(n, KeepLock, &kv.Operation{}); err != nil {
			return err
		}
		start = w.incarnation.Now()
	}
}

// CountLaterBlocks returns the blocks that the first piece of an append reserves for the remainingBytes of its later pieces. Each of those
// can copy the file's last chunk. Beyond maxReservedCopies, they wait for the reclamation of the earlier copies.
func CountLaterBlocks(remainingBytes uint64) uint64 {
	const maxCallBytes, pieceBytes, maxReservedCopies = math.MaxInt32, 1 << 20, 16 // Linux transfers no more in one call.
	remainingBytes = min(remainingBytes, maxCallBytes)
	return meta.CountBlocks(int(remainingBytes)) + min(remainingBytes/pieceBytes+1, maxReservedCopies)*meta.BlocksPerChunk
}

// WaitForPublicationSpace fails only if ctx ends before blockCount blocks are free, or known to be unavailable.
func (w *Writer) WaitForPublicationSpace(ctx context.Context, blockCount uint64) error {
	if w.config.Allocator.WaitForBlockedAllocations(ctx) != nil || w.config.Allocator.WaitForSpace(ctx, blockCount, w.incarnation.Now()) != nil {
		return ctx.Err() // The publication reports any other error to the writers.
	}
	return nil
}

// HasUnpublishedWrites includes shared appends.
func (n *File) HasUnpublishedWrites() bool {
	return n.bufferedSince.Load() != 0 || n.appends.IsPending()
}

// GetWorkingRecord returns the record including buffered changes. It requires mutex and a lock, or for the size a page lock.
func (n *File) GetWorkingRecord() *meta.Inode {
	if n.buffer != nil {
		return n.buffer.Record
	} else if size, isHeld := n.lock.GetPageLockSize(); isHeld {
		record := n.inode.GetRecord().Clone()
		record.Size = size
		return record
	}
	return n.inode.GetRecord()
}

// AdmitBufferedWrite requires the inode's mutex and the exclusive lock. It precedes a write that returns before its publication.
func (w *Writer) AdmitBufferedWrite(n *File) error {
	if change := n.completeness.AdmitWrite(n.inode.GetRecord(), w.incarnation.ID); change != nil {
		return w.CommitWriterState(n, change)
	}
	return nil
}
