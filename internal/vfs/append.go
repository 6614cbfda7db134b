package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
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
	// A shared append has no offset until it commits, so a larger file takes appends only under the lock,
	// where they fail with EFBIG. Shared appends add no holes, so crossing the margin takes 2 EiB of data.
	maxSharedAppendSize = meta.MaxFileSize / 2
)

// errSharedAppend reports that a file takes appends without a lock.
var errSharedAppend = errors.New("the file is in shared append mode")

// appendBuffer holds appends to a file in shared append mode. They get their position in the file
// when they commit, so no node waits for another.
type appendBuffer struct {
	// isPending is set from the first append until all of them have committed or failed.
	isPending atomic.Bool
	// registeredSession has an appender key for the file. It is written under publishing.
	registeredSession atomic.Pointer[session]
	// isActive means that an append has come since the last maintenance pass, and isIdle that none came before that pass either.
	isActive, isIdle, isMaintained atomic.Bool
	// syncCount is the number of running calls of syncAppends.
	syncCount atomic.Int32
	// lockWait is written under publishing.
	lockWait atomic.Pointer[appendLockWait]

	// publishing admits one commit at a time, which keeps this node's appends in order.
	publishing wait.Mutex
	// These two are guarded by publishing.
	uncheckedChunks int
	gateOpenUntil   time.Duration
	// retention is written under publishing.
	retention retention.State

	mutex sync.Mutex
	data  []byte
	// hasAcceptedData means that data has an append whose call does not wait for the publication.
	hasAcceptedData bool
	// reservation has the blocks for data, and is valid only if that is not empty.
	reservation *alloc.Reservation
}

// prefersSharedAppend reports whether an append should skip the lock. A wrong guess only costs time.
func (n *inode) prefersSharedAppend() bool {
	record := n.record.Load()
	return n.appends.isPending.Load() || (record != nil && record.SharedAppend)
}

func isTooLargeToShare(record *meta.Inode) bool {
	return record != nil && record.Size > maxSharedAppendSize
}

func (s *session) bufferAppend(ctx context.Context, h *Handle, data []byte, isSynchronous bool) error {
	n := h.inode
	a := &n.appends
	if err := s.WaitUntilValid(ctx); err != nil {
		return err
	} else if err := s.lockReservedAppends(ctx, h, len(data), isSynchronous); err != nil {
		return err
	}
	a.data, a.hasAcceptedData = append(a.data, data...), a.hasAcceptedData || !isSynchronous
	a.isPending.Store(true)
	isFull := len(a.data) >= maxBufferedAppendBytes
	a.mutex.Unlock()
	// A later publication could not drop the last page during a truncation, which suspends writeback.
	if dirtyBytes := s.fs.dirtyBytes.Add(int64(len(data))); isFull || n.kernel.HasPages() || dirtyBytes > s.fs.config.MemoryLimit/dirtyMemoryShare {
		return errors.Join(ignoreRetention(s.publishAppends(s.Lifetime, n)), h.getFailure())
	}
	return nil
}

// waitForAppends publishes this node's appends before a call that must see them. Their
// loss is reported to the writers, not to that call.
func (s *session) waitForAppends(ctx context.Context, n *inode) error {
	if !n.appends.isPending.Load() {
		return nil
	} else if err := retention.Retry(ctx, nil, func() error { return s.publishAppends(ctx, n) }); err != nil && (ctx.Err() != nil || errors.Is(err, kv.ErrFenced)) {
		return err
	}
	return nil
}

// publishAppends commits the appends buffered before the call. Concurrent callers share a commit.
func (s *session) publishAppends(ctx context.Context, n *inode) error {
	a := &n.appends
	if !a.isPending.Load() {
		return nil
	}
	if err := a.publishing.Lock(ctx); err != nil {
		return err
	}
	defer a.publishing.Unlock()
	if err := s.WaitUntilValid(ctx); err != nil {
		return err
	}
	a.mutex.Lock()
	data, reservation, hasAcceptedData := a.data, a.reservation, a.hasAcceptedData
	a.data, a.hasAcceptedData = nil, false
	a.mutex.Unlock()
	if len(data) == 0 {
		return nil
	}
	err := s.commitAppends(n, data, reservation)
	if n.mayRetain(err) && a.tryRetain(data, reservation, hasAcceptedData, err) {
		return a.retention.Retain(n.number, err)
	}
	a.retention.Clear()
	reservation.Release()
	s.fs.dirtyBytes.Add(-int64(len(data)))
	if err != nil {
		s.reportLostWrites(n, err)
		s.discardAppends(n, err) // Later records must not follow a gap.
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isPending.Store(len(a.data) > 0)
	return nil
}

// discardAppends requires publishing. It fails the writers under mutex, so that no append can be
// buffered between the report and the loss.
func (s *session) discardAppends(n *inode, cause error) {
	a := &n.appends
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.data) > 0 {
		s.reportLostWrites(n, cause)
	}
	a.dropData(&s.fs.dirtyBytes)
}

