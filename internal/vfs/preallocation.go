package vfs

import (
	"context"
	"errors"
	"syscall"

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

// Allocate implements fallocate; see meta.Preallocation.
func (h *Handle) Allocate(ctx context.Context, offset, length uint64, options AllocateOptions) error {
	s, err := h.getSession(ctx)
	if err != nil {
		return err
	}
	n, end := h.inode, offset+length
	if end > meta.MaxFileSize {
		return syscall.EFBIG
	}
	h.noteChange()
	admitted := quota.Preallocation{Request: quota.Request{Resource: quota.Blocks}}
	changeFile := func() (err error) {
		if err = s.spillPreallocatedRange(ctx, n); err != nil {
			return err
		} else if options.Releases {
			err = s.punchHole(ctx, n, offset, end, options, &admitted)
		} else if length > 0 {
			err = s.preallocate(ctx, n, offset, end, options, &admitted)
		}
		if err != nil {
			return err
		}
		working := s.getBuffer(n).Record
		if s.markModified(working, options.ClearsPrivileges); !options.KeepsSize {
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
		if err := s.modifyContent(ctx, n, content, changeFile); err == nil {
			return s.kernel.PrepareAllocationReply(&n.kernel)
		} else if !errors.Is(err, errNotAdmitted) {
			return err
		} else if err := s.quotas.AdmitPreallocation(ctx, &admitted); err != nil {
			return err
		}
	}
}

// spillPreallocatedRange makes room for another range in the record. It has the requirements of preallocate.
func (s *session) spillPreallocatedRange(ctx context.Context, n *inode) error {
	if len(n.record.Load().Preallocation.Ranges) < meta.MaxPreallocatedRanges {
		return nil
	}
	record := n.record.Load().Clone()
	var operation kv.Operation
	if err := meta.PlanRangeSpill(ctx, s.Client, &operation, record); err != nil {
		return err
	}
	return s.commitRecord(n, record, &operation)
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
func (s *session) punchHole(ctx context.Context, n *inode, offset, end uint64, options AllocateOptions, admitted *quota.Preallocation) error {
	b := s.getBuffer(n)
	extentBlock, err := s.reader.GetExtentBlock(ctx, &n.contents, end/meta.ExtentBlockSize)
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
	return s.zeroRange(n, offset, min(end, b.Record.Size), options.ClearsPrivileges)
}

// preallocate reserves the bytes from offset to end of a file without unpublished writes. If that takes more than
// admitted, it raises that and returns errNotAdmitted. It requires the inode's mutex and the exclusive lock.
func (s *session) preallocate(ctx context.Context, n *inode, offset, end uint64, options AllocateOptions, admitted *quota.Preallocation) error {
	// A chunk stores all blocks up to its last written one.
	blocks := meta.BlockRange{Start: offset / meta.ChunkSize * meta.BlocksPerChunk, End: meta.CountBlocks(int(end))}
	b := s.getBuffer(n)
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
	if s.quotas.NeedsConfirmation(quota.Request{Amount: admitted.Amount}) {
		if err := s.commitPreallocation(n, next, admitted); err != nil {
			return err
		} else if err := s.quotas.ConfirmPreallocation(s.Lifetime, admitted.Request); err != nil {
			_ = s.publish(n, keepLock, &kv.Operation{}) // This restores previous. A failure leaves the space reserved.
			return err
		}
	}
	if b.Record.Preallocation = next; !options.Zeroes {
		return nil
	}
	zeroed := quota.Request{Owner: admitted.Owner, ReplacedBlocks: int64(zeroedCount)}
	if err := s.zeroRange(n, offset, min(end, b.Record.Size), options.ClearsPrivileges); err != nil || !s.quotas.NeedsConfirmation(zeroed) {
		return err
	} else if err := s.publish(n, keepLock, &kv.Operation{}); err != nil {
		return err
	}
	err = s.quotas.ConfirmPreallocation(s.Lifetime, zeroed)
	if err != nil && s.getBuffer(n).ReleasePreallocation(s.Lifetime, blocks) == nil {
		_ = s.publish(n, keepLock, &kv.Operation{}) // A failure leaves the space reserved.
	}
	return err
}

// commitPreallocation changes the published record, but not the preallocation in the inode's buffer. It returns
// errNotAdmitted if a competing preallocation has committed since the admission.
func (s *session) commitPreallocation(n *inode, preallocation meta.Preallocation, admitted *quota.Preallocation) error {
	record := n.record.Load().Clone()
	record.Preallocation = preallocation
	var operation kv.Operation
	hasConditions := admitted.PlanCommit(&operation)
	err := s.commitRecord(n, record, &operation)
	if err == nil {
		n.buffer.Record.Revision = record.Revision
	} else if hasConditions && errors.Is(err, kv.ErrConflict) {
		return errNotAdmitted
	}
	return err
}
