package appendbuffer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/retention"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	maxBufferedAppendBytes = 1 << 20
	// An appender counts the uncompacted appends after it has added this many chunks, and compacts them
	// itself while there are more than maxUncompactedAppends.
	chunksBetweenChecks   = 32
	maxUncompactedAppends = 2048
)

// Buffer holds appends to a file in shared append mode. They get their position in the file
// when they commit, so no node waits for another.
type Buffer struct {
	inode        *metacache.Inode
	completeness *completeness.File

	// isPending is set from the first append until all of them have committed or failed.
	isPending atomic.Bool
	// registeredAppender has an appender key for the file. It is written under publishing.
	registeredAppender atomic.Pointer[Appender]
	// isUnregistering means that the deletion of that key is running. It is written under publishing.
	isUnregistering atomic.Bool
	// isKeyChangeRefused means that a full store has refused the latest commitAppenderKey. It is written under publishing.
	isKeyChangeRefused atomic.Bool
	// mayDelayAppends means that the key of registeredAppender is active. It is written under publishing, and cleared under mutex too.
	mayDelayAppends atomic.Bool
	// isAnnounced means that the meta.ClassUnsavedAppend key exists. It is written under publishing.
	isAnnounced atomic.Bool
	// isActive means that an append has come since the last maintenance pass, and isIdle that none came before that pass either.
	isActive, isIdle, isMaintained atomic.Bool
	// syncCount is the number of running calls of Sync.
	syncCount atomic.Int32
	// lockWaitSequence is odd while a publication waits for the exclusive lock, before any of its data is written.
	lockWaitSequence atomic.Uint64
	gateHistory      gateHistory

	// passes is held during runPass. isRenewalQueued means that a task of RenewInBackground has yet to acquire it.
	passes          wait.Mutex
	isRenewalQueued atomic.Bool

	// publishing admits one commit at a time, which keeps this node's appends in order.
	publishing wait.Mutex
	// These two are guarded by publishing.
	uncheckedChunks int
	gateOpenUntil   time.Duration
	// retention is written under publishing.
	retention retention.State

	mutex sync.Mutex
	data  []byte
	// publishingByteCount is the length of the appends that the running publication has taken from data and not committed.
	publishingByteCount int
	// isCommitting means that a version of the file may already have those.
	isCommitting bool
	// hasAcceptedData means that data has an append whose call does not wait for the publication.
	hasAcceptedData bool
	// reservation has the blocks for data, and is valid only if that is not empty.
	reservation *alloc.Reservation
}

// IsPreferred reports whether an append should skip the lock. A wrong guess only costs time.
func (b *Buffer) IsPreferred() bool {
	record := b.inode.GetRecord()
	return b.isPending.Load() || (record != nil && record.SharedAppend)
}

// WaitForPublication publishes this node's appends before a call that must see them. Their
// loss is reported to the writers, not to that call.
func (a *Appender) WaitForPublication(ctx context.Context, b *Buffer) error {
	if !b.isPending.Load() {
		return nil
	} else if err := retention.Retry(ctx, nil, func() error { return a.Publish(ctx, b) }); err != nil && (ctx.Err() != nil || errors.Is(err, kv.ErrFenced)) {
		return err
	}
	return nil
}

// Publish commits the appends buffered before the call. Concurrent callers share a commit.
func (a *Appender) Publish(ctx context.Context, b *Buffer) error {
	if !b.isPending.Load() {
		return nil
	}
	if err := b.publishing.Lock(ctx); err != nil {
		return err
	}
	defer b.publishing.Unlock()
	if err := a.incarnation.WaitUntilValid(ctx); err != nil {
		return err
	}
	b.mutex.Lock()
	data, reservation, hasAcceptedData := b.data, b.reservation, b.hasAcceptedData
	b.data, b.publishingByteCount, b.hasAcceptedData = nil, len(data), false
	b.mutex.Unlock()
	if len(data) == 0 {
		return nil
	}
	err := a.commitAppends(b, data, reservation)
	if b.isAnnounced.Load() { // The gate was closed, or the commit has failed.
		a.commitAppenderKey(b, &kv.Operation{})
	}
	if a.files.MayRetain(b.inode, err) && b.tryRetain(data, reservation, hasAcceptedData, err) {
		return b.retention.Retain(b.inode.GetNumber(), err)
	}
	b.retention.Clear()
	reservation.Release()
	a.config.DirtyBytes.Add(-int64(len(data)))
	if err != nil {
		a.files.ReportLostWrites(b.inode, err)
		a.discardAppends(b, err) // Later records must not follow a gap.
		return err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isPending.Store(len(b.data) > 0)
	return nil
}

// discardAppends requires publishing. It fails the writers under mutex, so that no append can be
// buffered between the report and the loss.
func (a *Appender) discardAppends(b *Buffer, cause error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.data) > 0 {
		a.files.ReportLostWrites(b.inode, cause)
	}
	b.dropData(a.config.DirtyBytes)
}

