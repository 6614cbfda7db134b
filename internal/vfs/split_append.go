package vfs

import (
	"context"
	"math"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// pieceTimeout is how long a release waits for the next piece of an append, and
	// splitAppendTimeout for all of them. The latter is below the deadline for a recall.
	pieceTimeout       = 5 * time.Second
	splitAppendTimeout = 20 * time.Second
	piecePoll          = time.Millisecond
	// optionalPieceTimeout replaces pieceTimeout if the call may have ended.
	optionalPieceTimeout = 500 * time.Millisecond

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
	callID uint64
	// nextOffset is the kernel's offset of the next piece, and size is the file's size before it.
	nextOffset, size uint64
	remainingBytes   uint64
	expiresAt        time.Duration
	// mayBeComplete means that the next piece can be a new call, so it must not fail.
	mayBeComplete bool
}

// getSplitAppend returns the append that a write continues, or nil.
func (n *inode) getSplitAppend(offset uint64, call AppendCall) *splitAppend {
	if previous := n.open.splitAppend.Load(); previous != nil && previous.callID == call.ID && previous.nextOffset == offset {
		return previous
	}
	return nil
}

// isAwaitingPiece reports whether the exclusive lock must be kept for the rest of an append.
func (s *session) isAwaitingPiece(n *inode) bool {
	pending := n.open.splitAppend.Load()
	return pending != nil && s.Now() < pending.expiresAt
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
		err = s.lockExclusive(ctx, n, false)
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
	} else if previous != nil && previous.size != size && !previous.mayBeComplete {
		return syscall.EINTR
	}
	timeout := pieceTimeout
	if remainingBytes == UnboundedLength {
		timeout = optionalPieceTimeout
	} else if previous != nil {
		remainingBytes = min(remainingBytes, previous.remainingBytes)
	}
	options.Acknowledge = nil // The next piece looks for this one before it takes the mutex.
	if err = s.bufferWrite(ctx, n, size, data, options); err == nil && remainingBytes > length {
		n.open.splitAppend.Store(&splitAppend{
			callID: options.Call.ID, nextOffset: offset + length, size: size + length,
			remainingBytes: remainingBytes - length, expiresAt: s.Now() + timeout, mayBeComplete: remainingBytes == UnboundedLength,
		})
	}
	return err
}

// lockInodeForRelease is lockInodeWithoutPages at an instant between two append calls.
func (s *session) lockInodeForRelease(n *inode) error {
	for deadline := s.Now() + splitAppendTimeout; ; {
		if err := s.lockInodeWithoutPages(n); err != nil || !s.isAwaitingPiece(n) || s.Now() >= deadline {
			return err
		}
		n.mutex.Unlock()
		if err := wait.Sleep(s.Lifetime, piecePoll); err != nil {
			return err
		}
	}
}
