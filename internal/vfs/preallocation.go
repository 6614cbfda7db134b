package vfs

import (
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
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
	h.hasChangedFile.Store(true)
	admitted := quota.Request{Resource: quota.Blocks}
	changeFile := func() (err error) {
		if options.Releases {
			firstChunk := (offset + meta.ChunkSize - 1) / meta.ChunkSize
			err = s.getBuffer(n).ReleasePreallocation(ctx, meta.BlockRange{Start: firstChunk * meta.BlocksPerChunk, End: end / meta.ChunkSize * meta.BlocksPerChunk})
		} else if length > 0 { // A chunk stores all blocks up to its last written one.
			err = s.preallocate(ctx, n, meta.BlockRange{Start: offset / meta.ChunkSize * meta.BlocksPerChunk, End: meta.CountBlocks(int(end))}, &admitted)
		}
		if err == nil && options.Zeroes {
			err = s.zeroRange(n, offset, min(end, n.record.Load().Size))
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
	var content contentChange
	if options.Zeroes {
		content = contentChange{offset: offset, length: length}
	} else if !options.KeepsSize {
		content.offset = end
	}
	for {
		if err := s.modifyContent(ctx, n, content, changeFile); err == nil {
			n.kernel.size.confirmed.Store(0)
			_, err = s.prepareAttributeReply(n, &attributeReply{kind: allocationReply})
			return err
		} else if !errors.Is(err, errNotAdmitted) {
			return err
		} else if err := s.quotas.AdmitPreallocation(ctx, admitted); err != nil {
			return err
		}
	}
}

// preallocate adds blocks to the preallocation of a file without unpublished writes. If that takes more than admitted,
// it raises that and returns errNotAdmitted. It requires the inode's mutex and the exclusive lock.
func (s *session) preallocate(ctx context.Context, n *inode, blocks meta.BlockRange, admitted *quota.Request) error {
	b := s.getBuffer(n)
	previous := b.Record.Preallocation
	next, err := b.PlanPreallocation(ctx, blocks)
	if err != nil {
		return err
	} else if amount := int64(next.UnwrittenBlocks - previous.UnwrittenBlocks); amount > admitted.Amount {
		admitted.Owner, admitted.Amount = b.Record.GetOwner(), amount
		return errNotAdmitted
	}
	if b.Record.Preallocation = next; !s.quotas.NeedsConfirmation(*admitted) {
		return nil
	} else if err := s.publish(n, keepLock, &kv.Operation{}); err != nil {
		return err
	} else if err := s.quotas.ConfirmPreallocation(s.Lifetime, *admitted); err != nil {
		s.getBuffer(n).Record.Preallocation = previous
		_ = s.publish(n, keepLock, &kv.Operation{}) // A failed fallocate may leave its space reserved.
		return err
	}
	return nil
}