// dropData requires publishing and mutex.
func (b *Buffer) dropData(dirtyBytes *atomic.Int64) {
	if len(b.data) > 0 {
		b.reservation.Release()
	}
	dirtyBytes.Add(-int64(len(b.data)))
	b.data, b.publishingByteCount, b.hasAcceptedData = nil, 0, false
	b.retention.Clear()
	b.isPending.Store(false)
}

// maxGateConflicts is how often the gate may close during the disk write of one publication, which then takes the exclusive
// lock. An appender leaves the lock's queue in shared append mode, so repeated lock requests of other nodes would starve it.
const maxGateConflicts = 3

// commitAppends adds data to the end of the file: as an append record while the gate is open, and
// otherwise under the exclusive lock.
func (a *Appender) commitAppends(b *Buffer, data []byte, reservation *alloc.Reservation) error {
	ctx := a.incarnation.Lifetime
	if err := a.limitUncompactedAppends(ctx, b); err != nil {
		return err
	}
	for isGateOpen, conflictCount := a.isGateLikelyOpen(ctx, b), 0; ; isGateOpen = true {
		// Privileges are cleared in the inode's record, which an append record cannot do.
		mayShare := !acl.HasPrivileges(b.inode.GetRecord())
		if mayShare && isGateOpen {
			chunks, err := a.config.Storage.Writer.WriteReserved(ctx, reservation, slices.Collect(slices.Chunk(data, meta.ChunkSize)))
			if err != nil {
				return err
			}
			b.uncheckedChunks += len(chunks)
			if err = a.commitAppendRecord(b, chunks); errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrStoreFull) {
				reservation.Recycle(chunks) // No other write may take the blocks of the next copy.
			} else {
				a.config.Allocator.FinishAllocation(chunks)
			}
			if !errors.Is(err, kv.ErrConflict) {
				return err
			}
			conflictCount++
			mayShare = conflictCount < maxGateConflicts
		}
		err := a.appendExclusively(ctx, b, data, reservation, mayShare)
		if conflictCount >= maxGateConflicts && retention.Classify(err) == retention.NoBlocks {
			conflictCount = 0 // Only the lock needs a compaction; an append record has its blocks.
		} else if !errors.Is(err, appendlog.ErrSharedAppend) {
			return err
		}
	}
}

// isGateLikelyOpen requires publishing. Chunks of an append record are not aligned to the file's
// chunks, so they are written in vain if the gate is closed. It asks the store unless this node has
// appended so recently that the compaction owner keeps the gate open.
func (a *Appender) isGateLikelyOpen(ctx context.Context, b *Buffer) bool {
	if !b.inode.GetRecord().SharedAppend {
		return false
	} else if a.incarnation.Now() < b.gateOpenUntil {
		return true
	}
	gate, err := a.incarnation.Client.ReadKey(ctx, meta.ClassAppendGate.Key(b.inode.GetNumber()))
	return err == nil && gate.Exists()
}

// commitAppendRecord requires publishing. It returns kv.ErrConflict if the gate is closed.
func (a *Appender) commitAppendRecord(b *Buffer, chunks []meta.Chunk) error {
	var operation kv.Operation
	operation.RequirePresent(meta.ClassAppendGate.Key(b.inode.GetNumber()))
	operation.Put(meta.ClassAppend.Key(b.inode.GetNumber(), a.incarnation.ID, a.appendSequence.Add(1)), meta.Append{Time: a.config.Clock.GetNext(), Chunks: chunks}.Encode())
	a.config.Allocator.LogAllocated(&operation, chunks)
	isUnregistered := b.syncCount.Load() > 0 && a.planUnregistration(b, &operation)
	a.planWithdrawal(b, &operation)
	err := b.runCommit(func() error {
		_, err := a.config.Subscriptions.CommitChanges(&operation, txn.Change{Inode: b.inode, AffectsKernels: true, IsSharedAppend: true})
		return err
	})
	if isUnregistered && err != nil {
		b.registeredAppender.Store(a)
	}
	b.isUnregistering.Store(false)
	if b.gateOpenUntil = 0; err == nil {
		b.isAnnounced.Store(false)
		b.gateOpenUntil = a.incarnation.Now() + appendlog.IdleTimeout/2
	}
	return err
}

