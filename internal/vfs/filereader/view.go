package filereader

import (
	"context"
	"fmt"
	"syscall"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/chunkcache"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// TryReadCompacted reports whether it filled destination from the compacted part of a file in shared append
// mode. No append changes that part, so it neither publishes nor lists any.
func (r *Reader) TryReadCompacted(ctx context.Context, n *metacache.Inode, offset uint64, destination []byte) bool {
	end := offset + uint64(len(destination))
	isCompacted := func(record *meta.Inode) bool { return record != nil && record.SharedAppend && end <= record.Size }
	if !isCompacted(n.GetRecord()) {
		return false
	}
	hold := r.config.Horizon.Acquire()
	defer r.config.Horizon.Release(hold)
	v, err := r.config.Table.ReadPartialView(ctx, n, offset/meta.ExtentBlockSize, meta.CountExtentBlocks(end), false)
	if err != nil || !isCompacted(v.Record) {
		return false
	}
	_, err = r.ReadFromView(ctx, v, offset, destination)
	return err == nil
}

// ClampToSize returns the part of destination, which lies at offset, that is within a file of size bytes.
func ClampToSize(destination []byte, offset, size uint64) []byte {
	return destination[:min(uint64(len(destination)), size-min(offset, size))]
}

// copyOverlap copies the part of source, which lies at sourceOffset in the file, that falls within
// destination, which lies at offset.
func copyOverlap(destination []byte, offset uint64, source []byte, sourceOffset uint64) {
	if sourceOffset >= offset {
		copy(destination[min(sourceOffset-offset, uint64(len(destination))):], source)
	} else {
		copy(destination, source[min(offset-sourceOffset, uint64(len(source))):])
	}
}

// copyChunk is copyOverlap for the chunk at index, whose bytes after data are zeros.
func copyChunk(destination []byte, offset uint64, data []byte, index uint64) {
	start := index * meta.ChunkSize
	copyOverlap(destination, offset, data, start)
	getPosition := func(fileOffset uint64) uint64 { return min(max(fileOffset, offset)-offset, uint64(len(destination))) }
	clear(destination[getPosition(start+uint64(len(data))):getPosition(start+meta.ChunkSize)])
}

// ReadChunks reads chunks of the inode number. The caller holds the horizon or the exclusive lock. A fence does
// not stop reads, so the blocks are known not to have been reused only if the incarnation is still valid.
func (r *Reader) ReadChunks(ctx context.Context, number uint64, chunks []meta.Chunk) (chunkio.Contents, error) {
	return r.runRead(ctx, number, func() (chunkio.Contents, error) {
		return chunkio.ReadWithRetry(ctx, r.incarnation.Lifetime, r.config.Disk, chunks)
	})
}

func (r *Reader) runRead(ctx context.Context, number uint64, read func() (chunkio.Contents, error)) (chunkio.Contents, error) {
	start := r.incarnation.Now()
	r.incarnation.DiskOutage.BeginRequest(start)
	contents, readErr := read()
	r.incarnation.DiskOutage.EndRequest(start, r.incarnation.Now(), false) // A failing read is repeated for longer than outage.StallTimeout.
	if err := r.incarnation.WaitUntilValid(ctx); err != nil {
		contents.Release()
		return chunkio.Contents{}, err
	}
	if readErr != nil {
		readErr = fmt.Errorf("%s: %w", r.describeFile(ctx, number), readErr)
	}
	return contents, readErr
}

// ReadFromView reads the published version of a file without a lock, and caches nothing. The caller
// holds the horizon from before it read v.
func (r *Reader) ReadFromView(ctx context.Context, v *metacache.View, offset uint64, destination []byte) (int, error) {
	chunks, version := make([]meta.Chunk, 0, 1), r.getVersion(v.Record)
	chunkOffsets := make([]uint64, 0, 1)
	compacted := ClampToSize(destination, offset, v.Record.Size)
	first, end := meta.GetChunkRange(offset, len(compacted))
	for index := first; index < end; index++ {
		chunk := v.GetExtentBlock(index / meta.ChunksPerExtentBlock).GetChunk(index)
		if chunk.ValidLength < meta.ChunkSize {
			copyChunk(compacted, offset, nil, index)
		}
		copyRetained := func(data []byte) { copyOverlap(compacted, offset, data, index*meta.ChunkSize) }
		if !chunk.IsHole() && (version == chunkcache.Version{} || !r.config.Chunks.UseRetainedChunk(version, index, copyRetained)) {
			chunks, chunkOffsets = append(chunks, chunk), append(chunkOffsets, index*meta.ChunkSize)
		}
	}
	size := v.Record.Size
	for _, appended := range v.Appends {
		for _, chunk := range appended.Chunks {
			if size < offset+uint64(len(destination)) && size+uint64(chunk.ValidLength) > offset {
				chunks, chunkOffsets = append(chunks, chunk), append(chunkOffsets, size)
			}
			size += uint64(chunk.ValidLength)
		}
	}
	if destination = ClampToSize(destination, offset, size); len(chunks) == 0 {
		if err := r.incarnation.WaitUntilValid(ctx); err != nil { // The caller's advisory lock may have passed on before v was read.
			return 0, err
		}
		return len(destination), nil
	}
	contents, err := r.ReadChunks(ctx, v.Record.Number, chunks)
	if err != nil {
		return 0, err
	}
	defer contents.Release()
	for position, data := range contents.Data {
		copyOverlap(destination, offset, data, chunkOffsets[position])
	}
	return len(destination), nil
}

// describeFile names an inode in an error. It adds the path from the root of the volume, unless the file is unlinked
// or has hard links.
func (r *Reader) describeFile(ctx context.Context, number uint64) string {
	var path string
	for ancestor := number; ancestor != meta.RootInode; {
		pair, readErr := r.incarnation.Client.ReadKey(ctx, meta.ClassInode.Key(ancestor))
		record, err := metacache.DecodeLiveInode(pair)
		if readErr != nil || err != nil || record.Name == "" || len(path) > syscall.PathMax {
			return fmt.Sprintf("inode %d", number)
		}
		path, ancestor = "/"+record.Name+path, record.Parent
	}
	return fmt.Sprintf("file %q (inode %d)", path, number)
}
