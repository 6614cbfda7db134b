// Package splitwrite keeps a write call atomic that arrives in several pieces.
//
// The kernel sends the pieces in order, and no other write to the file between them. The node keeps
// the exclusive lock meanwhile, but for a limited time, because a page of the buffer can be evicted again, and its
// fault may be waiting for the node that waits for the lock.
// A piece that would then follow another node's data fails, which makes the call a short write.
//
// The package has no mutex. A File's pending Write is set under the inode's mutex, and any goroutine may end it.
package splitwrite

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/inodelock"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
)

// reservationProbeDelay is how long an append keeps its reservation without a piece before the node probes the kernel's lock.
const reservationProbeDelay = 250 * time.Millisecond

// ErrCutAppend must fail the writer. After the short count, its program would append the rest of its record behind the other node's data.
var ErrCutAppend = errors.New("another node has changed the file during a stalled append")

// Call describes the system call that a write belongs to.
type Call struct {
	// ID is equal for all pieces.
	ID uint64
	// Length is the sum of all pieces.
	Length uint64
	// IsSystemCall means that the write ends with its thread's return from the kernel. Only the first piece needs it.
	IsSystemCall bool
}

// Writer is an open file.
type Writer interface {
	Identify() (inode uint64, opener uint32)
}

// Piece is one request of a call.
type Piece struct {
	Writer                  Writer
	Call                    Call
	Offset, Length          uint64
	IsAppend, IsSynchronous bool
}

