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
func MayHaveLostWrites(ctx context.Context, client *kv.Client, stamp meta.GenerationStamp) (bool, error) {
	state, results, err := meta.ReadVolumeState(ctx, client, kv.Get(meta.ClassGeneration.Key()), kv.List(meta.ClassTombstone.Key()))
	if err != nil {
		return false, err
	}
	generation, _ := meta.DecodeNumber(results[0].GetFirst().Value)       // A counter that does not decode counts as 0.
	if stamp.Generation > generation || state.Volume.FormatVersion == 1 { // Version 1 has no stamps.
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
