package bench

import (
	"context"
	"strconv"
)

// ColdRead has every mount write large files, and then reads each file once on another mount.
type ColdRead struct {
	// WorkerCount is the number of threads and files per mount.
	WorkerCount int
	// TotalSize is divided equally among the files, rounded down to a multiple of CallSize.
	TotalSize, CallSize int64
}

func (ColdRead) getName() string { return "cold-read" }

func (c ColdRead) validate() error { return checkRequirements(requireCallSize(c.CallSize)) }

func (c ColdRead) execute(ctx context.Context, current *run) error {
	if err := current.checkThreadCount(c.WorkerCount); err != nil {
		return err
	}
	fileCount := c.WorkerCount * len(current.roots)
	if err := checkRequirements(requireAtLeast("size", c.TotalSize, int64(fileCount)*c.CallSize)); err != nil {
		return err
	}
	return current.transferFiles(ctx, fileCount, c.TotalSize/int64(fileCount)/c.CallSize*c.CallSize, c.CallSize)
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
	return current.transferFiles(ctx, 1, s.Size, s.CallSize)
}

// transferFiles writes fileCount files concurrently, then reads each on the mount after its writer's.
func (r *run) transferFiles(ctx context.Context, fileCount int, size, callSize int64) error {
	getPart := func(index, mountOffset int) transfer {
		return transfer{
			mountIndex: (index + mountOffset) % len(r.roots), name: dataName + strconv.Itoa(index),
			key: uint64(index), end: size, callSize: callSize,
		}
	}
	writes := r.startPhase(OperationWrite)
	if err := runWorkers(fileCount, func(index int) error { return r.writeRange(ctx, writes, getPart(index, 0)) }); err != nil {
		return err
	}
	reads := r.startPhase(OperationRead)
	return runWorkers(fileCount, func(index int) error {
		r.readRange(ctx, reads, getPart(index, 1), size)
		return nil
	})
}
