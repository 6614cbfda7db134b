package membership

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

var errCopiedStore = fmt.Errorf("%w: all replicas have started from copies that were taken while nodes were mounted, and none of those nodes has returned; %s",
	ErrStoreRestored, meta.RecoveryAdvice)

// CheckCopiedStore returns ErrStoreRestored if all replicas have started from copies that may lack the volume's last commits.
// It is for a process that has not used the store before, and can wait for the leases of the members.
//
// The disk proves that a copy without members is complete, because each join writes a generation. It does not cover the commits
// that members make between two generations. A member that survives the copy has seen their revisions, and its client
// refuses an older one. So the store is refused if it had members, and none of them has committed since the copy.
func CheckCopiedStore(ctx context.Context, client *kv.Client) error {
	state, _, err := meta.ReadVolumeState(ctx, client)
	if err != nil {
		return err
	} else if err := state.CheckRecovered(); err != nil { // A restore also looks like a copy, and is the more exact cause.
		return err
	}
	copyRevision, err := client.ReadCopyRevision(ctx)
	for ; err == nil && copyRevision != 0; err = wait.Sleep(ctx, HeartbeatInterval) {
		snapshot, err := client.ReadAlone(ctx, kv.List(meta.ClassMember.Key()), kv.List(meta.ClassHorizon.Key()),
			kv.Get(meta.ClassGeneration.Key()), kv.List(meta.ClassTombstone.Key()))
		if err != nil {
			return err
		} else if len(snapshot.Results[0].Pairs) == 0 {
			return checkFencesSinceCopy(copyRevision, snapshot.Results[2].GetFirst(), snapshot.Results[3].Pairs)
		}
		for _, horizon := range snapshot.Results[1].Pairs {
			if horizon.ModRevision > copyRevision {
				return nil
			}
		}
		hasLiveMember := false
		for _, member := range snapshot.Results[0].Pairs {
			isAlive, err := ReadIsAlive(ctx, client, meta.GetKeyNumber(member.Key, 0))
			if err != nil || member.CreateRevision > copyRevision {
				return err
			}
			hasLiveMember = hasLiveMember || isAlive
		}
		if !hasLiveMember {
			return errCopiedStore
		}
	}
	return err
}

// checkFencesSinceCopy fails if the fence command has removed a member of the copy. Only a surviving member, a join
// after a passed check, or a recovery advances the generation, and only a member removes tombstones.
func checkFencesSinceCopy(copyRevision int64, generation kv.Pair, tombstones []kv.Pair) error {
	isLaterFence := func(pair kv.Pair) bool {
		return pair.ModRevision > copyRevision && meta.Tombstone(pair.Value) == meta.TombstoneOfFence
	}
	if generation.ModRevision <= copyRevision && slices.ContainsFunc(tombstones, isLaterFence) {
		return errCopiedStore
	}
	return nil
}
