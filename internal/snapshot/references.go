package snapshot

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// Source is a set of keys that does not change.
type Source interface {
	// Scan yields the pairs of span, which has an End, in key order. It may reuse the memory of a key and value afterwards.
	Scan(ctx context.Context, span kv.Span) iter.Seq2[kv.Pair, error]
}

// ReadKey returns the pair of one key.
func ReadKey(ctx context.Context, source Source, key string) (kv.Pair, error) {
	for pair, err := range source.Scan(ctx, kv.Span{Start: key, End: key + "\x00"}) {
		pair.Key, pair.Value = key, slices.Clone(pair.Value)
		return pair, err
	}
	return kv.Pair{}, nil
}

// References are the blocks of the linked files of a Source. They come from the extent maps and appends,
// so they do not depend on which space logs were merged.
type References struct {
	// Bitmaps has the blocks by area.
	Bitmaps map[uint64]meta.Bitmap

	volume        meta.Volume
	isUnlinked    map[uint64]bool
	inodeCount    uint64
	partialChunks partialChunkCounter
}

// FindReferences decodes every inode, extent block and append of source.
func FindReferences(ctx context.Context, source Source, volume meta.Volume) (*References, error) {
	return visitLinkedFiles(ctx, source, volume, []meta.Class{meta.ClassExtentBlock, meta.ClassAppend}, func(meta.Class, kv.Pair) error { return nil })
}

// visitLinkedFiles visits the records of linked inodes: first the inodes themselves, then those of the other classes.
func visitLinkedFiles(ctx context.Context, source Source, volume meta.Volume, classes []meta.Class, visit func(meta.Class, kv.Pair) error) (*References, error) {
	r := &References{Bitmaps: map[uint64]meta.Bitmap{}, volume: volume, isUnlinked: map[uint64]bool{}}
	r.partialChunks.files = map[uint64]*preallocatedFile{}
	classes = slices.DeleteFunc(slices.Clone(classes), func(class meta.Class) bool { return class == meta.ClassInode })
	for _, class := range slices.Insert(classes, 0, meta.ClassInode) {
		for pair, err := range source.Scan(ctx, class.GetSpan()) {
			if err != nil {
				return nil, err
			}
			number := meta.GetKeyNumber(pair.Key, 0)
			if err := r.addPair(class, number, pair); err != nil {
				return nil, fmt.Errorf("%w; run 'leasefs fsck'", err)
			} else if r.isUnlinked[number] {
				continue
			} else if err := visit(class, pair); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

func (r *References) addPair(class meta.Class, number uint64, pair kv.Pair) error {
	if class == meta.ClassExtentBlock || class == meta.ClassAppend {
		chunks, err := records.DecodeChunks(pair)
		if err != nil || r.isUnlinked[number] {
			return err
		} else if class == meta.ClassExtentBlock {
			r.partialChunks.addExtentBlock(number, meta.GetKeyNumber(pair.Key, 1), chunks)
		}
		return r.addChunks(chunks)
	} else if class == meta.ClassSpilledRange {
		return r.partialChunks.addSpilledRange(number, pair)
	} else if class != meta.ClassInode {
		return nil
	}
	var inode meta.Inode
	if err := inode.Decode(pair); err != nil {
		return err
	} else if inode.Links == 0 {
		r.isUnlinked[number] = true
		return nil
	}
	r.inodeCount++
	r.partialChunks.addInode(number, inode.Preallocation, inode.FirstExtentBlock)
	return r.addChunks(inode.FirstExtentBlock)
}

func (r *References) addChunks(chunks []meta.Chunk) error {
	for _, chunk := range chunks {
		for _, run := range chunk.Runs {
			area := r.volume.GetArea(run.Block)
			if run.Block < r.volume.GetFirstBlock(0) || area != r.volume.GetArea(run.GetEnd()-1) {
				return fmt.Errorf("the %d blocks from %d are not within one area: %w", run.Count, run.Block, meta.ErrCorrupt)
			} else if r.Bitmaps[area] == nil {
				r.Bitmaps[area] = make(meta.Bitmap, r.volume.AreaBlocks/8)
			}
			r.Bitmaps[area].SetUsed(run.Block-r.volume.GetFirstBlock(area), run.Count, true)
		}
	}
	return nil
}
