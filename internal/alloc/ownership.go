package alloc

import (
	"context"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// maxPublishedChunkCount covers the writes that the clients of 64 NBD servers remember.
const maxPublishedChunkCount = 16 << 10

// publishedChunk is the first run of the chunk at index of a file.
type publishedChunk struct {
	inode, index uint64
	run          meta.Run
	// checksum tells it from a later chunk of another node in the same blocks.
	checksum uint32
}

// NotePublication precedes the commit that makes chunk, which this incarnation has written, the one at index of inode.
func (a *Allocator) NotePublication(inode, index uint64, chunk meta.Chunk) {
	if a.stripes == nil || chunk.IsHole() {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.published) == maxPublishedChunkCount {
		a.published = a.published[1:]
	}
	a.published = append(a.published, publishedChunk{inode, index, chunk.Runs[0], chunk.Checksum})
}

// IsBlockInUse is disk.Owner.IsBlockInUse. The block is in an area that this incarnation still has, or still in the chunk that it has published.
func (a *Allocator) IsBlockInUse(ctx context.Context, offset int64, age time.Duration) (bool, error) {
	block := uint64(offset / disk.BlockSize)
	if block < a.volume.GetFirstBlock(0) {
		return false, nil
	} else if a.hasOwnedArea(a.volume.GetArea(block), age) {
		return true, nil
	}
	published, isFound := a.findPublishedChunk(block)
	if !isFound {
		return false, nil
	}
	extentBlock, err := readExtentBlock(ctx, a.incarnation.Client, published.inode, published.index/meta.ChunksPerExtentBlock)
	current := extentBlock.GetChunk(published.index)
	return current.Checksum == published.checksum && slices.Contains(current.Runs, published.run), err
}

func (a *Allocator) hasOwnedArea(index uint64, duration time.Duration) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	area := a.areas[index]
	return area != nil && a.incarnation.Now()-area.claimedAt >= duration
}

func (a *Allocator) findPublishedChunk(block uint64) (_ publishedChunk, isFound bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, chunk := range slices.Backward(a.published) {
		if chunk.run.Block <= block && block < chunk.run.GetEnd() {
			return chunk, true
		}
	}
	return publishedChunk{}, false
}

// readExtentBlock returns nil for one that is missing or does not decode, which fsck reports.
func readExtentBlock(ctx context.Context, client *kv.Client, inode, index uint64) (extentBlock meta.ExtentBlock, _ error) {
	key := meta.ClassExtentBlock.Key(inode, index)
	if index == 0 {
		key = meta.ClassInode.Key(inode)
	}
	pair, err := client.ReadKey(ctx, key)
	if err != nil || !pair.Exists() {
		return nil, err
	} else if index > 0 {
		extentBlock, _ = meta.DecodeExtentBlock(pair)
	} else if record, err := meta.DecodeInode(pair); err == nil {
		extentBlock = record.FirstExtentBlock
	}
	return extentBlock, nil
}
