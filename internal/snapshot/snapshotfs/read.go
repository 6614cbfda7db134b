package snapshotfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
)

var errIncompleteFile = errors.New("the file is incomplete, because its writer had failed before the snapshot")

// incompleteFile is the handle of an incomplete output. Other files have the handle 0.
type incompleteFile struct{}

// Flush reports the file to a program that drops the error of a read, as tar does in its search for holes.
func (*incompleteFile) Flush(context.Context) syscall.Errno { return syscall.EIO }

// fillChecker fails a page fill that reaches the unreadable bytes of an incomplete output. The kernel would take a short one for the end of the file.
type fillChecker struct{ fuse.RawFileSystem }

func (c fillChecker) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	result, status := c.RawFileSystem.Read(cancel, in, buffer)
	if status.Ok() && in.Fh != 0 && in.ReadFlags&fuse.READ_LOCKOWNER == 0 && result.Size() < int(in.Size) {
		return nil, fuse.EIO
	}
	return result, status
}

// extent is a chunk at its offset in the file.
type extent struct {
	offset uint64
	chunk  meta.Chunk
}

func (n *node) loadAppends(ctx context.Context) error {
	var appends []meta.Append
	for pair, err := range n.reader.Scan(ctx, meta.ClassAppend.GetSpan(n.record.Number)) {
		if err != nil {
			return err
		}
		appended, err := meta.DecodeAppend(pair)
		if err != nil {
			return err
		}
		appends = append(appends, appended)
	}
	slices.SortStableFunc(appends, func(x, y meta.Append) int { return cmp.Compare(x.Revision, y.Revision) })
	for _, appended := range appends {
		n.record.ModifyTime, n.record.ChangeTime = appended.AdvanceTimes(n.record.ModifyTime, n.record.ChangeTime)
		for _, chunk := range appended.Chunks {
			n.appends = append(n.appends, extent{n.size, chunk})
			n.size += uint64(chunk.ValidLength)
		}
	}
	return nil
}

func (n *node) Open(_ context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		return nil, 0, syscall.EROFS
	}
	if limit, isLimited := completeness.GetReadLimit(n.record, false); isLimited && limit == 0 {
		return nil, 0, n.reportError(errIncompleteFile)
	} else if isLimited {
		return &incompleteFile{}, fuse.FOPEN_DIRECT_IO, 0 // The page cache cannot hold a partial page before the end of the file.
	}
	return nil, fuse.FOPEN_KEEP_CACHE, 0
}

// Fsync succeeds for files and directories, as on a local file system that is mounted read-only.
func (*node) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

func (n *node) Read(request context.Context, _ fs.FileHandle, destination []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	ctx, cancel := n.watchCaller(request)
	defer cancel()
	end := n.size
	if limit, isLimited := completeness.GetReadLimit(n.record, false); isLimited {
		if end = min(end, limit); uint64(offset) >= end {
			return nil, n.reportError(errIncompleteFile)
		}
	}
	start := min(uint64(offset), end)
	destination = destination[:min(uint64(len(destination)), end-start)]
	if err := n.readRange(ctx, destination, start); err != nil {
		return nil, n.reportError(err)
	}
	return fuse.ReadResultData(destination), 0
}

func (n *node) readRange(ctx context.Context, destination []byte, start uint64) error {
	clear(destination)
	extents, err := n.listExtents(ctx, start, start+uint64(len(destination)))
	if err != nil || len(extents) == 0 {
		return err
	}
	chunks := make([]meta.Chunk, len(extents))
	for index, current := range extents {
		chunks[index] = current.chunk
	}
	contents, err := chunkio.Read(n.device, chunks)
	if err == nil {
		for index, current := range extents {
			first := max(start, current.offset)
			copy(destination[first-start:], contents.Data[index][first-current.offset:])
		}
		contents.Release()
	}
	// The blocks of a deleted snapshot may have been reused, so this check follows the read.
	return cmp.Or(n.reader.CheckExists(ctx), err)
}

// listExtents returns those that have valid data from start to end.
func (n *node) listExtents(ctx context.Context, start, end uint64) (extents []extent, err error) {
	addIfOverlapping := func(candidate extent) {
		if max(start, candidate.offset) < min(end, candidate.offset+uint64(candidate.chunk.ValidLength)) {
			extents = append(extents, candidate)
		}
	}
	for index := start / meta.ExtentBlockSize; index*meta.ExtentBlockSize < min(end, n.record.Size); index++ {
		extentBlock, err := n.readExtentBlock(ctx, index)
		if err != nil {
			return nil, err
		}
		for position, chunk := range extentBlock {
			addIfOverlapping(extent{index*meta.ExtentBlockSize + uint64(position)*meta.ChunkSize, chunk})
		}
	}
	for _, appended := range n.appends {
		addIfOverlapping(appended)
	}
	return extents, nil
}

func (n *node) readExtentBlock(ctx context.Context, index uint64) (meta.ExtentBlock, error) {
	if index == 0 {
		return n.record.FirstExtentBlock, nil
	}
	pair, err := snapshot.ReadKey(ctx, n.reader, meta.ClassExtentBlock.Key(n.record.Number, index))
	if err != nil || !pair.Exists() {
		return nil, err
	}
	return meta.DecodeExtentBlock(pair)
}
