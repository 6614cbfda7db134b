package alloc

import (
	"context"
	"maps"
	"slices"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const segmentsPerDeletion = 64

// HoldEditor adds and removes the holds of snapshots. A held block is not allocated, whatever its bitmap says.
//
// Like a merge, each transaction requires and rewrites the merge state, so the usage counts stay exact.
type HoldEditor struct {
	Client *kv.Client
	Volume meta.Volume
	// Commit must exclude offline commands. It may return kv.ErrConflict for an operation that took effect.
	Commit func(*kv.Operation) (int64, error)
}

// SetHolds replaces the holds of a snapshot in the areas of bitmaps. A nil bitmap removes the hold.
func (e HoldEditor) SetHolds(ctx context.Context, id uint64, bitmaps map[uint64]meta.Bitmap) error {
	for areas := range slices.Chunk(slices.Sorted(maps.Keys(bitmaps)), areasPerOperation) {
		if err := kv.RetryConflicts(func() error { return e.trySetHolds(ctx, id, areas, bitmaps) }); err != nil {
			return err
		}
		hook.Pause(hook.AfterSnapshotHolds)
	}
	return nil
}

func (e HoldEditor) trySetHolds(ctx context.Context, id uint64, areas []uint64, bitmaps map[uint64]meta.Bitmap) error {
	statePair, err := e.Client.ReadKey(ctx, meta.ClassMergeState.Key())
	if err != nil {
		return err
	}
	m := &merge{client: e.Client, commitOperation: e.Commit, volume: e.Volume, stateRevision: statePair.ModRevision}
	if m.state, err = meta.DecodeMergeState(statePair); err != nil {
		return err
	}
	return m.updateAreas(ctx, areas, func(operation *kv.Operation, area *areaRecords) {
		key := meta.ClassSnapshotHold.Key(area.index, id)
		area.holds = slices.DeleteFunc(area.holds, func(pair kv.Pair) bool { return pair.Key == key })
		if bitmaps[area.index] == nil {
			operation.Delete(key)
			return
		}
		value := meta.EncodeHold(bitmaps[area.index])
		area.holds = append(area.holds, kv.Pair{Key: key, Value: value})
		operation.Put(key, value)
	})
}

// SweepSnapshots removes the snapshots that were deleted, or whose creator has failed.
func (e HoldEditor) SweepSnapshots(ctx context.Context) error {
	state, err := e.Client.Read(ctx, kv.List(meta.ClassSnapshot.Key()), kv.List(meta.ClassSnapshotCreator.Key()))
	if err != nil {
		return err
	}
	_, abandoned := meta.PartitionSnapshots(state.Results[0].Pairs, state.Results[1].Pairs)
	for _, record := range abandoned {
		if err := e.removeHolds(ctx, record.ID); err != nil {
			return err
		} else if err := kv.RetryConflicts(func() error { return e.removeMetadata(ctx, record.ID) }); err != nil {
			return err
		}
	}
	return nil
}

func (e HoldEditor) removeHolds(ctx context.Context, id uint64) error {
	bitmaps := map[uint64]meta.Bitmap{}
	for pair, err := range e.Client.Scan(ctx, meta.ClassSnapshotHold.GetSpan()) {
		if err != nil {
			return err
		} else if meta.GetKeyNumber(pair.Key, 1) == id {
			bitmaps[meta.GetKeyNumber(pair.Key, 0)] = nil
		}
	}
	return e.SetHolds(ctx, id, bitmaps)
}

// removeMetadata deletes the record together with the last segments.
func (e HoldEditor) removeMetadata(ctx context.Context, id uint64) error {
	for remaining := meta.ClassSnapshotSegment.GetSpan(id); ; {
		state, err := e.Client.ReadAlone(ctx, kv.Query{Span: remaining, Limit: segmentsPerDeletion, KeysOnly: true})
		if err != nil {
			return err
		}
		var operation kv.Operation
		page, deleted := state.Results[0], remaining
		if page.More {
			remaining = remaining.After(page.Pairs[len(page.Pairs)-1].Key)
			deleted.End = remaining.Start
		} else {
			operation.Delete(meta.ClassSnapshot.Key(id))
		}
		operation.DeleteSpan(deleted)
		hook.Pause(hook.BeforeSnapshotSegments)
		if _, err := e.Commit(&operation); err != nil || !page.More {
			return err
		}
	}
}
