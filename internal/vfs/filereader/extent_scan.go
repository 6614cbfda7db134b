package filereader

import (
	"context"
	"syscall"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// VisitExtentBlocks calls visit for the stored extent blocks of record from index first up to but excluding end.
// Holes cost nothing. It returns kv.ErrConflict if record stops being the current version, but visit may replace
// *record with a version that differs in no later extent block.
func (r *Reader) VisitExtentBlocks(ctx context.Context, record *meta.Inode, first, end uint64, visit func(uint64, meta.ExtentBlock) error) error {
	n := r.config.Table.Acquire(record.Number)
	defer r.config.Table.Release(n)
	if first == 0 && end > 0 {
		if err := visit(0, record.FirstExtentBlock); err != nil {
			return err
		}
	}
	for next := max(first, 1); next < end; {
		bounded := *record
		bounded.ExtentBlockLimit = min(end, record.ExtentBlockLimit)
		extentBlocks, indexes, err := r.readNextExtentBlocks(ctx, &bounded, next)
		if err != nil || len(indexes) == 0 {
			return err
		}
		for position, index := range indexes {
			if err := visit(index, extentBlocks[position]); err != nil {
				return err
			}
			r.config.Cache.NoteProgress(n)
		}
		next = indexes[len(indexes)-1] + 1
	}
	return nil
}

// FindBoundary returns kv.ErrConflict if record stops being the current version.
func (r *Reader) FindBoundary(ctx context.Context, record *meta.Inode, offset uint64, seeksData bool) (uint64, error) {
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
			if extentBlocks, extentBlockIndexes, err = r.readNextExtentBlocks(ctx, record, extentBlockIndex); err != nil {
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

func (r *Reader) readNextExtentBlocks(ctx context.Context, record *meta.Inode, firstExtentBlock uint64) (extentBlocks []meta.ExtentBlock, indexes []uint64, err error) {
	if firstExtentBlock >= record.ExtentBlockLimit {
		return nil, nil, nil
	}
	query := metacache.ListExtentBlocks(record.Number, firstExtentBlock, record.ExtentBlockLimit)
	query.Limit = 4 * extentBlocksPerRead
	snapshot, err := r.incarnation.Client.Read(ctx, kv.Query{Span: kv.Key(meta.ClassInode.Key(record.Number)), KeysOnly: true}, query)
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

// LoadExtentBlock returns an extent block of the version in v, or kv.ErrConflict if that is no longer current.
func (r *Reader) LoadExtentBlock(ctx context.Context, v *metacache.View, index uint64) (meta.ExtentBlock, error) {
	if _, isLoaded := v.ExtentBlocks[index]; isLoaded || index == 0 || index >= v.Record.ExtentBlockLimit {
		return v.GetExtentBlock(index), nil
	}
	extentBlocks, indexes, err := r.readNextExtentBlocks(ctx, v.Record, index)
	if err != nil {
		return nil, err
	}
	v.ExtentBlocks = map[uint64]meta.ExtentBlock{index: nil}
	for position, extentBlock := range extentBlocks {
		v.ExtentBlocks[indexes[position]] = extentBlock
	}
	return v.ExtentBlocks[index], nil
}
