package membership

import (
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// A revocation passes on an incarnation's locks, but not what its process may still use; see meta.RetentionKind.
//
// Areas. An incarnation writes data only to unreferenced blocks of its own areas, and commits nothing without its lease.
// No other node allocates in a retained area, not even blocks that are freed there later. So a write that a fence has
// missed changes no file. Only Incarnation.Close, fence.Liveness or an operator releases areas, never a timeout.
//
// Pins. They stay until the process has pinned its open files under a new incarnation, or cannot join again.
//
// Horizon. A file that was opened in the last second before a pause has no pin, and the store cannot tell which one
// that is. So package reclaim pins each orphan that existed at the fence and had a name at the last read horizon. That ends with the pins.

// planRetention adds to the tombstone of member the records that liveness calls for.
func planRetention(ctx context.Context, client *kv.Client, operation *kv.Operation, member meta.Member, liveness fence.Liveness) error {
	victim := meta.Retention{Incarnation: member.Incarnation, NodeName: member.NodeName, FenceIdentity: member.FenceIdentity}
	if liveness.MayWrite {
		operation.Put(meta.RetainedAreas.GetKey(victim.Incarnation), victim.Encode())
	}
	if !liveness.MayRejoin {
		return nil
	}
	victim.FenceIdentity = member.GetServerIdentity()
	operation.Put(meta.RetainedPins.GetKey(victim.Incarnation), victim.Encode())
	pair, err := client.ReadKey(ctx, meta.ClassHorizon.Key(victim.Incarnation))
	if horizon, _ := meta.DecodeNumber(pair.Value); horizon != 0 { // A member that a recovery has added has none.
		victim.Horizon = int64(horizon)
		operation.Put(meta.RetainedHorizon.GetKey(victim.Incarnation), victim.Encode())
	}
	return err
}

// ListRetentions returns all records in order of kind and incarnation. One that does not decode has only those two fields.
func ListRetentions(ctx context.Context, client *kv.Client) ([]meta.Retention, error) {
	snapshot, err := client.Read(ctx, kv.List(meta.ClassRetention.Key()))
	if err != nil {
		return nil, err
	}
	return decodeRetentions(snapshot.Results[0].Pairs), nil
}

func decodeRetentions(pairs []kv.Pair) []meta.Retention {
	retentions := make([]meta.Retention, len(pairs))
	for index, pair := range pairs {
		retentions[index], _ = meta.DecodeRetention(pair) // fsck reports it.
	}
	return retentions
}

// ReleaseRetentions releases and returns the records for which isSelected reports true.
func ReleaseRetentions(ctx context.Context, client *kv.Client, isSelected func(meta.Retention) bool) ([]meta.Retention, error) {
	retentions, err := ListRetentions(ctx, client)
	if err != nil {
		return nil, err
	}
	return releaseSelected(ctx, client, retentions, isSelected)
}

// releaseSelected deletes the horizons first, because they add pins. It deletes any other record after its pins, so that a later call
// completes an interrupted one.
func releaseSelected(ctx context.Context, client *kv.Client, retentions []meta.Retention, isSelected func(meta.Retention) bool) ([]meta.Retention, error) {
	selected := slices.DeleteFunc(slices.Clone(retentions), func(retention meta.Retention) bool { return !isSelected(retention) })
	pinOwners := map[uint64]bool{}
	var horizonKeys, otherKeys []string
	for _, retention := range selected {
		if key := retention.Kind.GetKey(retention.Incarnation); retention.Kind == meta.RetainedHorizon {
			horizonKeys = append(horizonKeys, key)
		} else if otherKeys = append(otherKeys, key); retention.Kind == meta.RetainedPins {
			pinOwners[retention.Incarnation] = true
		}
	}
	apply := func(operation *kv.Operation) (int64, error) { return client.Apply(ctx, operation) }
	if err := deleteKeys(apply, horizonKeys); err != nil {
		return nil, err
	} else if err := deleteOwnedKeys(ctx, client, apply, pinKeys, pinOwners); err != nil {
		return nil, err
	} else if err := deleteKeys(apply, otherKeys); err != nil {
		return nil, err
	}
	return selected, nil
}

func deleteKeys(apply func(*kv.Operation) (int64, error), keys []string) error {
	for batch := range slices.Chunk(keys, kv.MaxWidth) {
		var operation kv.Operation
		for _, key := range batch {
			operation.Delete(key)
		}
		if _, err := apply(&operation); err != nil {
			return err
		}
	}
	return nil
}

// ReleasePins releases the pins and horizons of revoked incarnations whose process no longer relies on them.
func ReleasePins(ctx context.Context, client *kv.Client, isSelected func(incarnation uint64) bool) error {
	_, err := ReleaseRetentions(ctx, client, func(retention meta.Retention) bool {
		return retention.Kind != meta.RetainedAreas && isSelected(retention.Incarnation)
	})
	return err
}

// hasEnded reports whether this node can prove that nothing relies on retention.
func (c Config) hasEnded(retention meta.Retention) bool {
	liveness := fence.InspectLiveness(c.Fence, retention.FenceIdentity)
	if retention.Kind == meta.RetainedAreas {
		return !liveness.MayWrite
	}
	return !liveness.MayRejoin && retention.Incarnation != c.Predecessor // RevokePredecessor follows this node's own pins.
}

// releaseEnded is the coordinator's pass over the pairs of meta.ClassRetention.
func (i *Incarnation) releaseEnded(ctx context.Context, pairs []kv.Pair) error {
	_, err := releaseSelected(ctx, i.Client, decodeRetentions(pairs), i.hasEnded)
	return err
}

// Close ends the incarnation, waits for its disk writes, and records that it has left, which revokes
// its locks, pins and areas at once. The caller must have stopped answering from its caches.
func (i *Incarnation) Close(ctx context.Context) error { return i.close(ctx, fence.Liveness{}) }

// CloseForRejoin is Close that retains the pins and the read horizon, until the caller calls ReleasePins.
func (i *Incarnation) CloseForRejoin(ctx context.Context) error {
	return i.close(ctx, fence.Liveness{MayRejoin: true})
}

func (i *Incarnation) close(ctx context.Context, liveness fence.Liveness) error {
	i.end()
	i.Committer.Wait()
	i.tasks.Wait()
	err := i.Writer.Close()
	if err == nil {
		member := meta.Member{Incarnation: i.ID, NodeName: i.NodeName, FenceIdentity: i.Writer.Identity()}
		err = recordTombstone(ctx, i.Client, member, meta.TombstoneOfLeave, liveness)
	}
	if err == nil { // A fencer may have recorded the tombstone.
		_, err = ReleaseRetentions(ctx, i.Client, func(retention meta.Retention) bool {
			return retention.Incarnation == i.ID && (retention.Kind == meta.RetainedAreas || !liveness.MayRejoin)
		})
	}
	return errors.Join(err, i.revokeLeases(ctx))
}
