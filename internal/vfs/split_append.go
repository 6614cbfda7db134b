package vfs

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// splitAppendTimeout is how long a release waits for the end of a call. It is below the deadline for a recall, and
	// outlasts a page fault of the caller that waits for the fence of a dead node.
	splitAppendTimeout = 20 * time.Second
	// fillStallTimeout is how long a page fill waits for its lock before overwrites stop keeping theirs.
	fillStallTimeout = 250 * time.Millisecond
	// pieceDelay is how long a release waits for a call before it also probes the kernel's lock.
	pieceDelay = 50 * time.Millisecond
	// reservationProbeDelay is how long an append keeps its reservation without a piece before the node probes the kernel's lock.
	reservationProbeDelay = 250 * time.Millisecond
)

var errCutAppend = errors.New("another node has changed the file during a stalled append")

// AppendCall describes the system call that a write belongs to, which may arrive in several pieces.
type AppendCall struct {
	// ID is equal for all pieces.
	ID uint64
	// Length is the sum of all pieces.
	Length uint64
	// IsSystemCall means that the write ends with its thread's return from the kernel. Only the first piece needs it.
	IsSystemCall bool
}

// splitAppend is a write of which some pieces are still to come. It is immutable.
//
// The kernel sends the pieces in order, and no other write to the file between them. The node keeps
// the exclusive lock meanwhile, but for a limited time, because a page of the buffer can be evicted again, and its
// fault may be waiting for the node that waits for the lock.
// A piece that would then follow another node's data fails, which makes the call a short write.
type splitAppend struct {
	handle *Handle
	callID uint64
	// nextOffset is the kernel's offset of the next piece, and size is the file's size before it.
	nextOffset, size uint64
	remainingBytes   uint64
	releaseCount     uint64
	// modifyTimeAtRelease is 0 unless the lock was released before the next piece.
	modifyTimeAtRelease int64
	isAppend            bool
	isSynchronous       bool
	// reservation has the blocks for the remaining bytes of an append, and is otherwise nil. It is released
	// at the end of the call; see watchReservation.
	reservation *alloc.Reservation
	// isProbed is shared by all pieces of a call with a reservation.
	isProbed *atomic.Bool
	// sizeWait is shared by all pieces of a synchronous call, and is otherwise nil.
	sizeWait *pieceWait
}

// releaseReservation accepts a nil receiver.
func (a *splitAppend) releaseReservation() {
	if a != nil && a.reservation != nil {
		a.reservation.Release()
	}
}

// watchReservation releases the reservation of pending if its call ends without a request, as after a fatal signal.
// A probe of the kernel's lock returns only after the call, so each call gets at most one. splitAppendTimeout covers a probe that cannot reach the file.
func (s *session) watchReservation(n *inode, pending *splitAppend) {
	time.AfterFunc(splitAppendTimeout, pending.releaseReservation)
	time.AfterFunc(reservationProbeDelay, func() {
		if current := n.open.splitAppend.Load(); current == nil || current.reservation != pending.reservation {
			pending.releaseReservation() // After an early reply, the call can end before its blocks are in the reservation.
		} else if s.Lifetime.Err() == nil && !pending.isProbed.Swap(true) {
			ctx, cancel := context.WithTimeout(s.Lifetime, splitAppendTimeout)
			defer cancel()
			s.fs.config.Kernel.ProbeInodeLock(ctx, pending.handle.options.PID, n.GetNumber())
		}
	})
}

// endSplitWrite forgets pending, if that is still the inode's incomplete write.
func (n *inode) endSplitWrite(pending *splitAppend) {
	if n.open.splitAppend.CompareAndSwap(pending, nil) {
		pending.releaseReservation()
	}
}

// continueOrEndAppend returns the append that a write continues, or nil. Any other write proves that the append has ended.
func (n *inode) continueOrEndAppend(offset uint64, options *WriteOptions) *splitAppend {
	if options.Call == (AppendCall{}) {
		return nil
	}
	previous := n.open.splitAppend.Load()
	if previous == nil || (previous.callID == options.Call.ID && previous.nextOffset == offset) {
		return previous
	}
	n.endSplitWrite(previous)
	n.open.splitAppend.Store(nil) // A concurrent update may have replaced previous with a copy.
	return nil
}

