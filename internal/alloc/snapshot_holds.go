package alloc

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	segmentsPerDeletion = 64
	holdKeysPerRead     = 1024
	// maxEditTime is how long edits of holds may keep the merges from completing.
	maxEditTime = time.Second
)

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
	var pacer wait.Pacer
	editStart, conflictCount := time.Now(), 0
	for areas := range slices.Chunk(slices.Sorted(maps.Keys(bitmaps)), areasPerOperation) {
		if time.Since(editStart) > maxEditTime {
			if err := e.yieldToMerger(ctx); err != nil {
				return err
			}
			editStart = time.Now()
		}
		err := e.retryEdit(ctx, &pacer, &conflictCount, func(editor HoldEditor) error { return editor.trySetHolds(ctx, id, areas, bitmaps) })
		if err != nil {
			return err
		}
		hook.Pause(hook.AfterSnapshotHolds)
	}
	return nil
}

func runPaced(ctx context.Context, pacer *wait.Pacer, step func() error) error {
	return kv.RetryConflicts(func() error { return pacer.RunStep(ctx, step) })
}

// yieldToMerger waits until a merge has had time to begin, and then while it commits, up to maxFreeDelay.
func (e HoldEditor) yieldToMerger(ctx context.Context) error {
	var stateRevision int64
	for delay, start := MergeInterval, time.Now(); time.Since(start) < maxFreeDelay; delay = MergeInterval / 2 {
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
		pair, err := e.Client.ReadKey(ctx, meta.ClassMergeState.Key())
		if err != nil || pair.ModRevision == stateRevision {
			return err
		}
		stateRevision = pair.ModRevision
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
		area.setHold(operation, meta.ClassSnapshotHold.Key(area.index, id), bitmaps[area.index])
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
		if err := e.RemoveHolds(ctx, record.ID, nil); err != nil {
			return err
		} else if err := e.removeMetadata(ctx, record.ID); err != nil {
			return err
		}
	}
	return nil
}

// RemoveHolds removes the holds of a snapshot, except in the areas of kept.
func (e HoldEditor) RemoveHolds(ctx context.Context, id uint64, kept map[uint64]meta.Bitmap) error {
	bitmaps := map[uint64]meta.Bitmap{}
	var pacer wait.Pacer
	for remaining, hasMore := meta.ClassSnapshotHold.GetSpan(), true; hasMore; {
		var state kv.Snapshot
		err := pacer.RunStep(ctx, func() (err error) {
			state, err = e.Client.ReadAlone(ctx, kv.Query{Span: remaining, Limit: holdKeysPerRead, KeysOnly: true})
			return err
		})
		if err != nil {
			return err
		}
		for _, pair := range state.Results[0].Pairs {
			if area := meta.GetKeyNumber(pair.Key, 0); meta.GetKeyNumber(pair.Key, 1) == id && kept[area] == nil {
				bitmaps[area] = nil
			}
			remaining = remaining.After(pair.Key)
		}
		hasMore = state.Results[0].More
	}
	return e.SetHolds(ctx, id, bitmaps)
}

// removeMetadata deletes the record together with the last segments.
func (e HoldEditor) removeMetadata(ctx context.Context, id uint64) error {
	var pacer wait.Pacer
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
		err = runPaced(ctx, &pacer, func() error {
			_, err := e.Commit(operation.Clone())
			return err
		})
		if err != nil || !page.More {
			return err
		}
	}
}
