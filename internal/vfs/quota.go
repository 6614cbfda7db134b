package vfs

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs/namespace"
)

// The admit functions run before a call has had an effect. They run without the mutex of any inode.

// ReadCounters returns the usage of the whole volume, as of about a second ago.
func (fs *FileSystem) ReadCounters(ctx context.Context) (meta.AccountUsage, error) {
	return quota.ReadVolumeCounters(ctx, fs.client)
}

func (s *session) startPublishingAll() {
	var numbers []uint64
	for _, n := range s.fs.table.listAll() {
		numbers = append(numbers, n.number)
	}
	s.tasks.Go(func() { s.publishInodes(s.Lifetime, numbers) })
}

func (s *session) publishInodes(ctx context.Context, numbers []uint64) {
	var group errgroup.Group
	group.SetLimit(leaveConcurrency)
	for _, number := range numbers {
		if n := s.fs.table.find(number); n != nil && (n.hasUnpublishedWrites() || n.prefersSharedAppend()) {
			group.Go(func() error {
				n := s.fs.table.acquire(number)
				defer s.fs.table.release(n)
				return errors.Join(s.syncInBackground(ctx, n, keepLock), s.appendLog.CompactCommitted(ctx, &n.Inode, n.prefersSharedAppend))
			})
		}
	}
	_ = group.Wait() // A failure is reported to the file's writers.
}

// getRecentRecord returns the remembered record of an inode, and reads it if there is none.
func (s *session) getRecentRecord(ctx context.Context, n *inode) (*meta.Inode, error) {
	if record := n.record.Load(); record != nil {
		return record, nil
	}
	if err := s.waitForCreation(n); err != nil {
		return nil, err
	}
	v, err := s.fs.readView(ctx, n, 0, 0)
	if err != nil {
		return nil, err
	}
	return v.Record, nil
}

func (s *session) admitCreate(ctx context.Context, request NewInode) error {
	if !s.quotas.HasLimits() {
		return nil
	}
	directory := s.fs.table.acquire(request.Parent)
	defer s.fs.table.release(directory)
	parent, err := s.getRecentRecord(ctx, directory)
	if isGone(err) {
		return nil // The create reports that.
	} else if err != nil {
		return err
	}
	return s.quotas.Admit(ctx, quota.Request{Owner: namespace.NewRecord(0, request, parent, 0).GetOwner(), Resource: quota.Inodes, Amount: 1})
}

// admitLink counts a file of O_TMPFILE when it gets its first name, because an unlinked inode counts against no limit.
func (s *session) admitLink(ctx context.Context, n *inode) error {
	if !s.quotas.HasLimits() || !n.open.isLinkable.Load() {
		return nil
	}
	record, err := s.getRecentRecord(ctx, n)
	if err != nil {
		return err
	}
	return s.quotas.Admit(ctx, quota.Request{Owner: record.GetOwner(), Resource: quota.Inodes, Amount: 1})
}

// admitWrite may admit a write by an upper bound of its blocks, but refuses it only by a count under the file's lock.
func (s *session) admitWrite(ctx context.Context, n *inode, offset uint64, length int, options WriteOptions) error {
	if !s.quotas.HasLimits() {
		return nil
	}
	record, err := s.getRecentRecord(ctx, n)
	if err != nil || !s.quotas.IsLimited(record.GetOwner(), quota.Blocks) {
		return err
	}
	if pending := n.open.splitAppend.Load(); pending == nil || pending.callID != options.Call.ID {
		length = max(length, int(options.Call.Length)) // The refusal of a later piece would cut the append.
	}
	request := quota.Request{Owner: record.GetOwner(), Resource: quota.Blocks, Amount: int64(meta.CountBlocks(length)), Inode: n.number}
	switch {
	case options.IsAppend && n.prefersSharedAppend(): // The lock would end that mode.
		if err := s.quotas.Admit(ctx, request); !isLimitError(err) {
			return err
		}
	case options.IsAppend && n.getMode() != exclusive: // The last chunk may be a hole, which the append fills.
		if request.Amount += meta.BlocksPerChunk; s.quotas.TryAdmit(request) {
			return nil
		}
	case !options.IsAppend && offset >= record.Size && offset%meta.ChunkSize == 0:
		if s.quotas.TryAdmit(request) {
			return nil
		}
	}
	written, err := s.lockAndCountBlocks(ctx, n, offset, length, options.IsAppend)
	if err != nil {
		return err
	} else if err := s.quotas.WaitForRewriteCredit(ctx, n.number, written.rewrittenCount); err != nil {
		return err
	}
	if len(written.partial) > 0 {
		copies := quota.Request{Owner: request.Owner, Resource: quota.Blocks, Inode: n.number, IsPartialChunkCopy: true}
		if err := s.admitReplacement(ctx, copies, written.partial); err != nil {
			return err
		}
	}
	reserved := quota.Request{Owner: request.Owner, Resource: quota.Blocks, Amount: written.preallocatedCount, Inode: n.number, IsPreallocated: true}
	if err := s.quotas.Admit(ctx, reserved); err != nil {
		return err
	}
	request.Amount = written.addedCount
	return s.admitReplacement(ctx, request, written.replaced)
}

