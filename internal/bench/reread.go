package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Reread has one thread on each mount read an unchanging file repeatedly: at random offsets with
// 4 KiB calls, sequentially with 1 MiB calls, and through mmap.
type Reread struct {
	Size int64
}

func (Reread) getName() string { return "reread" }

func (r Reread) validate() error {
	return checkRequirements(requireMultiple("size", r.Size, blockSize))
}

func (r Reread) execute(ctx context.Context, current *run) error {
	if err := current.createData(ctx, r.Size); err != nil {
		return err
	}
	firstReads := current.startPhase("first-read")
	err := runWorkers(len(current.roots), func(mountIndex int) error {
		current.readRange(ctx, firstReads, transfer{mountIndex: mountIndex, name: dataName, end: r.Size, callSize: blockSize}, r.Size)
		return nil
	})
	// measurePattern repeats read, whose iteration counts from 0 on each mount.
	measurePattern := func(name string, byteCount int64, read func(input file, iteration int64, buffer []byte) error) error {
		return current.runClosedLoop(ctx, name, len(current.roots), func(mountIndex int, repeat repeatFunc) error {
			return withFile(current.getPath(mountIndex, dataName), unix.O_RDONLY, func(input file) error {
				iteration, buffer := int64(-1), make([]byte, blockSize)
				repeat(mountIndex, func() (int64, error) {
					iteration++
					return byteCount, read(input, iteration, buffer)
				})
				return nil
			})
		})
	}
	return errors.Join(err,
		measurePattern("read-4k", pageSize, func(input file, iteration int64, buffer []byte) error {
			page := mixKey(current.Seed, uint64(iteration)) % uint64(r.Size/pageSize)
			return current.content.verifyRange(input, 0, int64(page)*pageSize, buffer[:pageSize])
		}),
		measurePattern("read-1m", blockSize, func(input file, iteration int64, buffer []byte) error {
			return current.content.verifyRange(input, 0, iteration*blockSize%r.Size, buffer)
		}),
		measurePattern("mmap", r.Size, func(input file, _ int64, _ []byte) error {
			return current.content.verifyMapping(input, 0, r.Size)
		}),
	)
}

// verifyMapping maps size bytes of input, compares them with sequence key and unmaps them.
func (c *content) verifyMapping(input file, key uint64, size int64) (err error) {
	data, err := unix.Mmap(input.descriptor, 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return wrapError("mmap", input.path, err)
	}
	// A page that cannot be read raises SIGBUS.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("read the mapping of %q: %v", input.path.String(), fault)
		}
		err = errors.Join(err, wrapError("munmap", input.path, unix.Munmap(data)))
	}()
	return c.verifyBytes(input.path, key, 0, data)
}
