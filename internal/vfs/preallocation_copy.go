package vfs

import (
	"context"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The first write to a reserved byte of a partly stored chunk replaces its blocks, which a snapshot may keep. A snapshot
// leaves room for that only in the ranges that precede it, so a later fallocate copies those chunks itself.

// chunksPerCopy bounds the memory, and the time between two publications.
const chunksPerCopy = 64

type indexedChunk struct {
	meta.Chunk
	index uint64
}

// listHeldPartialChunks returns the partial chunks in blocks that a snapshot holds, and the number of their blocks. It
// requires the inode's mutex and the exclusive lock.
func (s *session) listHeldPartialChunks(ctx context.Context, n *inode, blocks meta.BlockRange) (held []indexedChunk, blockCount uint64, _ error) {
	const blocksPerExtentBlock = meta.BlocksPerChunk * meta.ChunksPerExtentBlock
	record, added := n.record.Load(), meta.BlockRanges{blocks}
	hasHolds := sync.OnceValues(func() (bool, error) { return alloc.HasSnapshotHolds(ctx, s.Client) })
	reserved, err := s.storage.ReadPreallocatedRanges(ctx, record, blocks)
	if err != nil {
		return nil, 0, err
	}
	first, end := blocks.Start/blocksPerExtentBlock, (blocks.End+blocksPerExtentBlock-1)/blocksPerExtentBlock
	err = s.visitExtentBlocks(ctx, record, first, end, func(extentBlockIndex uint64, extentBlock meta.ExtentBlock) error {
		for position, chunk := range extentBlock {
			index := extentBlockIndex*meta.ChunksPerExtentBlock + uint64(position)
			if !added.IsPartialChunk(index, chunk) || reserved.IsPartialChunk(index, chunk) {
				continue
			} else if mayBeHeld, err := hasHolds(); !mayBeHeld {
				return err
			}
			heldCount, err := alloc.CountHeldBlocks(ctx, s.Client, s.fs.config.Volume, chunk.Runs)
			if err != nil {
				return err
			} else if heldCount > 0 {
				held, blockCount = append(held, indexedChunk{chunk, index}), blockCount+chunk.CountBlocks()
			}
		}
		return nil
	})
	return held, blockCount, err
}

// copyChunks publishes chunks in new blocks. It requires the inode's mutex, the exclusive lock and an unchanged buffer.
func (s *session) copyChunks(n *inode, chunks []indexedChunk) error {
	for batch := range slices.Chunk(chunks, chunksPerCopy) {
		for _, chunk := range batch {
			contents, err := s.readChunks(s.Lifetime, n.number, []meta.Chunk{chunk.Chunk})
			if err != nil {
				return err
			}
			err = s.getBuffer(n).Write(s.Lifetime, chunk.index*meta.ChunkSize, contents.Data[0])
			if contents.Release(); err != nil {
				return err
			}
		}
		if err := s.publish(n, keepLock, &kv.Operation{}); err != nil {
			return err
		}
		s.noteProgress(n)
	}
	return nil
}
