package membership

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// recoveryGenerationStep exceeds the lead of any store over the disk. A member whose stamps fail still
// commits a generation each second.
const recoveryGenerationStep = 1 << 32

// ErrConcurrentJoin reports a node that the next attempt of a recovery fences.
var ErrConcurrentJoin = errors.New("a node has joined another copy of the key store during the recovery")

// ErrConcurrentRecovery reports that the recovery of another copy of the store has taken over the disk.
var ErrConcurrentRecovery = errors.New("another copy of the key store is being recovered on the same disk")

// DiskWriter durably writes whole blocks of the volume's disk.
type DiskWriter interface {
	WriteAt(buffer []byte, offset int64) error
}

// SupersedeStoreCopies records the new volume.RecoveryID on the disk, stamps it with a generation that no copy of the store has, and
// returns that. After a success no node of any copy can write data, until the caller commits both to its own store.
// Concurrent calls for two copies can both succeed, but only the last writer of the recovery block then passes readGeneration.
// The store must have storedGeneration and no member. hasLostWrites is the result of MayHaveLostWrites.
//
// The store keeps storedGeneration until that commit, so after an error it still needs a recovery, which finds the same slots.
func SupersedeStoreCopies(ctx context.Context, config Config, volume meta.Volume, storedGeneration uint64, hasLostWrites bool) (uint64, error) {
	baseGeneration := storedGeneration
	if hasLostWrites {
		baseGeneration++ // The stamp must not give discountRecoveryStamps a proof that the disk did not have.
	}
	// A fence that cannot succeed must fail before the stamp, after which no node can mount.
	if err := fenceResumableNodes(ctx, config); err != nil {
		return 0, err
	}
	generation, err := writeRecoveryStamps(ctx, config, volume, baseGeneration)
	if err != nil {
		return 0, err
	}
	// After this check, a later writer of the recovery block reads this stamp, and so takes a higher generation.
	if recoveryID, _, err := readRecoveryID(ctx, config.Disk, volume); err != nil {
		return 0, err
	} else if recoveryID != volume.RecoveryID {
		return 0, ErrConcurrentRecovery
	}
	if err := fenceResumableNodes(ctx, config); err != nil {
		return 0, err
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
	return generation, CheckNoUnrecordedNodes(ctx, config)
}

// writeRecoveryStamps writes the recovery block and then the stamps, and returns their generation. It attaches only if the
// disk rejects this host's writes, because the fence agent may not know the host.
func writeRecoveryStamps(ctx context.Context, config Config, volume meta.Volume, baseGeneration uint64) (uint64, error) {
	writeStamps := func(writeAt func([]byte, int64) error) (uint64, error) {
		blocks := disk.AllocateAligned(disk.BlockSize)
		copy(blocks, volume.EncodeRecoveryBlock(volume.RecoveryID))
		if err := writeAt(blocks, meta.RecoveryBlockOffset); err != nil {
			return 0, fmt.Errorf("write generation and recovery ID to the disk: %w", err)
		}
		stamp, err := ReadStamp(ctx, config.Disk, volume)
		if err != nil {
			return 0, err
		}
		stamp.Generation = max(stamp.Generation, baseGeneration) + recoveryGenerationStep
		// A node that has checked the previous stamp can still overwrite one slot, so all of them get the new one.
		blocks = disk.AllocateAligned(meta.StampLength)
		for offset := 0; offset < len(blocks); offset += disk.BlockSize {
			copy(blocks[offset:], volume.EncodeStamp(stamp))
		}
		if err := writeAt(blocks, meta.StampOffset); err != nil {
			return 0, fmt.Errorf("write generation %d to the disk: %w", stamp.Generation, err)
		}
		return stamp.Generation, excludeFormat1Nodes(ctx, config.Disk, writeAt)
	}
	generation, directErr := writeStamps(config.RecoveryDisk.WriteAt)
	if directErr == nil {
		return generation, nil
	}
	writer, err := attachToDisk(ctx, config, 0)
	if err != nil {
		return 0, fmt.Errorf("%w; attach to the disk: %w", directErr, err)
	}
	generation, err = writeStamps(func(blocks []byte, offset int64) error { return writer.Write(offset, [][]byte{blocks}) })
	return generation, errors.Join(err, writer.Close())
}

// CheckNotSuperseded returns ErrStoreRestored if the disk belongs to another copy of the store since a recovery. Unlike
// CheckNotRestored it passes a store that records its restore, whose snapshots an operator lists before the recovery.
func CheckNotSuperseded(ctx context.Context, client *kv.Client, device DiskReader) error {
	state, _, err := meta.ReadVolumeState(ctx, client)
	if err != nil || state.CheckRecovered() != nil {
		return err
	}
	recoveryID, exists, err := readRecoveryID(ctx, device, state.Volume)
	if err != nil || !exists || recoveryID == state.Volume.RecoveryID {
		return err
	}
	return fmt.Errorf("%w: it has recovery ID %q, but the disk has %q; use the endpoints of the recovered store, or repeat an interrupted recovery",
		ErrStoreRestored, state.Volume.RecoveryID, recoveryID)
}
