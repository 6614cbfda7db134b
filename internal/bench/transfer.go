package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// dataName is the one file of a single-file data workload.
	dataName = "data"
	// pageSize is the size of a small read or write, and the alignment of O_DIRECT.
	pageSize = 4096
)

// errUnknownContent ends a run whose expected data depends on a write that failed.
var errUnknownContent = errors.New("a write failed, so the expected content is unknown")

func requireMultiple(name string, value, unit int64) requirement {
	return requirement{unit > 0 && value > 0 && value%unit == 0,
		fmt.Sprintf("%s is %d, must be a positive multiple of %d", name, value, unit)}
}

func requireCallSize(callSize int64) requirement {
	return requirement{callSize >= pageSize && blockSize%callSize == 0,
		fmt.Sprintf("call size is %d, must be a power of two from %d to %d", callSize, pageSize, blockSize)}
}

// transfer is the sequential I/O of one thread on the bytes of a file from start to end.
type transfer struct {
	mountIndex           int
	name                 string
	key                  uint64
	start, end, callSize int64
	// flags is 0 or O_DIRECT.
	flags int
	// schedule, if not nil, delays the read calls.
	schedule *callSchedule
}

// callSchedule gives the earliest start of each call of a thread.
type callSchedule struct{ next, interval time.Duration }

// writeRange records each write call in operation. The last sample includes fsync and close.
func (r *run) writeRange(ctx context.Context, operation *operationRecorder, part transfer) error {
	// The Go allocator aligns a buffer of this size to a page, as O_DIRECT requires.
	buffer := r.content.acquireBuffer()
	defer r.content.releaseBuffer(buffer)
	start := readClock()
	err := withFile(r.getPath(part.mountIndex, part.name), unix.O_WRONLY|unix.O_CREAT|part.flags, func(output file) error {
		for offset := part.start; ctx.Err() == nil; offset += part.callSize {
			data, isLast := r.content.getBytes(part.key, offset, part.callSize), offset+part.callSize == part.end
			if part.flags&unix.O_DIRECT != 0 {
				data = buffer[:copy(buffer, data)]
			}
			if err := output.writeAtAndSync(data, offset, isLast); err != nil || isLast {
				return err
			}
			operation.record(part.mountIndex, start, part.callSize, nil)
			start = readClock()
		}
		return nil
	})
	if ctx.Err() == nil && !operation.record(part.mountIndex, start, part.callSize, err) {
		return errUnknownContent
	}
	return ctx.Err()
}

// readRange verifies and records each read call in operation, and stops at the first failure.
func (r *run) readRange(ctx context.Context, operation *operationRecorder, part transfer, fileSize int64) {
	buffer := r.content.acquireBuffer()
	defer r.content.releaseBuffer(buffer)
	r.readInUnits(ctx, operation, part, fileSize, func(input file, offset int64) error {
		return r.content.verifyRange(input, part.key, offset, buffer[:part.callSize])
	})
}

func (r *run) readInUnits(ctx context.Context, operation *operationRecorder, part transfer, fileSize int64,
	verifyUnit func(input file, offset int64) error,
) {
	start := readClock()
	err := withFile(r.getPath(part.mountIndex, part.name), unix.O_RDONLY|part.flags, func(input file) error {
		if err := verifySize(input, fileSize); err != nil {
			return err
		}
		for offset := part.start; offset < part.end && ctx.Err() == nil; offset += part.callSize {
			if schedule := part.schedule; schedule != nil {
				r.sleepUntil(ctx, schedule.next)
				start, schedule.next = max(start, schedule.next), schedule.next+schedule.interval
			}
			if err := verifyUnit(input, offset); err != nil {
				return err
			}
			operation.record(part.mountIndex, start, min(part.callSize, part.end-offset), nil)
			start = readClock()
		}
		return nil
	})
	if err != nil {
		operation.record(part.mountIndex, start, 0, requireExistence(err))
	}
}

// verifyBlocks measures the operation "verify": a sequential read of a file in which block index,
// of unitSize bytes, has the content of keys[index].
func (r *run) verifyBlocks(ctx context.Context, mountIndex int, name string, unitSize int64, keys []uint64) {
	size, callSize := unitSize*int64(len(keys)), blockSize/unitSize*unitSize
	buffer := make([]byte, callSize)
	part := transfer{mountIndex: mountIndex, name: name, end: size, callSize: callSize}
	r.readInUnits(ctx, r.startPhase("verify"), part, size, func(input file, offset int64) error {
		data := buffer[:min(callSize, size-offset)]
		err := readExactly(input, data, offset)
		for ; err == nil && len(data) > 0; data, offset = data[unitSize:], offset+unitSize {
			err = r.content.verifyBytes(input.path, keys[offset/unitSize], offset, data[:unitSize])
		}
		return err
	})
}

// createData writes the file dataName with content key 0 on the first mount.
func (r *run) createData(ctx context.Context, size int64) error {
	return r.writeRange(ctx, r.startPhase("create"), transfer{name: dataName, end: size, callSize: blockSize})
}
