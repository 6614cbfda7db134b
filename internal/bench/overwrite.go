package bench

import (
	"context"

	"golang.org/x/sys/unix"
)

// hotName is the one file of a contention workload.
const hotName = "hot"

// Overwrite has each mount repeatedly overwrite and fsync its own slot of one file. Another mount
// then reads the slot through a descriptor that is already open.
type Overwrite struct {
	SlotSize int64
}

func (Overwrite) getName() string { return "overwrite" }

func (o Overwrite) validate() error {
	return checkRequirements(requireRange("slot size", o.SlotSize, 1, blockSize))
}

func (o Overwrite) execute(ctx context.Context, current *run) error {
	// keys holds the content key of each slot, and is written only by the slot's worker.
	keys := make([]uint64, len(current.roots))
	if err := current.content.createFile(current.getPath(0, hotName), 0, o.SlotSize*int64(len(keys)), current.Fsync); err != nil {
		return err
	}
	err := current.runTimed(func(measured window) error {
		writes, reads := current.addOperation(OperationWrite, measured), current.addOperation(OperationRead, measured)
		return runWorkers(len(keys), func(slot int) error {
			return withFile(current.getPath(slot, hotName), unix.O_WRONLY, func(output file) error {
				return withFile(current.getPath(current.getNextMount(slot), hotName), unix.O_RDONLY, func(input file) error {
					offset, buffer := int64(slot)*o.SlotSize, make([]byte, o.SlotSize)
					for measured.isActive(ctx) {
						keys[slot] = mixKey(uint64(slot)+1, keys[slot])
						current.content.copyBytes(buffer, keys[slot], offset)
						start := readClock()
						if !writes.record(slot, start, o.SlotSize, output.writeAtAndSync(buffer, offset, true)) {
							return errUnknownContent
						}
						start = readClock()
						err := current.content.verifyRange(input, keys[slot], offset, buffer)
						reads.record(current.getNextMount(slot), start, o.SlotSize, err)
					}
					return nil
				})
			})
		})
	})
	if err == nil {
		current.verifyBlocks(ctx, 0, hotName, o.SlotSize, keys)
	}
	return err
}
