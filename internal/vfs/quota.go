package vfs

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
)

// The admit functions run before a call has had an effect. All but admitPageFill run without the mutex of any inode.

// CountInodes returns the number of inodes in the volume, as of about a second ago.
func (fs *FileSystem) CountInodes(ctx context.Context) (uint64, error) {
	return quota.CountInodes(ctx, fs.client)
}

// publishInodes is the session's quota.PublishFunc.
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
	if err != nil || !s.quotas.IsLimited(record.GetOwner(), quota.Blocks) {
		return err
	}
	blockCount := meta.CountBlocks(length)
	if !isAppend {
		if blockCount, err = s.lockAndCountAddedBlocks(ctx, n, offset, length); err != nil {
			return err
		}
	}
	return s.quotas.Admit(ctx, quota.Request{Owner: record.GetOwner(), Resource: quota.Blocks, Amount: int64(blockCount), Inode: n.number})
}

func (s *session) lockAndCountAddedBlocks(ctx context.Context, n *inode, offset uint64, length int) (blockCount uint64, err error) {
	if err := s.waitForAppends(ctx, n); err != nil {
		return 0, err
	} else if err := s.lockExclusive(ctx, n, false); err != nil {
		return 0, err
	}
	defer n.mutex.Unlock()
	return s.countAddedBlocks(ctx, n, offset, length)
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
	if blockCount, err := s.countAddedBlocks(ctx, h.inode, offset, int(min(uint64(length), record.Size-offset))); blockCount == 0 {
		return err
	}
	return s.quotas.CheckNotExceeded(ctx, record.GetOwner())
}

// countAddedBlocks returns by how many blocks a write would grow the file. It requires the inode's mutex and a lock.
func (s *session) countAddedBlocks(ctx context.Context, n *inode, offset uint64, length int) (blockCount uint64, err error) {
	first, end := meta.GetChunkRange(offset, length)
	for index := first; index < end; index++ {
		oldLength, err := s.getChunkLength(ctx, n, index)
		if err != nil {
			return 0, err
		}
		_, to := meta.GetChunkBounds(index, offset, offset+uint64(length))
		blockCount += meta.CountBlocks(max(to, oldLength)) - meta.CountBlocks(oldLength)
	}
	return blockCount, nil
}

// getChunkLength returns how many bytes of a chunk are stored or buffered.
func (s *session) getChunkLength(ctx context.Context, n *inode, index uint64) (int, error) {
	if n.buffer != nil && n.buffer.HasChunk(index) {
		return n.buffer.GetChunkLength(index), nil
	}
	extentBlock, err := s.getCachedExtentBlock(ctx, n, index/meta.ChunksPerExtentBlock)
	return int(extentBlock.GetChunk(index).Length), err
}

// admitPreallocation assumes that all blocks of the file lie in the range of length bytes.
func (s *session) admitPreallocation(ctx context.Context, n *inode, length uint64) error {
	if !s.quotas.HasLimits() {
		return nil
	}
	record, err := s.getRecentRecord(ctx, n)
	if err != nil {
		return err
	}
	return s.quotas.Admit(ctx, quota.Request{Owner: record.GetOwner(), Resource: quota.Blocks, Amount: int64(meta.CountBlocks(int(length))) - int64(record.Blocks)})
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
	request.Resource, request.Amount = quota.Blocks, int64(n.record.Load().Blocks)
	return s.quotas.Admit(ctx, request)
}