// dropData requires publishing and mutex.
func (a *appendBuffer) dropData(dirtyBytes *atomic.Int64) {
	if len(a.data) > 0 {
		a.reservation.Release()
	}
	dirtyBytes.Add(-int64(len(a.data)))
	a.data, a.hasAcceptedData = nil, false
	a.retention.Clear()
	a.isPending.Store(false)
}

// commitAppends adds data to the end of the file: as an append record while the gate is open, and
// otherwise under the exclusive lock.
func (s *session) commitAppends(n *inode, data []byte, reservation *alloc.Reservation) error {
	ctx := s.Lifetime
	if err := s.limitUncompactedAppends(ctx, n); err != nil {
		return err
	}
	for isGateOpen := s.isGateLikelyOpen(ctx, n); ; isGateOpen = true {
		// Privileges are cleared in the inode's record, which an append record cannot do.
		mayShare := !hasPrivileges(n.record.Load())
		if mayShare && isGateOpen {
			chunks, err := s.storage.Writer.WriteReserved(ctx, reservation, slices.Collect(slices.Chunk(data, meta.ChunkSize)))
			if err != nil {
				return err
			}
			n.appends.uncheckedChunks += len(chunks)
			if err = s.commitAppendRecord(n, chunks); errors.Is(err, kv.ErrConflict) || errors.Is(err, kv.ErrStoreFull) {
				reservation.Recycle(chunks) // No other write may take the blocks of the next copy.
			} else {
				s.allocator.FinishAllocation(chunks)
			}
			if !errors.Is(err, kv.ErrConflict) {
				return err
			}
		}
		if err := s.appendExclusively(ctx, n, data, reservation, mayShare); !errors.Is(err, errSharedAppend) {
			return err
		}
	}
}

// isGateLikelyOpen requires publishing. Chunks of an append record are not aligned to the file's
// chunks, so they are written in vain if the gate is closed. It asks the store unless this node has
// appended so recently that the compaction owner keeps the gate open.
func (s *session) isGateLikelyOpen(ctx context.Context, n *inode) bool {
	if !n.record.Load().SharedAppend {
		return false
	} else if s.Now() < n.appends.gateOpenUntil {
		return true
	}
	gate, err := s.Client.ReadKey(ctx, meta.ClassAppendGate.Key(n.number))
	return err == nil && gate.Exists()
}

// commitAppendRecord requires publishing. It returns kv.ErrConflict if the gate is closed.
func (s *session) commitAppendRecord(n *inode, chunks []meta.Chunk) error {
	var operation kv.Operation
	operation.RequirePresent(meta.ClassAppendGate.Key(n.number))
	operation.Put(meta.ClassAppend.Key(n.number, s.ID, s.appendSequence.Add(1)), meta.Append{Time: s.fs.clock.GetNext(), Chunks: chunks}.Encode())
	s.allocator.LogAllocated(&operation, chunks)
	isUnregistered := n.appends.syncCount.Load() > 0 && s.planUnregistration(n, &operation)
	_, err := s.subscriptions.CommitChanges(&operation, txn.Change{Inode: &n.Inode, AffectsKernels: true})
	if isUnregistered && err != nil {
		n.appends.registeredSession.Store(s)
	}
	if n.appends.gateOpenUntil = 0; err == nil {
		n.appends.gateOpenUntil = s.Now() + appendlog.IdleTimeout/2
	}
	return err
}

func hasPrivileges(record *meta.Inode) bool {
	_, hasCapabilities := record.GetXattr(capabilityXattr)
	return hasCapabilities || record.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0
}

// appendExclusively succeeds once data is in the inode's buffer, even if that is retained.
func (s *session) appendExclusively(ctx context.Context, n *inode, data []byte, reservation *alloc.Reservation, mayShare bool) error {
	n.appends.lockWait.Store(&appendLockWait{len(data)})
	err := s.kernel.LockForChange(ctx, &n.kernel, mayShare, kernelcopy.ContentChange{Length: uint64(len(data)), IsAppend: true})
	if mayShare && retention.Classify(err) == retention.NoBlocks {
		err = cmp.Or(n.reopenGate(ctx, s), errSharedAppend)
	}
	if n.appends.lockWait.Store(nil); err != nil {
		return err
	}
	defer n.mutex.Unlock()
	options := WriteOptions{ClearsPrivileges: true, IsSynchronous: true, reservesSpace: true, callReservation: reservation}
	if err := s.bufferWrite(ctx, n, n.getWorkingRecord().Size, data, options); err != nil || n.buffer == nil {
		return err
	}
	return ignoreRetention(s.publish(n, keepLock, &kv.Operation{}))
}

func (s *session) limitUncompactedAppends(ctx context.Context, n *inode) error {
	for n.appends.uncheckedChunks >= chunksBetweenChecks {
		snapshot, err := s.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassAppend.Key(n.number)), CountOnly: true})
		if err != nil || snapshot.Results[0].Count <= maxUncompactedAppends {
			n.appends.uncheckedChunks = 0
			return err
		}
		if _, err := s.appendLog.Compact(ctx, &n.Inode); retention.Classify(err) == retention.NoBlocks {
			n.appends.uncheckedChunks = 0 // The appends have their own blocks.
		} else if err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return nil
}
