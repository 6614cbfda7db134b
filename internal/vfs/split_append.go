package vfs

import (
	"context"
	"math"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// pieceTimeout is how long a release waits for the next piece of an append, and
	// splitAppendTimeout for all of them. The latter is below the deadline for a recall.
	pieceTimeout       = 5 * time.Second
	splitAppendTimeout = 20 * time.Second

	// UnboundedLength is the length of an AppendCall of which more pieces may follow.
	UnboundedLength = math.MaxUint64
)

// AppendCall describes the system call that an append belongs to, which may arrive in several pieces.
type AppendCall struct {
	// ID is equal for all pieces.
	ID uint64
	// Length is the sum of all pieces. If that is unknown, it is UnboundedLength, or 0 for the last piece.
	Length uint64
}

// splitAppend is an append of which some pieces are still to come. It is immutable.
//
// The kernel sends the pieces in order, and no other write to the file between them. The node keeps
// the exclusive lock meanwhile, but for a limited time, because the caller may have stopped or
// failed. A piece that would then follow another node's data fails, which makes the call a short write.
type splitAppend struct {
	handle *Handle
	callID uint64
	// nextOffset is the kernel's offset of the next piece, and size is the file's size before it.
	nextOffset, size uint64
	remainingBytes   uint64
	expiresAt        time.Duration
	// mayBeComplete means that the length is unknown, so that only the kernel's lock of the file shows the end.
	mayBeComplete bool
}

// continueOrEndAppend returns the append that a write continues, or nil. Any other write proves that the append has ended.
func (n *inode) continueOrEndAppend(offset uint64, options *WriteOptions) *splitAppend {
	if options.MayBeAppend {
		return nil
	} else if previous := n.open.splitAppend.Load(); previous == nil || (previous.callID == options.Call.ID && previous.nextOffset == offset) {
		return previous
	}
	n.open.splitAppend.Store(nil)
	return nil
}

func (h *Handle) endOwnAppend() {
	if pending := h.inode.open.splitAppend.Load(); pending != nil && pending.handle == h {
		h.inode.open.splitAppend.CompareAndSwap(pending, nil)
	}
}

// isPieceDue reports whether an append of known length is incomplete, and has not timed out.
func (s *session) isPieceDue(n *inode) bool {
	pending := n.open.splitAppend.Load()
	return pending != nil && !pending.mayBeComplete && s.Now() < pending.expiresAt
}

// isAwaitingPiece reports whether the exclusive lock must be kept for the rest of an append.
func (s *session) isAwaitingPiece(n *inode) bool {
	pending := n.open.splitAppend.Load()
	return pending != nil && (pending.mayBeComplete || s.Now() < pending.expiresAt)
}

// appendPiece appends data under the exclusive lock. previous is nil for the first piece of a call.
func (s *session) appendPiece(ctx context.Context, h *Handle, previous *splitAppend, offset uint64, data []byte, options WriteOptions) error {
	n := h.inode
	if released := n.released.Load(); released != nil && previous == nil {
		// Otherwise one call after another could keep the lock from a node that waits for it.
		select {
		case <-*released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := s.waitForAppends(ctx, n)
	if err == nil {
		err = s.lockForChange(ctx, n, false, describeWrite(offset, data, true))
	}
	if err != nil {
		n.open.splitAppend.Store(nil)
		return err
	}
	defer n.mutex.Unlock()
	n.open.splitAppend.Store(nil)
	size, remainingBytes, length := n.getWorkingRecord().Size, options.Call.Length, uint64(len(data))
	if err := h.getFailure(); err != nil {
		return err
	} else if previous != nil && previous.size != size {
		return syscall.EINTR
	}
	if previous != nil && remainingBytes != UnboundedLength {
		remainingBytes = min(remainingBytes, previous.remainingBytes)
	}
	options.Acknowledge = nil // The next piece looks for this one before it takes the mutex.
	if err = s.bufferWrite(ctx, n, size, data, options); err == nil && remainingBytes > length {
		n.open.splitAppend.Store(&splitAppend{
			handle: h, callID: options.Call.ID, nextOffset: offset + length, size: size + length,
			remainingBytes: remainingBytes - length, expiresAt: s.Now() + pieceTimeout, mayBeComplete: remainingBytes == UnboundedLength,
		})
	}
	return err
}

// lockInodeForRelease is lockInodeWithoutPages at an instant between two append calls.
func (s *session) lockInodeForRelease(n *inode) error {
	for start, isProbing := s.Now(), false; ; {
		if err := s.lockInodeWithoutPages(s.Lifetime, n, pageset.RangeFrom(0)); err != nil || !s.isAwaitingPiece(n) {
			return err
		}
		pending := n.open.splitAppend.Load()
		if pending == nil || s.Now() >= min(max(pending.expiresAt, start+pieceTimeout), start+splitAppendTimeout) {
			return nil
		}
		if n.mutex.Unlock(); pending.mayBeComplete && !isProbing {
			isProbing = true
			s.startInodeLockProbe(s.Lifetime, n, pending.handle.options.PID)
		}
		if err := wait.Sleep(s.Lifetime, inodeLockPollInterval); err != nil {
			return err
		}
	}
}