// Write is a call of which some pieces are still to come. It is immutable.
type Write struct {
	writer Writer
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

// GetReservation returns the blocks for the remaining bytes of an append, or nil.
func (w *Write) GetReservation() *alloc.Reservation { return w.reservation }

// releaseReservation accepts a nil receiver.
func (w *Write) releaseReservation() {
	if w != nil && w.reservation != nil {
		w.reservation.Release()
	}
}

func (w *Write) getOpener() uint32 {
	_, opener := w.writer.Identify()
	return opener
}

// Parts is the state that other packages keep for an inode.
type Parts struct {
	Inode        *metacache.Inode
	Lock         *inodelock.File
	Kernel       *kernelcopy.File
	Data         *filedata.File
	Subscription *subscription.File
}

// File has the incomplete write to one inode.
type File struct {
	parts   Parts
	pending atomic.Pointer[Write]
}

// Initialize precedes any other call.
func (n *File) Initialize(parts Parts) { n.parts = parts }

// Config is the dependencies of a Manager.
type Config struct {
	Table         *metacache.Table
	Cache         *metacache.Cache
	Allocator     *alloc.Allocator
	Kernel        *kernelcopy.Manager
	Subscriptions *subscription.Manager
	Data          *filedata.Writer
	Fills         *Fills
	GetFile       func(*metacache.Inode) *File
	// ProbeInodeLock returns once no call holds the kernel's lock of an inode that the thread opener has opened.
	ProbeInodeLock func(ctx context.Context, opener uint32, inode uint64)
}

// Manager follows the split writes of one incarnation.
type Manager struct {
	incarnation *membership.Incarnation
	config      Config
}

// NewManager starts no goroutine.
func NewManager(incarnation *membership.Incarnation, config Config) *Manager {
	return &Manager{incarnation, config}
}

// watchReservation releases the reservation of pending if its call ends without a request, as after a fatal signal.
// A probe of the kernel's lock returns only after the call, so each call gets at most one. releaseTimeout covers a probe that cannot reach the file.
func (m *Manager) watchReservation(n *File, pending *Write) {
	time.AfterFunc(releaseTimeout, pending.releaseReservation)
	time.AfterFunc(reservationProbeDelay, func() {
		if current := n.pending.Load(); current == nil || current.reservation != pending.reservation {
			pending.releaseReservation() // After an early reply, the call can end before its blocks are in the reservation.
		} else if m.incarnation.Lifetime.Err() == nil && !pending.isProbed.Swap(true) {
			ctx, cancel := context.WithTimeout(m.incarnation.Lifetime, releaseTimeout)
			defer cancel()
			m.config.ProbeInodeLock(ctx, pending.getOpener(), n.parts.Inode.GetNumber())
		}
	})
}

// endIfPending forgets w, if that is still the inode's incomplete write.
func (n *File) endIfPending(w *Write) {
	if n.pending.CompareAndSwap(w, nil) {
		w.releaseReservation()
	}
}

// End follows the proof that no call is running.
func (n *File) End() { n.pending.Swap(nil).releaseReservation() }

// Forget is End without the release of the reservation, which the next piece has taken over or the close of the writer has released.
func (n *File) Forget() { n.pending.Store(nil) }

// EndAt follows a piece at offset that has failed, and so has ended its call.
func (n *File) EndAt(offset uint64) {
	if pending := n.pending.Load(); pending != nil && pending.nextOffset == offset {
		n.endIfPending(pending)
	}
}

// EndForWriter precedes the close of writer.
func (n *File) EndForWriter(writer Writer) {
	if pending := n.pending.Load(); pending != nil && pending.writer == writer {
		n.endIfPending(pending)
	}
}

// ContinueOrEnd returns the Write that a piece at offset continues, or nil. Any other piece proves that it has ended.
func (n *File) ContinueOrEnd(offset uint64, call Call) *Write {
	if call == (Call{}) {
		return nil
	}
	previous := n.pending.Load()
	if previous == nil || (previous.callID == call.ID && previous.nextOffset == offset) {
		return previous
	}
	n.endIfPending(previous)
	n.pending.Store(nil) // A concurrent update may have replaced previous with a copy.
	return nil
}

// FindNextPiece describes the request at offset if that continues the pending call, with the remaining bytes as Call.Length and without
// a Length. Any other request ends that call. readCallID returns Call.ID.
func (n *File) FindNextPiece(offset uint64, readCallID func() uint64) (_ Piece, isFound bool) {
	pending := n.pending.Load()
	if pending == nil {
		return Piece{}, false
	} else if pending.nextOffset != offset || pending.callID != readCallID() {
		n.endIfPending(pending)
		return Piece{}, false
	}
	call := Call{ID: pending.callID, Length: pending.remainingBytes}
	return Piece{Writer: pending.writer, Call: call, Offset: offset, IsAppend: pending.isAppend, IsSynchronous: pending.isSynchronous}, true
}

// IsPending reports whether an earlier piece of call has been buffered.
func (n *File) IsPending(call Call) bool {
	pending := n.pending.Load()
	return pending != nil && pending.callID == call.ID
}

// ContinuesAppend reports whether a write belongs to an append whose first piece was admitted with the whole length.
// No limit may refuse it, because that would cut the append.
func (n *File) ContinuesAppend(offset uint64, call Call) bool {
	pending := n.pending.Load()
	return pending != nil && pending.isAppend && pending.callID == call.ID && pending.nextOffset == offset
}

// IsPieceDue reports whether a write is incomplete.
func (n *File) IsPieceDue() bool { return n.pending.Load() != nil }

// IsAwaitingPiece reports whether the exclusive lock must be kept for the rest of a write.
func (n *File) IsAwaitingPiece() bool { return n.FindAwaited() != nil }

// FindAwaited returns the write for which IsAwaitingPiece is true, or nil.
func (n *File) FindAwaited() *Write {
	if pending := n.pending.Load(); pending != nil && pending.releaseCount == n.parts.Lock.CountReleases() {
		return pending
	}
	return nil
}

// CheckContinuation returns ErrCutAppend or EINTR if another node may have written since previous, which may be nil. It requires the
// inode's mutex and the exclusive lock.
func (n *File) CheckContinuation(previous *Write, isAppend bool) error {
	switch record := n.parts.Data.GetWorkingRecord(); {
	case previous == nil:
	case isAppend && previous.size != record.Size:
		return ErrCutAppend
	case !isAppend && previous.releaseCount != n.parts.Lock.CountReleases() && previous.modifyTimeAtRelease != record.ModifyTime:
		return syscall.EINTR
	}
	return nil
}

// BufferPiece follows CheckContinuation, under the same mutex. buffer must take the piece's blocks from reservation, and leave
// laterBlockCount in it.
func (m *Manager) BufferPiece(n *File, previous *Write, piece Piece, reservation *alloc.Reservation, buffer func(laterBlockCount uint64) error) error {
	remainingBytes := piece.Call.Length
	if previous != nil {
		remainingBytes = min(remainingBytes, previous.remainingBytes)
	}
	if remainingBytes <= piece.Length {
		return buffer(0)
	}
	next := &Write{
		writer: piece.Writer, callID: piece.Call.ID, nextOffset: piece.Offset + piece.Length, size: n.parts.Data.GetWorkingRecord().Size + piece.Length,
		remainingBytes: remainingBytes - piece.Length, releaseCount: n.parts.Lock.CountReleases(), isAppend: piece.IsAppend,
		isSynchronous: piece.IsSynchronous,
	}
	if previous != nil {
		next.sizeWait = previous.sizeWait
	} else if piece.IsSynchronous {
		next.sizeWait = &pieceWait{isSystemCall: piece.Call.IsSystemCall}
	}
	var laterBlockCount uint64
	if piece.IsAppend {
		if next.reservation, next.isProbed = new(m.config.Allocator.NewReservation()), new(atomic.Bool); previous == nil {
			laterBlockCount = filedata.CountLaterBlocks(next.remainingBytes) // The refusal of a later piece would cut the append.
		} else if previous.isProbed != nil {
			next.isProbed = previous.isProbed
		}
	}
	n.pending.Store(next) // After an early reply, the next piece looks for this before it takes the mutex.
	err := buffer(laterBlockCount)
	if err != nil {
		n.pending.CompareAndSwap(next, nil)
	} else if next.reservation != nil {
		next.reservation.Merge(reservation)
		m.watchReservation(n, next)
	}
	return err
}
