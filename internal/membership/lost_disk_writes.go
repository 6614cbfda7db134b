package membership

import (
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// MayHaveLostWrites reports whether the disk may have data blocks that were written after the state in the store. stamp is the
// disk's newest. The caller must have fenced all members, and must not have changed the volume record or the generation.
//
// From firstSlotVersion on, whoever joins writes a stamp before any data. So an equal stamp proves that a backup without members is complete.
func MayHaveLostWrites(ctx context.Context, config Config, stamp meta.GenerationStamp) (bool, error) {
	client := config.Client
	state, results, err := meta.ReadVolumeState(ctx, client, kv.Get(meta.ClassGeneration.Key()), kv.List(meta.ClassTombstone.Key()))
	if err != nil {
		return false, err
	}
	generation, _ := meta.DecodeNumber(results[0].GetFirst().Value) // A counter that does not decode counts as 0.
	if stamp.Generation, err = discountRecoveryStamps(ctx, config.Disk, state.Volume, stamp.Generation, generation); err != nil {
		return false, err
	} else if stamp.Generation > generation || state.Volume.FormatVersion == 1 { // Version 1 has no stamps.
		return true, nil
	} else if state.CheckRecovered() != nil {
		restoreRevision, err := client.ReadRestoreRevision(ctx)
		hadMembers := slices.ContainsFunc(results[1].Pairs, func(pair kv.Pair) bool {
			return pair.ModRevision > restoreRevision || meta.Tombstone(pair.Value) == meta.TombstoneOfFence
		})
		return hadMembers || stamp.Generation != generation || state.Volume.FormatVersion < firstSlotVersion, err
	} else if err = CheckCopiedStore(ctx, client); errors.Is(err, ErrStoreRestored) {
		return true, nil
	}
	return false, err
}

// discountRecoveryStamps returns storedGeneration if only recoveries, such as an interrupted attempt of the caller, have raised the
// disk's generation above it, and otherwise diskGeneration. A recovery adds recoveryGenerationStep, and a member adds 1 before it
// writes data. A recovery can overwrite the stamp of a concurrent join, but not that member's slot.
func discountRecoveryStamps(ctx context.Context, device DiskReader, volume meta.Volume, diskGeneration, storedGeneration uint64) (uint64, error) {
	if diskGeneration <= storedGeneration || (diskGeneration-storedGeneration)%recoveryGenerationStep != 0 {
		return diskGeneration, nil
	} else if slots, err := ReadOpenSlots(ctx, device, volume, storedGeneration); err != nil || len(slots) > 0 {
		return diskGeneration, err
	}
	return storedGeneration, nil
}
