package vfs

import (
	"context"
	"maps"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	extentBlocksPerRead = 16
	// memoryPerExtentBlock is the share of the memory limit that allows one cached extent block, of about 4 KiB.
	memoryPerExtentBlock = 32 << 10
)

// getCachedExtentBlock returns a published extent block. It requires the inode's mutex and a lock.
func (s *session) getCachedExtentBlock(ctx context.Context, n *inode, index uint64) (meta.ExtentBlock, error) {
	record := n.record.Load()
	if index == 0 {
		return record.FirstExtentBlock, nil
	}
	if extentBlock, isCached := n.extentBlocks[index]; isCached || index >= record.ExtentBlockLimit {
		return extentBlock, nil
	}
	firstExtentBlock := index - index%extentBlocksPerRead
	v, err := s.fs.readView(ctx, n, firstExtentBlock, firstExtentBlock+extentBlocksPerRead)
	if err != nil {
		return nil, err
	} else if v.record.Revision != record.Revision {
		return nil, kv.ErrFenced // Only a fence lets a locked inode change.
	}
	extentBlocks := make(map[uint64]meta.ExtentBlock, extentBlocksPerRead)
	for extentBlockIndex := firstExtentBlock; extentBlockIndex < firstExtentBlock+extentBlocksPerRead; extentBlockIndex++ {
		extentBlocks[extentBlockIndex] = v.extentBlocks[extentBlockIndex]
	}
	s.cacheExtentBlocks(n, extentBlocks)
	return extentBlocks[index], nil
}

// cacheExtentBlocks requires the inode's mutex and a lock. While the node is at its limit, an inode keeps
// only the extent blocks that it added last.
func (s *session) cacheExtentBlocks(n *inode, extentBlocks map[uint64]meta.ExtentBlock) {
	if n.extentBlocks == nil || s.cachedExtentBlockCount.Load() > s.fs.config.MemoryLimit/memoryPerExtentBlock {
		s.dropExtentBlocks(n)
		n.extentBlocks = map[uint64]meta.ExtentBlock{}
	}
	previousCount := len(n.extentBlocks)
	maps.Copy(n.extentBlocks, extentBlocks)
	s.cachedExtentBlockCount.Add(int64(len(n.extentBlocks) - previousCount))
}

// dropExtentBlocks requires the inode's mutex.
func (s *session) dropExtentBlocks(n *inode) {
	s.cachedExtentBlockCount.Add(-int64(len(n.extentBlocks)))
	n.extentBlocks = nil
}