// FindSplitWrite must precede any inspection of a writer's memory, whose mmap lock can be held by a thread that waits for another node.
// If the write at offset is a later piece of a call, it returns the options of that call, with the remaining bytes
// as Call.Length. If the write cannot continue the last call, the node stops keeping the lock for it. readCallID returns AppendCall.ID.
func (h *Handle) FindSplitWrite(offset uint64, readCallID func() uint64) (_ WriteOptions, isFound bool) {
	pending := h.inode.open.splitAppend.Load()
	if pending == nil {
		return WriteOptions{}, false
	} else if pending.nextOffset != offset || pending.callID != readCallID() {
		h.inode.endSplitWrite(pending)
		return WriteOptions{}, false
	}
	call := AppendCall{ID: pending.callID, Length: pending.remainingBytes}
	return WriteOptions{IsAppend: pending.isAppend, IsSynchronous: pending.isSynchronous, Call: call}, true
}

// EndSplitWrite follows a write at offset that has failed, and so has ended its call.
func (h *Handle) EndSplitWrite(offset uint64) {
	if pending := h.inode.open.splitAppend.Load(); pending != nil && pending.nextOffset == offset {
		h.inode.endSplitWrite(pending)
	}
}

// continuesAdmittedAppend reports whether a write belongs to an append whose first piece was admitted with the whole length.
// No limit may refuse it, because that would cut the append.
func (n *inode) continuesAdmittedAppend(offset uint64, call AppendCall) bool {
	pending := n.open.splitAppend.Load()
	return pending != nil && pending.isAppend && pending.callID == call.ID && pending.nextOffset == offset
}

func (h *Handle) endOwnAppend() {
	if pending := h.inode.open.splitAppend.Load(); pending != nil && pending.handle == h {
		h.inode.endSplitWrite(pending)
	}
}

// isPieceDue reports whether a write is incomplete.
func (n *inode) isPieceDue() bool { return n.open.splitAppend.Load() != nil }

// isAwaitingPiece reports whether the exclusive lock must be kept for the rest of a write.
func (n *inode) isAwaitingPiece() bool {
	pending := n.open.splitAppend.Load()
	return pending != nil && pending.releaseCount == n.lock.CountReleases()
}

// appendPiece writes data under the exclusive lock. previous is nil for the first piece of a call.
func (s *session) appendPiece(ctx context.Context, h *Handle, previous *splitAppend, offset uint64, data []byte, options WriteOptions) error {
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
		err = s.kernel.LockForChange(ctx, &n.kernel, false, kernelcopy.DescribeWrite(offset, data, options.IsAppend))
	}
	if previous != nil {
		options.callReservation.Merge(previous.reservation)
	}
	if err != nil {
		n.open.splitAppend.Store(nil)
		return err
	}
	defer n.Mutex.Unlock()
	n.open.splitAppend.Store(nil)
	size, remainingBytes, length := n.data.GetWorkingRecord().Size, options.Call.Length, uint64(len(data))
	if err := h.getFailure(); err != nil {
		return err
	} else if previous != nil && previous.isInterrupted(n, options.IsAppend) {
		if !options.IsAppend {
			return syscall.EINTR
		}
		h.fail(errCutAppend) // After the short count, the program would append the rest of its record behind the other node's data.
		return errCutAppend
	} else if options.MayBeAppend && n.isOffsetAmbiguous(offset) {
		return ErrAmbiguousOffset
	}
	if previous != nil {
		remainingBytes = min(remainingBytes, previous.remainingBytes)
	}
	var next *splitAppend
	if remainingBytes > length {
		next = &splitAppend{
			handle: h, callID: options.Call.ID, nextOffset: offset + length, size: size + length,
			remainingBytes: remainingBytes - length, releaseCount: n.lock.CountReleases(), isAppend: options.IsAppend,
			isSynchronous: options.IsSynchronous,
		}
		if previous != nil {
			next.sizeWait = previous.sizeWait
		} else if options.IsSynchronous {
			next.sizeWait = &pieceWait{isSystemCall: options.Call.IsSystemCall}
		}
		if options.IsAppend {
			if next.reservation, next.isProbed = new(s.allocator.NewReservation()), new(atomic.Bool); previous == nil {
				options.laterBlockCount = filedata.CountLaterBlocks(next.remainingBytes) // The refusal of a later piece would cut the append.
			} else if previous.isProbed != nil {
				next.isProbed = previous.isProbed
			}
		}
	}
	n.open.splitAppend.Store(next) // After an early reply, the next piece looks for this before it takes the mutex.
	if err = s.bufferRequest(ctx, h, offset, data, options); err != nil {
		n.open.splitAppend.CompareAndSwap(next, nil)
	} else if next != nil && next.reservation != nil {
		next.reservation.Merge(options.callReservation)
		s.watchReservation(n, next)
	}
	return err
}

