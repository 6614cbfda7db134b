package filereader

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

// GetExtentBlock returns a published extent block. It requires the inode's mutex and a lock.
func (r *Reader) GetExtentBlock(ctx context.Context, n *File, index uint64) (meta.ExtentBlock, error) {
	record := n.inode.GetRecord()
	if index == 0 {
		return record.FirstExtentBlock, nil
	}
	if extentBlock, isCached := n.extentBlocks[index]; isCached || index >= record.ExtentBlockLimit {
		return extentBlock, nil
	}
	firstExtentBlock := index - index%extentBlocksPerRead
	v, err := r.config.Table.ReadView(ctx, n.inode, firstExtentBlock, firstExtentBlock+extentBlocksPerRead)
	if err != nil {
		return nil, err
	} else if v.Record.Revision != record.Revision {
		return nil, kv.ErrFenced // Only a fence lets a locked inode change.
	}
	extentBlocks := make(map[uint64]meta.ExtentBlock, extentBlocksPerRead)
	for extentBlockIndex := firstExtentBlock; extentBlockIndex < firstExtentBlock+extentBlocksPerRead; extentBlockIndex++ {
		extentBlocks[extentBlockIndex] = v.ExtentBlocks[extentBlockIndex]
	}
	r.cacheExtentBlocks(n, extentBlocks)
	return extentBlocks[index], nil
}

// cacheExtentBlocks requires the inode's mutex and a lock. While the node is at its limit, an inode keeps
// only the extent blocks that it added last.
func (r *Reader) cacheExtentBlocks(n *File, extentBlocks map[uint64]meta.ExtentBlock) {
	if n.extentBlocks == nil || r.cachedExtentBlockCount.Load() > r.config.MemoryLimit/memoryPerExtentBlock {
		r.dropExtentBlocks(n)
		n.extentBlocks = map[uint64]meta.ExtentBlock{}
	}
	previousCount := len(n.extentBlocks)
	maps.Copy(n.extentBlocks, extentBlocks)
	r.cachedExtentBlockCount.Add(int64(len(n.extentBlocks) - previousCount))
}

// dropExtentBlocks requires the inode's mutex.
func (r *Reader) dropExtentBlocks(n *File) {
	r.cachedExtentBlockCount.Add(-int64(len(n.extentBlocks)))
	n.extentBlocks = nil
}

// NotePublication requires the inode's Mutex and the exclusive lock. extentBlocks are those that a commit has rewritten.
func (r *Reader) NotePublication(n *File, extentBlocks map[uint64]meta.ExtentBlock) {
	if n.extentBlocks != nil {
		r.cacheExtentBlocks(n, extentBlocks)
	}
}

// DropFile requires the inode's Mutex. It drops the cached extent blocks and chunks.
func (r *Reader) DropFile(n *File) {
	r.dropExtentBlocks(n)
	r.config.Chunks.DropFile(&n.chunks)
}
