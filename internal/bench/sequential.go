package bench

import (
	"context"
	"strconv"
	"time"
)

// ColdRead has every mount write large files, and then reads each file once on each of PassCount
// following mounts.
type ColdRead struct {
	// WorkerCount is the number of threads and files per mount.
	WorkerCount int
	// TotalSize is divided equally among the files, rounded down to a multiple of CallSize.
	TotalSize, CallSize int64
	PassCount           int
	// ReadRate limits the bytes read per second over all mounts. 0 means no limit.
	ReadRate int64
}

func (ColdRead) getName() string { return "cold-read" }

func (c ColdRead) validate() error {
	return checkRequirements(requireCallSize(c.CallSize), requireAtLeast("read rate", c.ReadRate, 0))
}

func (c ColdRead) execute(ctx context.Context, current *run) error {
	if err := current.checkThreadCount(c.WorkerCount); err != nil {
		return err
	}
	fileCount := c.WorkerCount * len(current.roots)
	if err := checkRequirements(requireAtLeast("size", c.TotalSize, int64(fileCount)*c.CallSize),
		requireRange("passes", c.PassCount, 1, len(current.roots))); err != nil {
		return err
	}
	return c.transferFiles(ctx, current, fileCount)
}

// Stream writes one file with one thread on the first mount, and reads it on the next.
type Stream struct {
	Size, CallSize int64
}

func (Stream) getName() string { return "stream" }

func (s Stream) validate() error {
	return checkRequirements(requireCallSize(s.CallSize), requireMultiple("size", s.Size, s.CallSize))
}

func (s Stream) execute(ctx context.Context, current *run) error {
	return ColdRead{TotalSize: s.Size, CallSize: s.CallSize, PassCount: 1}.transferFiles(ctx, current, 1)
}

// transferFiles writes fileCount files concurrently, then reads each on the mounts after its writer's.
func (c ColdRead) transferFiles(ctx context.Context, current *run, fileCount int) error {
	size := c.TotalSize / int64(fileCount) / c.CallSize * c.CallSize
	getPart := func(index, mountOffset int) transfer {
		return transfer{
			mountIndex: (index + mountOffset) % len(current.roots), name: dataName + strconv.Itoa(index),
			key: uint64(index), end: size, callSize: c.CallSize,
		}
	}
	writes := current.startPhase(OperationWrite)
	if err := runWorkers(fileCount, func(index int) error { return current.writeRange(ctx, writes, getPart(index, 0)) }); err != nil {
		return err
	}
	var callInterval time.Duration
	if c.ReadRate > 0 {
		callInterval = time.Duration(float64(time.Second) * float64(c.CallSize) * float64(fileCount) / float64(c.ReadRate))
	}
	reads, start := current.startPhase(OperationRead), readClock()
	return runWorkers(fileCount, func(index int) error {
		schedule := &callSchedule{next: start + callInterval/time.Duration(fileCount)*time.Duration(index), interval: callInterval}
		for pass := range c.PassCount {
			part := getPart(index, 1+pass)
			part.schedule = schedule
			current.readRange(ctx, reads, part, size)
		}
		return nil
	})
}
