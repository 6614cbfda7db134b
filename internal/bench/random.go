package bench

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"
)

// Random reads and overwrites random 4 KiB pages of one large file on the first mount, with fsync
// after each write. It reads again after the writes, then verifies the file on the next mount.
type Random struct {
	Size        int64
	WorkerCount int
}

func (Random) getName() string { return "random" }

func (r Random) validate() error {
	return checkRequirements(
		requireMultiple("size", r.Size, blockSize),
		requireRange("workers", r.WorkerCount, 1, blockSize/pageSize),
	)
}

func (r Random) execute(ctx context.Context, current *run) error {
	if err := current.createData(ctx, r.Size); err != nil {
		return err
	}
	return r.accessPages(ctx, current, 0)
}

// accessPages runs the random phases on the file dataName, which has content key 0.
func (r Random) accessPages(ctx context.Context, current *run, flags int) error {
	// keys holds the content key of each page. Worker w owns the pages w modulo WorkerCount.
	keys := make([]uint64, r.Size/pageSize)
	for phaseIndex, name := range []string{"read-4k", "write-4k", "reread-4k"} {
		err := current.runClosedLoop(ctx, name, r.WorkerCount, func(workerIndex int, repeat repeatFunc) error {
			return withFile(current.getPath(0, dataName), unix.O_RDWR|flags, func(opened file) error {
				random, buffer := current.newRandom(phaseIndex*r.WorkerCount+workerIndex), current.content.acquireBuffer()
				defer current.content.releaseBuffer(buffer)
				var writeErr error
				repeat(0, func() (int64, error) {
					page := random.IntN(len(keys)/r.WorkerCount)*r.WorkerCount + workerIndex
					offset, data := int64(page)*pageSize, buffer[:pageSize]
					if name != "write-4k" {
						return pageSize, current.content.verifyRange(opened, keys[page], offset, data)
					}
					keys[page] = random.Uint64()
					current.content.copyBytes(data, keys[page], offset)
					writeErr = opened.writeAtAndSync(data, offset, true)
					return pageSize, writeErr
				})
				if writeErr != nil {
					return errors.Join(errUnknownContent, writeErr)
				}
				return nil
			})
		})
		if err != nil {
			return err
		}
	}
	current.verifyBlocks(ctx, current.getNextMount(0), dataName, pageSize, keys)
	return nil
}

// Disk is the reference for the data workloads: O_DIRECT transfers on a temporary file, in a
// directory on the local file system that holds the shared disk file.
type Disk struct {
	Random
	CallSize int64
}

func (Disk) getName() string { return "disk" }

func (d Disk) validate() error {
	return errors.Join(d.Random.validate(), checkRequirements(
		requireCallSize(d.CallSize),
		requireAtLeast("size", d.Size, d.CallSize*int64(d.WorkerCount)),
	))
}

func (d Disk) execute(ctx context.Context, current *run) error {
	getPart := func(workerIndex int, key uint64) transfer {
		getOffset := func(index int) int64 { return d.Size / d.CallSize * int64(index) / int64(d.WorkerCount) * d.CallSize }
		return transfer{
			name: dataName, key: key, start: getOffset(workerIndex), end: getOffset(workerIndex + 1),
			callSize: d.CallSize, flags: unix.O_DIRECT,
		}
	}
	// The first pass allocates the file, and the second overwrites allocated blocks with content key 0.
	for pass, name := range []string{"create", OperationWrite} {
		writes := current.startPhase(name)
		if err := runWorkers(d.WorkerCount, func(workerIndex int) error {
			return current.writeRange(ctx, writes, getPart(workerIndex, uint64(1-pass)))
		}); err != nil {
			return err
		}
	}
	reads := current.startPhase(OperationRead)
	err := runWorkers(d.WorkerCount, func(workerIndex int) error {
		current.readRange(ctx, reads, getPart(workerIndex, 0), d.Size)
		return nil
	})
	return errors.Join(err, d.accessPages(ctx, current, unix.O_DIRECT))
}
