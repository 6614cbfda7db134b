package vfs

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/kernelcopy"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// publish and publishAppends make one attempt, and keep their data after a failure that package retention accepts. Each
// maintenance pass and each report of a recall repeats them. The other calls on such a file do this:
//
//	write, fsync, close, unlock, writeback, clean stop   wait, without the inode's mutex
//	unlink, rename over the file, truncation to size 0    go on without the publication
//	any other change                                      fail without an effect

// hasRetainedWrites reports whether the last publication of the buffer or of the shared appends has failed.
func (n *inode) hasRetainedWrites() bool {
	return n.retention.GetCause() != retention.None || n.appends.retention.GetCause() != retention.None
}

// HasRetainedWrites reports whether calls may be waiting for a publication that has failed. It visits every cached inode.
func (fs *FileSystem) HasRetainedWrites() bool {
	return slices.ContainsFunc(fs.table.listAll(), (*inode).hasRetainedWrites)
}

func (n *inode) isUnlinked() bool {
	record := n.record.Load()
	return record != nil && record.Links == 0
}

// mayRetain reports whether the file's data is kept after a publication has failed with err. Once an unlinked file is closed,
// no call waits for that data, and its reclamation would discard it.
func (n *inode) mayRetain(err error) bool {
	return retention.Classify(err) != retention.None && (!n.isUnlinked() || n.open.countHandles() > 0)
}

// prepareBuffer is writeback.Buffer.Prepare for a publication. A buffer that has lacked blocks does not wait for their reclamation
// again, because that wait holds the mutex and extends the deadline of a recall.
func (n *inode) prepareBuffer(s *session, operation *kv.Operation) (map[uint64]meta.ExtentBlock, error) {
	b := n.buffer
	if !n.isModifying && n.retention.GetCause() == retention.NoBlocks && !b.TryReserveRemainder(s.Lifetime) {
		return nil, syscall.ENOSPC
	}
	extentBlocks, err := b.Prepare(s.Lifetime, operation, nil)
	if errors.Is(err, chunkio.ErrChecksum) && !n.isModifying && b.DropDamagedPatches(s.Lifetime) {
		s.reportLostWrites(n, err)
		return b.Prepare(s.Lifetime, operation, nil)
	}
	return extentBlocks, err
}

// waitForDeletedBlocks precedes a call that would report the lack of blocks for a retained buffer.
func (n *inode) waitForDeletedBlocks(ctx context.Context, s *session) error {
	if n.retention.GetCause() != retention.NoBlocks {
		return nil
	} else if err := s.lockInode(ctx, n); err != nil {
		return err
	}
	var blockCount uint64
	if n.buffer != nil {
		blockCount = n.buffer.CountUnallocatedBlocks()
	}
	n.mutex.Unlock()
	return s.waitForPublicationSpace(ctx, blockCount)
}

// isAwaitedByReaders reports whether every access by another node waits for the retained data, because it recalls the lock.
// Only blocks are worth that exception: a program that waited for them could never delete a file.
func (n *inode) isAwaitedByReaders(cause retention.Cause) bool {
	return cause == retention.NoBlocks && n.record.Load().WriterHasPages && n.appends.retention.GetCause() == retention.None
}

// waitForPublication repeats attempt while a return would let a program announce data that other nodes cannot read.
func (n *inode) waitForPublication(ctx context.Context, attempt func() error) error {
	return retention.Retry(ctx, func(cause retention.Cause) bool { return !n.isUnlinked() && !n.isAwaitedByReaders(cause) }, attempt)
}

// ignoreRetention converts the result of a publication for a call that does not have to save the data.
func ignoreRetention(err error) error {
	if retention.GetCause(err) != retention.None {
		return nil
	}
	return err
}

// getUnlockError converts the result of waitForPublication. A fence can still lose data that lacks blocks, so an unlock reports that.
func (n *inode) getUnlockError(err error) error {
	if n.isUnlinked() {
		return ignoreRetention(err)
	}
	return err
}

