package volume

import (
	"context"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// maxSampledChecksums limits the memory of sampleUniqueChunks.
const maxSampledChecksums = 1 << 15

// storedChunk is a chunk that is no hole, and the key of its record or snapshot segment.
type storedChunk struct {
	meta.Chunk
	key string
}

type chunkSequence = iter.Seq2[storedChunk, error]

// scanChunks yields the chunks of the files from firstInode on. If that is 0, it adds those of all snapshots.
func scanChunks(ctx context.Context, client *kv.Client, firstInode uint64) chunkSequence {
	var spans []kv.Span
	for _, class := range []meta.Class{meta.ClassExtentBlock, meta.ClassInode, meta.ClassAppend} {
		spans = append(spans, kv.Span{Start: class.Key(firstInode), End: class.GetSpan().End})
	}
	if firstInode == 0 {
		spans = append(spans, meta.ClassSnapshotSegment.GetSpan())
	}
	return func(yield func(storedChunk, error) bool) {
		for _, span := range spans {
			for pair, err := range client.Scan(ctx, span) {
				if err != nil {
					yield(storedChunk{}, err)
					return
				}
				for _, chunk := range decodeChunks(pair) {
					if !chunk.IsHole() && !yield(storedChunk{chunk, pair.Key}, nil) {
						return
					}
				}
			}
		}
	}
}

// decodeChunks returns nothing for a record that does not decode, which fsck reports.
func decodeChunks(pair kv.Pair) (chunks []meta.Chunk) {
	switch meta.Class(pair.Key[:min(1, len(pair.Key))]) {
	case meta.ClassInode:
		if inode, _ := meta.DecodeInode(pair); inode != nil && !inode.IsReclaimed() {
			chunks = inode.FirstExtentBlock
		}
	case meta.ClassExtentBlock:
		chunks, _ = meta.DecodeExtentBlock(pair)
	case meta.ClassAppend:
		record, _ := meta.DecodeAppend(pair)
		chunks = record.Chunks
	case meta.ClassSnapshotSegment:
		pairs, _ := meta.DecodeSegment(pair)
		for _, inner := range pairs {
			chunks = append(chunks, decodeChunks(inner)...)
		}
	default:
	}
	return chunks
}

// isCurrent reports whether the record still has the chunk. Otherwise a member may have reused its blocks.
func (c storedChunk) isCurrent(ctx context.Context, client *kv.Client) (bool, error) {
	pair, err := client.ReadKey(ctx, c.key)
	if err != nil || !pair.Exists() {
		return false, err
	}
	return slices.ContainsFunc(decodeChunks(pair), func(other meta.Chunk) bool {
		return other.Checksum == c.Checksum && slices.Equal(other.Runs, c.Runs)
	}), nil
}

// sampleUniqueChunks yields chunks whose checksum has only one location in all of chunks. It keeps the checksums below
// a limit that only decreases, so it has seen every occurrence of those that remain.
func sampleUniqueChunks(chunks chunkSequence) chunkSequence {
	type candidate struct {
		storedChunk
		isRepeated bool
	}
	return func(yield func(storedChunk, error) bool) {
		candidates, maxChecksum := map[uint32]*candidate{}, uint32(math.MaxUint32)
		for chunk, err := range chunks {
			if err != nil {
				yield(storedChunk{}, err)
				return
			} else if first := candidates[chunk.Checksum]; first != nil {
				first.isRepeated = first.isRepeated || !slices.Equal(first.Runs, chunk.Runs)
			} else if chunk.Checksum <= maxChecksum {
				candidates[chunk.Checksum] = &candidate{storedChunk: chunk}
			}
			if len(candidates) > maxSampledChecksums {
				maxChecksum /= 2
				maps.DeleteFunc(candidates, func(checksum uint32, _ *candidate) bool { return checksum > maxChecksum })
			}
		}
		for _, checksum := range slices.Sorted(maps.Keys(candidates)) {
			if sampled := candidates[checksum]; !sampled.isRepeated && !yield(sampled.storedChunk, nil) {
				return
			}
		}
	}
}
