package vfs

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
)

// The admit functions run before a call has had an effect. All but admitPageFill run without the mutex of any inode.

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
				return errors.Join(s.syncInBackground(ctx, n, keepLock), s.compactCommittedAppends(ctx, n))
			})
		}
	}
	_ = group.Wait() // A failure is reported to the file's writers.
}

// compactCommittedAppends makes the appends that have committed so far count in the usage.
func (s *session) compactCommittedAppends(ctx context.Context, n *inode) error {
	for revision := s.Client.GetRevision(); n.prefersSharedAppend(); {
		v, err := s.compactAppends(ctx, n)
		if !errors.Is(err, kv.ErrConflict) && (err != nil || len(v.appends) == 0 || v.appends[0].Revision > revision) {
			return err
		}
	}
	return nil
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
	return v.record, nil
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
	return s.quotas.Admit(ctx, quota.Request{Owner: newRecord(0, request, parent, 0).GetOwner(), Resource: quota.Inodes, Amount: 1})
}

func (s *session) admitWrite(ctx context.Context, n *inode, offset uint64, length int, isAppend bool) error {
	if !s.quotas.HasLimits() {
		return nil
	}
	record, err := s.getRecentRecord(ctx, n)
	if err != nil {
		return err
	}
	request := quota.Request{Owner: record.GetOwner(), Resource: quota.Blocks, Inode: n.number}
	if isAppend {
		offset = max(offset, record.Size)
		blocks := meta.BlockRange{Start: offset / disk.BlockSize, End: meta.CountBlocks(int(offset) + length)}
		request.Amount = int64(min(meta.CountBlocks(length), blocks.End-blocks.Start-record.Preallocation.Ranges.CountOverlap(blocks)))
		return s.quotas.Admit(ctx, request)
	}
	// New chunks at the end of a file need no count under its lock.
	if request.Amount = int64(meta.CountBlocks(length)); offset >= record.Size && offset%meta.ChunkSize == 0 && s.quotas.TryAdmit(request) {
		return nil
	} else if !s.quotas.IsLimited(request.Owner, quota.Blocks) {
		return nil
	} else if request.Amount, request.ReplacedBlocks, err = s.lockAndCountBlocks(ctx, n, offset, length); err != nil {
		return err
	}
	return s.quotas.Admit(ctx, request)
}

func (s *session) lockAndCountBlocks(ctx context.Context, n *inode, offset uint64, length int) (addedCount, replacedCount int64, err error) {
	if err := s.waitForAppends(ctx, n); err != nil {
		return 0, 0, err
	} else if err := s.lockExclusive(ctx, n, false); err != nil {
		return 0, 0, err
	}
	defer n.mutex.Unlock()
	return s.countWrittenBlocks(ctx, n, offset, length)
}

// admitPageFill refuses writable pages of a hole to an owner that is beyond a limit, because a refusal of their
// writeback would lose data. It requires the inode's mutex and a lock.
func (s *session) admitPageFill(ctx context.Context, h *Handle, offset uint64, length int) error {
	if !s.quotas.HasLimits() || !h.options.IsWritable {
		return nil
	}
	record := h.inode.getWorkingRecord()
	if offset >= record.Size || !s.quotas.IsLimited(record.GetOwner(), quota.Blocks) {
		return nil
	}
	if blockCount, _, err := s.countWrittenBlocks(ctx, h.inode, offset, int(min(uint64(length), record.Size-offset))); blockCount == 0 {
		return err
	}
	return s.quotas.CheckNotExceeded(ctx, record.GetOwner())
}

// countWrittenBlocks returns how many blocks a write would add to the file beyond its preallocation, and how many
// published ones it would replace. It requires the inode's mutex and a lock.
func (s *session) countWrittenBlocks(ctx context.Context, n *inode, offset uint64, length int) (addedCount, replacedCount int64, err error) {
	preallocated := n.record.Load().Preallocation.Ranges
	first, end := meta.GetChunkRange(offset, length)
	for index := first; index < end; index++ {
		oldLength, err := s.getChunkLength(ctx, n, index)
		if err != nil {
			return 0, 0, err
		}
		_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
		start := index * meta.BlocksPerChunk
		added := meta.BlockRange{Start: start + meta.CountBlocks(oldLength), End: start + meta.CountBlocks(max(to, oldLength))}
		addedCount += int64(added.End - added.Start - preallocated.CountOverlap(added))
		hasUnwrittenBlocks := preallocated.CountOverlap(meta.BlockRange{Start: added.Start, End: start + meta.BlocksPerChunk}) > 0
		if !hasUnwrittenBlocks && (n.buffer == nil || !n.buffer.HasChunk(index)) {
			replacedCount += int64(meta.CountBlocks(oldLength))
		}
	}
	return addedCount, replacedCount, nil
}

// getChunkLength returns how many bytes of a chunk are stored or buffered.
func (s *session) getChunkLength(ctx context.Context, n *inode, index uint64) (int, error) {
	if n.buffer != nil && n.buffer.HasChunk(index) {
		return n.buffer.GetChunkLength(index), nil
	}
	extentBlock, err := s.getCachedExtentBlock(ctx, n, index/meta.ChunksPerExtentBlock)
	return int(extentBlock.GetChunk(index).Length), err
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
	request.Resource, request.Amount = quota.Blocks, int64(n.record.Load().CountChargedBlocks())
	return s.quotas.Admit(ctx, request)
}