func (a *Appender) limitUncompactedAppends(ctx context.Context, b *Buffer) error {
	for b.uncheckedChunks >= chunksBetweenChecks {
		snapshot, err := a.incarnation.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassAppend.Key(b.inode.GetNumber())), CountOnly: true})
		if err != nil || snapshot.Results[0].Count <= maxUncompactedAppends {
			b.uncheckedChunks = 0
			return err
		}
		if _, err := a.config.Log.Compact(ctx, b.inode); retention.Classify(err) == retention.NoBlocks {
			b.uncheckedChunks = 0 // The appends have their own blocks.
		} else if err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}

// lockReservedAppends is lockRegisteredAppends that also reserves the blocks for length more bytes. Unless isSynchronous, those
// include a copy of the file's last chunk, which a publication under the exclusive lock needs.
func (a *Appender) lockReservedAppends(ctx context.Context, b *Buffer, writer Writer, length int, isSynchronous bool) error {
	if !isSynchronous && length > 0 {
		length += meta.ChunkSize
	}
	if !isSynchronous {
		b.gateHistory.appendCount.Add(1)
	}
	for start := a.incarnation.Now(); ; {
		activates := !isSynchronous && !b.gateHistory.prefersPassiveKey(start)
		if err := a.lockRegisteredAppends(ctx, b, a.config.Subscriptions.AnnounceAppend(b.inode), activates); err != nil {
			return err
		} else if a.incarnation.Lifetime.Err() != nil || writer.GetFailure() != nil {
			b.mutex.Unlock()
			return cmp.Or(writer.GetFailure(), kv.ErrFenced)
		} else if len(b.data) == 0 {
			b.reservation = new(a.config.Allocator.NewReservation())
		}
		blockCount := b.reservation.CountMissingBlocks(meta.CountBlocks(len(b.data) + length))
		if b.reservation.TryExtend(blockCount) {
			return nil
		}
		b.mutex.Unlock()
		if err := a.config.Allocator.WaitForSpace(ctx, blockCount, start); err != nil {
			return writer.FailIfFull(err)
		}
	}
}

// Initialize precedes all other uses.
func (b *Buffer) Initialize(inode *metacache.Inode, completeness *completeness.File) {
	b.inode, b.completeness = inode, completeness
}

// IsPending reports whether an append has neither committed nor failed.
func (b *Buffer) IsPending() bool { return b.isPending.Load() }

// GetRetentionCause returns why the last publication has failed and kept its data.
func (b *Buffer) GetRetentionCause() retention.Cause { return b.retention.GetCause() }

// Writer is the handle of an append.
type Writer interface {
	// GetFailure runs under Buffer.mutex, and refuses the append unless it returns nil.
	GetFailure() error
	// FailIfFull follows a failed wait for space, and returns err.
	FailIfFull(err error) error
}

// Append buffers data, and reports whether the buffer or the node's dirty memory is full, or the appender key is passive.
func (a *Appender) Append(ctx context.Context, b *Buffer, writer Writer, data []byte, isSynchronous bool) (needsPublication bool, _ error) {
	if err := a.incarnation.WaitUntilValid(ctx); err != nil {
		return false, err
	} else if err := a.lockReservedAppends(ctx, b, writer, len(data), isSynchronous); err != nil {
		return false, err
	}
	b.data, b.hasAcceptedData = append(b.data, data...), b.hasAcceptedData || !isSynchronous
	b.isPending.Store(true)
	isDue := len(b.data) >= maxBufferedAppendBytes || (!isSynchronous && !b.mayDelayAppends.Load())
	b.mutex.Unlock()
	return a.config.DirtyBytes.Add(int64(len(data))) > a.config.MaxDirtyBytes || isDue, nil
}

// appendExclusively succeeds once data is in the inode's buffer, even if that is retained.
func (a *Appender) appendExclusively(ctx context.Context, b *Buffer, data []byte, reservation *alloc.Reservation, mayShare bool) error {
	b.lockWaitSequence.Add(1)
	err := a.files.LockForAppend(ctx, b.inode, len(data), mayShare)
	if b.lockWaitSequence.Add(1); err != nil {
		return err
	}
	defer b.inode.Mutex.Unlock()
	return b.runCommit(func() error { return a.files.AppendUnderLock(ctx, b.inode, data, reservation) })
}

// StartDrop follows the end of the incarnation, and precedes the inode's Mutex. It waits for a running publication, and admits none until FinishDrop.
func (b *Buffer) StartDrop() { b.publishing.MustLock() }

// Discard follows StartDrop, and reports the loss of any buffered appends.
func (a *Appender) Discard(b *Buffer) { a.discardAppends(b, kv.ErrFenced) }

// FinishDrop forgets the appender key.
func (b *Buffer) FinishDrop() {
	b.registeredAppender.Store(nil)
	b.isAnnounced.Store(false)
	b.publishing.Unlock()
}