// waitForRetainedWrites precedes a write, so that a buffer does not grow while it cannot be published.
func (n *inode) waitForRetainedWrites(ctx context.Context, s *session) error {
	if !n.hasRetainedWrites() {
		return nil
	}
	shouldWait := func(cause retention.Cause) bool { return !n.isAwaitedByReaders(cause) }
	return ignoreRetention(retention.Retry(ctx, shouldWait, func() error { return s.syncInBackground(ctx, n, keepLock) }))
}

// rebaseBuffer requires mutex. It follows the commit of an edit that has left the buffer unpublished.
func (n *inode) rebaseBuffer(committed *meta.Inode) {
	buffered, next := n.buffer.Record, committed.Clone()
	next.Size, next.Mode, next.UID, next.GID, next.Xattrs = buffered.Size, buffered.Mode, buffered.UID, buffered.GID, buffered.Xattrs
	next.AccessTime, next.ModifyTime = buffered.AccessTime, buffered.ModifyTime
	n.buffer.Record = next
}

// truncateRetained runs setSize, which empties the file, in place of the publication of its retained data.
func (n *inode) truncateRetained(ctx context.Context, s *session, setSize, resize func() error) error {
	if hasDropped, err := n.dropRetainedAppends(ctx, s); err != nil {
		return err
	} else if hasDropped {
		if err = resize(); err != nil {
			s.reportLostWrites(n, err)
		}
		return err
	} else if err := s.kernel.LockForChange(ctx, &n.kernel, false, kernelcopy.ContentChange{}); err != nil {
		return err
	}
	defer n.mutex.Unlock()
	replaced, revision := n.buffer, n.record.Load().Revision
	n.buffer, n.isReplacingBuffer = nil, replaced != nil
	err := s.modifyLocked(n, setSize)
	n.buffer, n.isReplacingBuffer = replaced, false
	if replaced != nil && (n.record.Load().Revision != revision || n.getMode() != exclusive) {
		s.closeBuffer(n)
	}
	return err
}

// dropRetainedAppends precedes a truncation to size 0. A full store would refuse that, so it keeps the appends.
func (n *inode) dropRetainedAppends(ctx context.Context, s *session) (hasDropped bool, _ error) {
	a := &n.appends
	if err := a.publishing.Lock(ctx); err != nil {
		return false, err
	}
	defer a.publishing.Unlock()
	switch a.retention.GetCause() {
	case retention.None:
		return false, nil
	case retention.StoreFull:
		return false, kv.ErrStoreFull
	case retention.DiskUnavailable, retention.NoBlocks:
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.dropData(&s.fs.dirtyBytes)
	return true, nil
}

// tryRetain requires publishing. It puts data, whose publication has failed with err, back in front of the later appends.
// Synchronous appends that lack blocks are not kept, because their callers get the error.
func (a *appendBuffer) tryRetain(data []byte, reservation *alloc.Reservation, hasAcceptedData bool, err error) (isRetained bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasAcceptedData = a.hasAcceptedData || hasAcceptedData; !a.hasAcceptedData && retention.Classify(err) == retention.NoBlocks {
		return false
	} else if len(a.data) > 0 {
		reservation.Merge(a.reservation)
	}
	a.data, a.reservation = append(data, a.data...), reservation
	return true
}

// tryPublishAppends is waitForAppends for a call that can go on without appends whose publication has failed.
func (n *inode) tryPublishAppends(ctx context.Context, s *session) error {
	if n.appends.retention.GetCause() != retention.None {
		return nil
	} else if err := s.publishAppends(ctx, n); err != nil && (ctx.Err() != nil || errors.Is(err, kv.ErrFenced)) {
		return err
	}
	return nil
}

// getAttributesWithRetainedAppends adds the length of the buffered appends to the size.
func (n *inode) getAttributesWithRetainedAppends(ctx context.Context, s *session) (Attributes, error) {
	a := &n.appends
	if err := a.publishing.Lock(ctx); err != nil {
		return Attributes{}, err
	}
	defer a.publishing.Unlock()
	attributes, err := s.getAttributesWithoutAppends(ctx, n)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	attributes.Size += uint64(len(a.data))
	return attributes, err
}