// admitReplacement admits request together with those blocks of replaced that a snapshot holds.
func (s *session) admitReplacement(ctx context.Context, request quota.Request, replaced []meta.Run) error {
	for _, run := range replaced {
		request.ReplacedBlocks += int64(run.Count)
	}
	if s.quotas.TryAdmit(request) {
		return nil
	}
	heldCount, err := alloc.CountHeldBlocks(ctx, s.Client, s.fs.config.Volume, replaced)
	if err != nil {
		return err
	}
	request.ReplacedBlocks = int64(heldCount)
	return s.quotas.Admit(ctx, request)
}

func (s *session) lockAndCountBlocks(ctx context.Context, n *inode, offset uint64, length int, isAppend bool) (writtenBlocks, error) {
	if err := s.waitForAppends(ctx, n); err != nil {
		return writtenBlocks{}, err
	} else if err := s.lockExclusive(ctx, n, false); err != nil {
		return writtenBlocks{}, err
	}
	defer n.mutex.Unlock()
	if isAppend {
		offset = n.getWorkingRecord().Size
	}
	return s.countWrittenBlocks(ctx, n, offset, length)
}

func isLimitError(err error) bool {
	return errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.ENOSPC)
}

// writtenBlocks is the effect of a write on the blocks of its file.
type writtenBlocks struct {
	// addedCount excludes preallocatedCount. rewrittenCount blocks, published or not, get a second copy.
	addedCount, preallocatedCount, rewrittenCount int64
	// replaced and partial are the published blocks, which count against the volume if a snapshot holds them. The
	// latter are those of the chunks for which meta.BlockRanges.IsPartialChunk holds.
	replaced, partial []meta.Run
}

// countWrittenBlocks requires the inode's mutex and a lock.
func (s *session) countWrittenBlocks(ctx context.Context, n *inode, offset uint64, length int) (written writtenBlocks, _ error) {
	first, end := meta.GetChunkRange(offset, length)
	preallocated, err := s.storage.ReadPreallocatedRanges(ctx, n.record.Load(), meta.BlockRange{Start: first * meta.BlocksPerChunk, End: end * meta.BlocksPerChunk})
	if err != nil {
		return writtenBlocks{}, err
	}
	for index := first; index < end; index++ {
		var published meta.Chunk
		var oldLength int
		if n.buffer != nil && n.buffer.HasChunk(index) {
			oldLength = n.buffer.GetChunkLength(index)
			written.rewrittenCount += int64(n.buffer.CountRewrittenBlocks(index))
		} else if extentBlock, err := s.reader.GetExtentBlock(ctx, &n.contents, index/meta.ChunksPerExtentBlock); err != nil {
			return writtenBlocks{}, err
		} else {
			published = extentBlock.GetChunk(index)
			oldLength = int(published.Length)
			written.rewrittenCount += int64(published.CountBlocks())
		}
		_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
		start := index * meta.BlocksPerChunk
		added := meta.BlockRange{Start: start + meta.CountBlocks(oldLength), End: start + meta.CountBlocks(max(to, oldLength))}
		overlapCount := preallocated.CountOverlap(added)
		written.addedCount += int64(added.End - added.Start - overlapCount)
		written.preallocatedCount += int64(overlapCount)
		if preallocated.IsPartialChunk(index, published) {
			written.partial = append(written.partial, published.Runs...)
		} else {
			written.replaced = append(written.replaced, published.Runs...)
		}
	}
	return written, nil
}

// admitOwnerChange lets root exceed the limits of the new owner.
func (s *session) admitOwnerChange(ctx context.Context, n *inode, change AttributeChange) error {
	if !s.quotas.HasLimits() || change.Caller.UID == 0 || (change.UID == nil && change.GID == nil) {
		return nil
	}
	record, err := s.getRecentRecord(ctx, n)
	if err != nil {
		return err
	}
	changed := record.Clone()
	if change.apply(changed, 0); changed.GetOwner() == record.GetOwner() {
		return nil
	}
	s.publishInodes(ctx, []uint64{n.number})
	request := quota.Request{Owner: changed.GetOwner(), PreviousOwner: new(record.GetOwner()), Resource: quota.Inodes, Amount: 1}
	if err := s.quotas.Admit(ctx, request); err != nil {
		return err
	}
	request.Resource, request.Amount = quota.Blocks, n.record.Load().GetUsage().Blocks
	return s.quotas.Admit(ctx, request)
}
