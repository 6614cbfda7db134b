package filedata

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
)

// AllocateOptions modify Allocate.
type AllocateOptions struct {
	KeepsSize bool
	// Zeroes makes the range read as zeros, and frees the chunks that it covers.
	Zeroes bool
	// Releases ends the reservation of the chunks in the range, instead of reserving it.
	Releases         bool
	ClearsPrivileges bool
}

// errNotAdmitted ends an attempt of Allocate, because the admission must not hold the inode's mutex.
var errNotAdmitted = errors.New("the preallocation exceeds the admitted blocks")

// Allocate implements fallocate for a range that ends within meta.MaxFileSize; see meta.Preallocation.
func (w *Writer) Allocate(ctx context.Context, n *File, offset, length uint64, options AllocateOptions) error {
	end := offset + length
	admitted := quota.Preallocation{Request: quota.Request{Resource: quota.Blocks}}
	changeFile := func() (err error) {
		if err = w.spillPreallocatedRange(ctx, n); err != nil {
			return err
		} else if options.Releases {
			err = w.punchHole(ctx, n, offset, end, options, &admitted)
		} else if length > 0 {
			err = w.preallocate(ctx, n, offset, end, options, &admitted)
		}
		if err != nil {
			return err
		}
		working := w.OpenBuffer(n).Record
		if w.MarkModified(working, options.ClearsPrivileges); !options.KeepsSize {
			working.Size = max(working.Size, end)
		}
		return nil
	}
	var content kernelcopy.ContentChange
	if options.Zeroes {
		content = kernelcopy.ContentChange{Offset: offset, Length: length}
	} else if !options.KeepsSize {
		content.Offset = end
	}
	for {
		if err := w.modifyContent(ctx, n, content, changeFile); err == nil {
			if !options.KeepsSize {
				n.kernel.NoteRaisingReply(end)
			}
			return w.config.Kernel.PrepareAllocationReply(n.kernel)
		} else if !errors.Is(err, errNotAdmitted) {
			return err
		} else if err := w.config.Quotas.AdmitPreallocation(ctx, &admitted); err != nil {
			return err
		}
	}
}

// spillPreallocatedRange makes room for another range in the record. It has the requirements of preallocate.
func (w *Writer) spillPreallocatedRange(ctx context.Context, n *File) error {
	if len(n.inode.GetRecord().Preallocation.Ranges) < meta.MaxPreallocatedRanges {
		return nil
	}
	record := n.inode.GetRecord().Clone()
	var operation kv.Operation
	if err := meta.PlanRangeSpill(ctx, w.incarnation.Client, &operation, record); err != nil {
		return err
	}
	return w.config.Transactions.CommitRecord(n.inode, record, &operation)
}

// requireAdmitted raises admitted and returns errNotAdmitted if the other counts exceed it.
func requireAdmitted(admitted *quota.Preallocation, owner meta.Owner, addedCount, replacedCount uint64) error {
	if int64(addedCount) <= admitted.Amount && int64(replacedCount) <= admitted.ReplacedBlocks {
		return nil
	}
	admitted.Owner, admitted.Amount, admitted.ReplacedBlocks = owner, int64(addedCount), int64(replacedCount)
	return errNotAdmitted
}

// punchHole has the requirements of preallocate.
func (w *Writer) punchHole(ctx context.Context, n *File, offset, end uint64, options AllocateOptions, admitted *quota.Preallocation) error {
	b := w.OpenBuffer(n)
	extentBlock, err := w.config.Reader.GetExtentBlock(ctx, n.contents, end/meta.ExtentBlockSize)
	if last := extentBlock.GetChunk(end / meta.ChunkSize); end%meta.ChunkSize > 0 && end%meta.ChunkSize < uint64(last.ValidLength) {
		admitted.ReservesNothing = true
		err = requireAdmitted(admitted, b.Record.GetOwner(), 0, last.CountBlocks()) // zeroRange rewrites it.
	}
	if err != nil {
		return err
	}
	firstChunk := (offset + meta.ChunkSize - 1) / meta.ChunkSize
	if err := b.ReleasePreallocation(ctx, meta.BlockRange{Start: firstChunk * meta.BlocksPerChunk, End: end / meta.ChunkSize * meta.BlocksPerChunk}); err != nil {
		return err
	}
	return w.zeroRange(n, offset, min(end, b.Record.Size), options.ClearsPrivileges)
}

// preallocate reserves the bytes from offset to end of a file without unpublished writes. If that takes more than
// admitted, it raises that and returns errNotAdmitted. It requires the inode's mutex and the exclusive lock.
func (w *Writer) preallocate(ctx context.Context, n *File, offset, end uint64, options AllocateOptions, admitted *quota.Preallocation) error {
	// A chunk stores all blocks up to its last written one.
	blocks := meta.BlockRange{Start: offset / meta.ChunkSize * meta.BlocksPerChunk, End: meta.CountBlocks(int(end))}
	b := w.OpenBuffer(n)
	previous := b.Record.Preallocation
	next, err := b.PlanPreallocation(ctx, blocks)
	var zeroedCount uint64
	if err == nil && options.Zeroes { // These blocks become reserved, although a snapshot may keep them.
		zeroedCount, err = b.CountStored(ctx, meta.BlockRanges{blocks})
	}
	if err == nil {
		err = requireAdmitted(admitted, b.Record.GetOwner(), next.UnwrittenBlocks-previous.UnwrittenBlocks, zeroedCount)
	}
	if err != nil {
		return err
	}
	if w.config.Quotas.NeedsConfirmation(quota.Request{Amount: admitted.Amount}) {
		if err := w.commitPreallocation(n, next, admitted); err != nil {
			return err
		} else if err := w.config.Quotas.ConfirmPreallocation(w.incarnation.Lifetime, admitted.Request); err != nil {
			_ = w.Publish(n, KeepLock, &kv.Operation{}) // This restores previous. A failure leaves the space reserved.
			return err
		}
	}
	if b.Record.Preallocation = next; !options.Zeroes {
		return nil
	}
	zeroed := quota.Request{Owner: admitted.Owner, ReplacedBlocks: int64(zeroedCount)}
	if err := w.zeroRange(n, offset, min(end, b.Record.Size), options.ClearsPrivileges); err != nil || !w.config.Quotas.NeedsConfirmation(zeroed) {
		return err
	} else if err := w.Publish(n, KeepLock, &kv.Operation{}); err != nil {
		return err
	}
	err = w.config.Quotas.ConfirmPreallocation(w.incarnation.Lifetime, zeroed)
	if err != nil && w.OpenBuffer(n).ReleasePreallocation(w.incarnation.Lifetime, blocks) == nil {
		_ = w.Publish(n, KeepLock, &kv.Operation{}) // A failure leaves the space reserved.
	}
	return err
}

// commitPreallocation changes the published record, but not the preallocation in the inode's buffer. It returns
// errNotAdmitted if a competing preallocation has committed since the admission.
func (w *Writer) commitPreallocation(n *File, preallocation meta.Preallocation, admitted *quota.Preallocation) error {
	record := n.inode.GetRecord().Clone()
	record.Preallocation = preallocation
	var operation kv.Operation
	hasConditions := admitted.PlanCommit(&operation)
	err := w.config.Transactions.CommitRecord(n.inode, record, &operation)
	if err == nil {
		n.buffer.Record.Revision = record.Revision
	} else if hasConditions && errors.Is(err, kv.ErrConflict) {
		return errNotAdmitted
	}
	return err
}
