package vfs

import (
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// FindBoundary returns the first offset from offset on that holds data, or if not seeksData that
// lies in a hole or at the end of the file. Holes are whole chunks. It returns syscall.ENXIO if
// there is none.
func (h *Handle) FindBoundary(ctx context.Context, offset uint64, seeksData bool) (uint64, error) {
	s, err := h.getSession(ctx)
	if err != nil {
		return 0, err
	}
	if err := s.publishOwnStores(h.inode); err != nil {
		return 0, err
	}
	if err := h.publishWrites(ctx); err != nil {
		return 0, err
	}
	attributes, err := s.getAttributesWithStores(ctx, h.inode)
	if err == nil {
		err = s.WaitUntilValid(ctx) // As in readFromView.
	}
	if err != nil {
		return 0, err
	} else if err := h.CheckSeekToEnd(ctx); errors.Is(err, ErrIncompleteFile) && offset <= attributes.Size {
		if seeksData { // A copy that skips holes must reach the unreadable byte.
			return offset, nil
		}
		return attributes.Size + 1, nil
	} else if err != nil {
		return 0, err
	} else if offset >= attributes.Size {
		return 0, syscall.ENXIO
	}
	if record := h.inode.record.Load(); record.Size == attributes.Size {
		if boundary, err := s.findBoundary(ctx, record, offset, seeksData); !errors.Is(err, kv.ErrConflict) {
			return boundary, err
		}
	}
	// The file is changing. Reporting all of it as data is always right.
	if seeksData {
		return offset, nil
	}
	return attributes.Size, nil
}

// findBoundary returns kv.ErrConflict if record stops being the current version.
func (s *session) findBoundary(ctx context.Context, record *meta.Inode, offset uint64, seeksData bool) (uint64, error) {
	extentBlocks := []meta.ExtentBlock{record.FirstExtentBlock}
	extentBlockIndexes := []uint64{0}
	index, end := offset/meta.ChunkSize, (record.Size+meta.ChunkSize-1)/meta.ChunkSize
	for index < end {
		extentBlockIndex := index / meta.ChunksPerExtentBlock
		for len(extentBlocks) > 0 && extentBlockIndexes[0] < extentBlockIndex {
			extentBlocks, extentBlockIndexes = extentBlocks[1:], extentBlockIndexes[1:]
		}
		if len(extentBlocks) == 0 {
			var err error
			if extentBlocks, extentBlockIndexes, err = s.readNextExtentBlocks(ctx, record, extentBlockIndex); err != nil {
				return 0, err
			}
		}
		isStored := len(extentBlocks) > 0 && extentBlockIndexes[0] == extentBlockIndex
		switch {
		case (isStored && !extentBlocks[0].GetChunk(index).IsHole()) == seeksData:
			return max(offset, index*meta.ChunkSize), nil
		case isStored:
			index++
		case len(extentBlocks) > 0:
			index = extentBlockIndexes[0] * meta.ChunksPerExtentBlock
		default:
			index = end
		}
	}
	if seeksData {
		return 0, syscall.ENXIO
	}
	return record.Size, nil
}

func (s *session) readNextExtentBlocks(ctx context.Context, record *meta.Inode, firstExtentBlock uint64) (extentBlocks []meta.ExtentBlock, indexes []uint64, err error) {
	if firstExtentBlock >= record.ExtentBlockLimit {
		return nil, nil, nil
	}
	query := listExtentBlocks(record.Number, firstExtentBlock, record.ExtentBlockLimit)
	query.Limit = 4 * extentBlocksPerRead
	snapshot, err := s.Client.Read(ctx, kv.Query{Span: kv.Key(meta.ClassInode.Key(record.Number)), KeysOnly: true}, query)
	if err != nil {
		return nil, nil, err
	} else if snapshot.Results[0].GetFirst().ModRevision != record.Revision {
		return nil, nil, kv.ErrConflict
	}
	for _, pair := range snapshot.Results[1].Pairs {
		extentBlock, err := meta.DecodeExtentBlock(pair)
		if err != nil {
			return nil, nil, err
		}
		extentBlocks, indexes = append(extentBlocks, extentBlock), append(indexes, meta.GetKeyNumber(pair.Key, 1))
	}
	return extentBlocks, indexes, nil
}
