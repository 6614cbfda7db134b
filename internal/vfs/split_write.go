package vfs

import (
	"cmp"
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/splitwrite"
)

// AppendCall is splitwrite.Call.
type AppendCall = splitwrite.Call

// FindSplitWrite must precede any inspection of a writer's memory, whose mmap lock can be held by a thread that waits for another node.
// If the write at offset is a later piece of a call, it returns the options of that call, with the remaining bytes
// as Call.Length. If the write cannot continue the last call, the node stops keeping the lock for it. readCallID returns AppendCall.ID.
func (h *Handle) FindSplitWrite(offset uint64, readCallID func() uint64) (_ WriteOptions, isFound bool) {
	piece, isFound := h.inode.split.FindNextPiece(offset, readCallID)
	return WriteOptions{IsAppend: piece.IsAppend, IsSynchronous: piece.IsSynchronous, Call: piece.Call}, isFound
}

// EndSplitWrite follows a write at offset that has failed, and so has ended its call.
func (h *Handle) EndSplitWrite(offset uint64) { h.inode.split.EndAt(offset) }

// writePiece writes data under the exclusive lock. previous is nil for the first piece of a call.
func (s *session) writePiece(ctx context.Context, h *Handle, previous *splitwrite.Write, offset uint64, data []byte, options WriteOptions) error {
	n := h.inode
	options.callReservation = new(s.allocator.NewReservation())
	defer options.callReservation.Release()
	if released := n.FindRunningRelease(); released != nil && previous == nil {
		// Otherwise one call after another could keep the lock from a node that waits for it.
		select {
		case <-*released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := s.appender.WaitForPublication(ctx, &n.appends)
	if err == nil {
		err = s.kernel.LockForChange(ctx, &n.kernel, false, kernelcopy.DescribeWrite(offset, data, options.IsAppend).AsPiece(previous != nil, options.Call.Length))
	}
	if previous != nil {
		options.callReservation.Merge(previous.GetReservation())
	}
	if n.split.Forget(); err != nil {
		return err
	}
	defer n.Mutex.Unlock()
	if err := h.getFailure(); err != nil {
		return err
	} else if err := n.split.CheckContinuation(previous, options.IsAppend); err != nil {
		if errors.Is(err, splitwrite.ErrCutAppend) {
			h.fail(err)
		}
		return err
	} else if options.MayBeAppend && n.isOffsetAmbiguous(offset) {
		return ErrAmbiguousOffset
	}
	piece := splitwrite.Piece{Writer: h, Call: options.Call, Offset: offset, Length: uint64(len(data)), IsAppend: options.IsAppend, IsSynchronous: options.IsSynchronous}
	return s.splitWrites.BufferPiece(&n.split, previous, piece, options.callReservation, func(laterBlockCount uint64) error {
		options.laterBlockCount = laterBlockCount
		return s.bufferRequest(ctx, h, offset, data, options)
	})
}

// syncWrite makes a synchronous write durable, and gives all kernels its size.
// A later piece does not report the loss of another writer, because the kernel would replace that error with a short count.
func (s *session) syncWrite(h *Handle, options WriteOptions) error {
	n := h.inode
	if pending := n.split.FindAwaited(); pending != nil {
		if err := cmp.Or(n.data.WaitForPublication(s.Lifetime, func() error { return s.data.Sync(s.Lifetime, &n.data, filedata.KeepLock) }), h.getFailure()); err != nil {
			return err
		}
		return s.splitWrites.WaitForKernels(&n.split, pending, options.TryDelayReturn)
	}
	ctx := WithNotificationWaiter(s.Lifetime, delayStalledReturn(options.TryDelayReturn))
	if options.isLaterPiece {
		return h.syncOwnChanges(ctx)
	}
	h.inode.completeness.NoteSync(&h.writer)
	return h.syncChanges(ctx, false)
}
