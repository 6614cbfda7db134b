package membership

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
)

// recoveryGenerationStep exceeds the lead of any store over the disk. A member whose stamps fail still
// commits a generation each second.
const recoveryGenerationStep = 1 << 32

// ErrConcurrentJoin reports a node that the next attempt of a recovery fences.
var ErrConcurrentJoin = errors.New("a node has joined another copy of the key store during the recovery")

// DiskWriter durably writes whole blocks of the volume's disk.
type DiskWriter interface {
	WriteAt(buffer []byte, offset int64) error
}

// SupersedeStoreCopies stamps the disk with a generation that no copy of the store has, and returns it. After a
// success no node of any copy can write data, until the caller commits that generation to its own store.
// The store must have storedGeneration and no member. fenced are the members that the caller has just fenced.
//
// The store keeps storedGeneration until that commit, so after an error it still needs a recovery, which finds the same slots.
func SupersedeStoreCopies(ctx context.Context, config Config, volume meta.Volume, storedGeneration uint64, fenced []Member) (uint64, error) {
	stamp, err := ReadStamp(ctx, config.Disk, volume)
	if err != nil {
		return 0, err
	}
	stamp.Generation = max(stamp.Generation, storedGeneration) + recoveryGenerationStep
	// A node that has checked the previous stamp can still overwrite one slot, so all of them get the new one.
	blocks := disk.AllocateAligned(meta.StampLength)
	for offset := 0; offset < len(blocks); offset += disk.BlockSize {
		copy(blocks[offset:], volume.EncodeStamp(stamp))
	}
	if err := writeRecoveryStamps(ctx, config, blocks); err != nil {
		return 0, fmt.Errorf("write generation %d to the disk: %w", stamp.Generation, err)
	}
	slots, err := ReadOpenSlots(ctx, config.Disk, volume, storedGeneration)
	if err != nil {
		return 0, err
	}
	for _, slot := range slots {
		if tombstone, err := config.Client.ReadKey(ctx, meta.ClassTombstone.Key(slot.Incarnation)); err != nil {
			return 0, err
		} else if !tombstone.Exists() {
			return 0, fmt.Errorf("%w: node %q, incarnation %d", ErrConcurrentJoin, slot.NodeName, slot.Incarnation)
		}
	}
	return stamp.Generation, CheckNoUnrecordedNodes(ctx, config, fenced)
}

// writeRecoveryStamps attaches only if the disk rejects this host's writes, because the fence agent may not know the host.
func writeRecoveryStamps(ctx context.Context, config Config, blocks []byte) error {
	directErr := config.RecoveryDisk.WriteAt(blocks, meta.StampOffset)
	if directErr == nil {
		return nil
	}
	writer, err := attachToDisk(ctx, config, 0)
	if err != nil {
		return fmt.Errorf("%w; attach to the disk: %w", directErr, err)
	}
	return errors.Join(writer.Write(meta.StampOffset, [][]byte{blocks}), writer.Close())
}
