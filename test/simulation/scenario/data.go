package scenario

import (
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/atime"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// largeLength fills enough chunks for a background disk write.
const largeLength = 18 * meta.ChunkSize

func (c *client) drawLength() uint64 {
	if c.maxLength > meta.ChunkSize && c.random.DrawBool(0.1) {
		return random.Choose[uint64](c.random, meta.ChunkSize, meta.ChunkSize, 2*meta.ChunkSize, 2*meta.ChunkSize, largeLength)
	}
	return uint64(c.random.DrawSize(c.maxLength/100+1, c.maxLength))
}

func (c *client) drawOffset() uint64 {
	boundary, distance := random.Choose(c.random, c.offsets...), c.drawLength()
	return random.Choose(c.random, boundary, boundary+distance, boundary-min(boundary, distance))
}

func (c *client) recordFileOperation(f *openFile, operation *model.FileOperation, result outcome) {
	operation.Process, f.hasFailed = f.name, f.hasFailed || result == failed
	if result == failed && operation.IsMutation() {
		c.markUnknown(&operation.Interval)
	}
	if result == succeeded || operation.IsUnknown {
		c.addFileOperation(f.inode, operation)
	}
}

func (c *client) invokeOnFile(f *openFile, operation *model.FileOperation, call func(context.Context) error) outcome {
	if f.paused.waitUntilOver(); operation.IsMutation() {
		defer f.kernel.startLocalChange()()
	}
	err := c.invoke(&operation.Interval, call)
	c.logf("client%d: file %x %s error=%v", c.index, f.inode, operation, err)
	return f.classify(err, operation)
}

// callFile records a call that is complete when it returns.
func (c *client) callFile(f *openFile, operation *model.FileOperation, call func(context.Context) error) outcome {
	result := c.invokeOnFile(f, operation, call)
	c.recordFileOperation(f, operation, result)
	return result
}

type readFunction func(ctx context.Context, offset uint64, destination []byte) (int, error)

func (c *client) readRange(f *openFile, offset, length uint64, read readFunction) {
	operation := &model.FileOperation{Kind: model.Read, Offset: offset, Length: length}
	c.callFile(f, operation, func(ctx context.Context) error {
		// A read must overwrite what the buffer held before, also in a hole.
		destination := append([]byte(nil), model.GetData(0, length)...)
		byteCount, err := read(ctx, offset, destination)
		operation.Data = destination[:byteCount]
		f.handle.NoteRead(atime.AllInodes)
		return err
	})
}

func (c *client) readRandomRange(f *openFile) {
	offset, length := c.drawOffset(), 2*c.drawLength()
	if c.random.DrawBool(0.3) {
		attributes, _ := c.statInode(f.inode)
		offset = attributes.Size - min(attributes.Size, length/2)
	}
	c.readRange(f, offset, length, f.handle.Read)
}

// readRepeatedly reads sequentially, which takes a shared lock and starts readahead.
func (c *client) readRepeatedly(f *openFile) {
	offset, length := c.drawOffset(), c.drawLength()/8+1
	for index := uint64(0); index < 12 && !f.hasFailed; index++ {
		c.readRange(f, offset+index*length, length, f.handle.Read)
	}
}

func (c *client) seekBoundary(f *openFile) {
	c.findBoundary(f, random.Choose(c.random, model.SeekData, model.SeekHole), c.drawOffset())
}

// findBoundary returns model.NoOffset if the call fails.
func (c *client) findBoundary(f *openFile, kind model.FileKind, offset uint64) uint64 {
	operation := &model.FileOperation{Kind: kind, Offset: offset, Result: model.NoOffset}
	c.callFile(f, operation, func(ctx context.Context) error {
		boundary, err := f.handle.FindBoundary(ctx, offset, kind == model.SeekData)
		if err == nil {
			operation.Result = boundary
		} else if errors.Is(err, syscall.ENXIO) {
			return nil
		}
		return err
	})
	return operation.Result
}

func (c *client) newWrite(kind model.FileKind, offset, length uint64) *model.FileOperation {
	return &model.FileOperation{Kind: kind, Offset: offset, Length: length, Source: c.random.Uint64N(model.PoolSize - length)}
}

// writeBatch makes a few writes, with reads and truncations in between, and then saves them.
func (c *client) writeBatch(f *openFile, kind model.FileKind) {
	if !f.isWritable {
		return
	}
	var writes, truncations []*model.FileOperation
	var previous *model.FileOperation
	isLockLost := f.lock != nil && c.isRevoked(f.lock.incarnation)
	for remaining := random.Choose(c.random, 1, 1, 2, 3); remaining > 0 && !f.hasFailed; remaining-- {
		write := c.newWrite(kind, c.drawOffset(), c.drawLength())
		options := vfs.WriteOptions{IsAppend: kind == model.Append, IsSynchronous: c.random.DrawBool(0.1)}
		result := c.invokeOnFile(f, write, func(ctx context.Context) error {
			return f.handle.Write(ctx, write.Offset, model.GetData(write.Source, write.Length), options)
		})
		if result == interrupted {
			continue
		}
		write.Previous, write.BufferedAt, f.hasFailed = previous, write.Return, result == failed
		writes, previous = append(writes, write), write
		switch c.random.IntN(10) {
		case 0, 1:
			c.readRandomRange(f)
		case 2:
			truncations = append(truncations, c.truncateFile(f, write))
		case 3, 4:
			c.waitBetweenCalls()
		}
	}
	if c.saveWrites(f, writes) != succeeded {
		for _, truncation := range truncations {
			truncation.Previous = nil
		}
	} else if isLockLost && len(writes) > 0 {
		c.failf("client%d saved writes to %x after its advisory lock was lost", c.index, f.inode)
	}
}

// saveWrites calls fsync, or close on a duplicate descriptor, and records the writes.
func (c *client) saveWrites(f *openFile, writes []*model.FileOperation) outcome {
	var interval model.Interval
	result := interrupted
	for result == interrupted {
		f.paused.waitUntilOver()
		err := c.invoke(&interval, func(ctx context.Context) error {
			if c.random.DrawBool(0.5) {
				return f.handle.Sync(ctx)
			}
			return f.handle.Flush(ctx, 0)
		})
		c.logf("client%d: %v sync %x error=%v", c.index, interval, f.inode, err)
		result = f.classify(err, callName("sync"))
	}
	if f.hasFailed {
		result = failed
	}
	for _, write := range writes {
		write.Return = interval.Return
		c.recordFileOperation(f, write, result)
	}
	f.hasFailed = result == failed
	return result
}

func (c *client) truncateFile(f *openFile, previous *model.FileOperation) *model.FileOperation {
	operation := &model.FileOperation{Kind: model.Truncate, Offset: c.drawOffset(), Previous: previous}
	c.callFile(f, operation, func(ctx context.Context) error {
		_, err := f.fs.SetAttributes(ctx, f.inode, vfs.AttributeChange{Size: &operation.Offset})
		return err
	})
	return operation
}

func (c *client) allocateRange(f *openFile) {
	if !f.isWritable {
		return
	}
	operation := &model.FileOperation{Kind: random.Choose(c.random, model.PunchHole, model.ZeroRange, model.Extend), Offset: c.drawOffset(), Length: c.drawLength()}
	if operation.Kind == model.PunchHole && c.random.DrawBool(0.3) {
		operation.Length += c.drawOffset()
	}
	result := c.callFile(f, operation, func(ctx context.Context) error {
		return f.handle.Allocate(ctx, operation.Offset, operation.Length,
			vfs.AllocateOptions{KeepsSize: operation.Kind == model.PunchHole, Releases: operation.Kind == model.PunchHole, Zeroes: operation.Kind != model.Extend})
	})
	if result != interrupted && c.isVolumeSmall && operation.Kind != model.Extend {
		c.recordPartialZeroing(f, operation, result)
	}
}

// recordPartialZeroing adds the optional first step of a call. On a full volume, that frees the chunks before the last one of
// the range, to get blocks for a copy of the last.
func (c *client) recordPartialZeroing(f *openFile, call *model.FileOperation, result outcome) {
	end := call.Offset + call.Length
	if lastChunkStart := end / meta.ChunkSize * meta.ChunkSize; call.Offset < lastChunkStart && lastChunkStart < end {
		step := &model.FileOperation{Interval: call.Interval, Kind: model.PunchHole, Offset: call.Offset, Length: lastChunkStart - call.Offset}
		step.IsUnknown = true
		c.recordFileOperation(f, step, result)
	}
}