// isInterrupted reports whether another node may have written since the last piece. It requires the inode's mutex and the exclusive lock.
func (a *splitAppend) isInterrupted(n *inode, isAppend bool) bool {
	if isAppend {
		return a.size != n.data.GetWorkingRecord().Size
	}
	return a.releaseCount != n.lock.CountReleases() && a.modifyTimeAtRelease != n.data.GetWorkingRecord().ModifyTime
}

// syncWrite makes a synchronous write durable, and gives all kernels its size.
// A later piece does not report the loss of another writer, because the kernel would replace that error with a short count.
func (s *session) syncWrite(h *Handle, options WriteOptions) error {
	n := h.inode
	if pending := n.open.splitAppend.Load(); pending != nil && n.isAwaitingPiece() {
		if err := cmp.Or(n.data.WaitForPublication(s.Lifetime, func() error { return s.data.Sync(s.Lifetime, &n.data, filedata.KeepLock) }), h.getFailure()); err != nil {
			return err
		}
		return pending.waitForKernels(s, options.TryDelayReturn)
	}
	if options.isLaterPiece {
		return h.syncOwnChanges(s.Lifetime)
	}
	h.inode.completeness.NoteSync(&h.writer)
	return h.syncChanges(s.Lifetime, false)
}

// startFillWait counts a page fill as stalled from fillStallTimeout after the call until finish.
func (fs *FileSystem) startFillWait() (finish func()) {
	timer := time.AfterFunc(fillStallTimeout, func() { fs.stalledFillCount.Add(1) })
	return func() {
		if !timer.Stop() {
			fs.stalledFillCount.Add(-1)
		}
	}
}

// lockInodeForRelease is LockInodeWithoutAnyPages at an instant between two write calls. It does not wait for an overwrite that
// makes no progress beside a stalled fill, which can be that of its buffer and wait for the recalling node's own split write, or
// during a wait for subscribers.
func (s *session) lockInodeForRelease(n *inode) error {
	var previous *splitAppend
	var progressTime time.Duration
	for start, isProbing := s.Now(), false; ; {
		if err := s.kernel.LockInodeWithoutAnyPages(&n.kernel); err != nil || !n.isAwaitingPiece() {
			return err
		}
		pending := n.open.splitAppend.Load()
		if pending == nil {
			return nil
		} else if pending != previous {
			previous, progressTime = pending, s.Now()
		}
		mayBeDeadlocked := !pending.isAppend && (s.fs.stalledFillCount.Load() > 0 || pending.sizeWait.isBlockingRelease()) && s.Now() >= progressTime+fillStallTimeout
		if mayBeDeadlocked || s.Now() >= start+splitAppendTimeout {
			released := *pending
			released.modifyTimeAtRelease = n.data.GetWorkingRecord().ModifyTime
			n.open.splitAppend.CompareAndSwap(pending, &released)
			return nil
		}
		if n.Mutex.Unlock(); !isProbing && s.Now() >= start+pieceDelay {
			isProbing = true
			s.kernel.StartInodeLockProbe(s.Lifetime, &n.kernel, pending.handle.options.PID)
		}
		if err := wait.Sleep(s.Lifetime, kernelcopy.InodeLockPollInterval); err != nil {
			return err
		}
	}
}
