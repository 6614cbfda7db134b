package alloc

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// MergeInterval is the time between the coordinator's merges.
	MergeInterval = 250 * time.Millisecond

	areasPerOperation = 48
	maxRunsPerStep    = 1 << 20
)

// merge is one pass over the space logs.
//
// Applying an allocation record takes several transactions, and a crash can leave it applied but not yet
// deleted. Applying it again is harmless as long as no later free was applied in between. So the free bound
// rises only after the frees up to it and all allocations are finished. Every transaction requires and rewrites the merge
// state, so a pass that overlaps another fails with kv.ErrConflict.
type merge struct {
	client          *kv.Client
	commitOperation func(*kv.Operation) (int64, error)
	volume          meta.Volume
	state           meta.MergeState
	stateRevision   int64
	limits          sweepLimits
	// creators are the pairs of meta.ClassSnapshotCreator.
	creators []kv.Pair
}

// sweepLimits are maxBitmapsPerPass and maxWindowRuns, except in tests.
type sweepLimits struct{ bitmapsPerPass, windowRuns int }

// Merger merges the space logs of a volume. It is not safe for concurrent use.
type Merger struct {
	incarnation *membership.Incarnation
	volume      meta.Volume
	limits      sweepLimits
	sweep       freeSweep
	// drainedBound is a revision up to which the free log is empty.
	drainedBound int64
	// pauseRevision created the last meta.ClassMergePause key, which was first seen at the boot time pausedAt.
	pauseRevision int64
	pausedAt      time.Duration
	retained      retainedCount
}

// NewMerger returns a Merger that commits as incarnation.
func NewMerger(incarnation *membership.Incarnation, volume meta.Volume) *Merger {
	return &Merger{incarnation: incarnation, volume: volume, limits: sweepLimits{maxBitmapsPerPass, maxWindowRuns}}
}

// MergeLogs applies the space logs to the bitmaps, and makes areas claimable that are released, or revoked and not retained.
func (merger *Merger) MergeLogs(ctx context.Context) error {
	incarnation, start := merger.incarnation, merger.incarnation.Now()
	safeRevision, _, err := ReadSafeRevision(ctx, incarnation.Client)
	if err != nil {
		return err
	}
	snapshot, err := incarnation.Client.Read(ctx, kv.Get(meta.ClassMergeState.Key()), kv.List(meta.ClassAreaOwner.Key()),
		kv.Query{Span: kv.Prefix(meta.ClassMember.Key()), KeysOnly: true}, kv.List(meta.ClassSnapshotCreator.Key()), kv.Get(meta.ClassMergePause.Key()),
		meta.RetainedAreas.GetQuery())
	if err != nil {
		return err
	} else if isPaused, err := merger.isPaused(snapshot.Results[4].GetFirst()); isPaused || err != nil {
		return err
	}
	safeRevision = limitFreeBound(safeRevision, snapshot.Results[3].Pairs)
	statePair := snapshot.Results[0].GetFirst()
	m := &merge{client: incarnation.Client, commitOperation: incarnation.Committer.Commit, volume: merger.volume, stateRevision: statePair.ModRevision}
	m.creators, m.limits = snapshot.Results[3].Pairs, merger.limits
	if m.state, err = meta.DecodeMergeState(statePair); err != nil {
		return err
	}
	retainedAreas := meta.FindRetainedAreas(snapshot.Results[1].Pairs, snapshot.Results[5].Pairs)
	finishedOwners, err := findFinishedOwners(snapshot.Results[1].Pairs, snapshot.Results[2].Pairs, retainedAreas)
	if err != nil {
		return err
	}
	// While the bound cannot rise, the free log grows, and another scan would find nothing to merge.
	isSwept, hasLaterFrees := true, false
	if merger.drainedBound != m.state.FreeBound || safeRevision > m.state.FreeBound {
		if merger.sweep.bound != m.state.FreeBound {
			merger.sweep = freeSweep{bound: m.state.FreeBound, startedAt: start}
		}
		if isSwept, hasLaterFrees, err = m.sweepFrees(ctx, &merger.sweep); err != nil {
			return err
		} else if isSwept {
			merger.drainedBound = m.state.FreeBound
		}
	}
	if err := m.drainAllocations(ctx, snapshot.Revision); err != nil {
		return err
	}
	for owners := range slices.Chunk(finishedOwners, kv.MaxWidth-1) {
		var operation kv.Operation
		for _, owner := range owners {
			operation.Delete(owner.Key)
		}
		if err := m.commit(&operation); err != nil {
			return err
		}
	}
	if err := m.updateRetainedBlocks(ctx, retainedAreas, &merger.retained); err != nil {
		return err
	}
	areFreesDue := hasLaterFrees && safeRevision > m.state.FreeBound && incarnation.Now()+MergeInterval >= merger.sweep.getNextStart()
	if !isSwept || (!areFreesDue && !m.startsProvisionalHolds(safeRevision)) {
		return nil
	}
	m.state.FreeBound, m.state.FreeCursor = safeRevision, m.volume.GetFirstBlock(0)
	return m.commit(&kv.Operation{})
}

func findFinishedOwners(owners, members []kv.Pair, retainedAreas map[uint64]uint64) (finished []kv.Pair, err error) {
	isMember := map[uint64]bool{}
	for _, pair := range members {
		isMember[meta.GetKeyNumber(pair.Key, 0)] = true
	}
	for _, pair := range owners {
		owner, err := meta.DecodeAreaOwner(pair)
		if err != nil {
			return nil, err
		}
		if _, isRetained := retainedAreas[meta.GetKeyNumber(pair.Key, 0)]; owner.Released || (!isMember[owner.Incarnation] && !isRetained) {
			finished = append(finished, pair)
		}
	}
	return finished, nil
}

func (m *merge) commit(operation *kv.Operation) (err error) {
	operation.RequireRevision(meta.ClassMergeState.Key(), m.stateRevision)
	operation.Put(meta.ClassMergeState.Key(), m.state.Encode())
	m.stateRevision, err = m.commitOperation(operation)
	return err
}

// allocationStep is allocation records that are applied together, with each bitmap written once.
type allocationStep struct {
	runsByArea map[uint64][]meta.Run
	runCount   int
	keys       meta.LogSpans
}

// drainAllocations applies and deletes the allocation records whose revision is at most bound.
func (m *merge) drainAllocations(ctx context.Context, bound int64) error {
	step := allocationStep{runsByArea: map[uint64][]meta.Run{}}
	for pair, err := range m.client.Scan(ctx, kv.Prefix(meta.ClassAllocationLog.Key())) {
		if err != nil {
			return err
		} else if pair.ModRevision > bound {
			continue
		}
		runs, err := m.volume.DecodeRuns(pair)
		if err != nil {
			return err
		}
		for _, run := range runs {
			area := m.volume.GetArea(run.Block)
			step.runsByArea[area] = append(step.runsByArea[area], run)
		}
		step.keys.Add(pair.Key)
		if step.runCount += len(runs); step.runCount >= maxRunsPerStep {
			if err := m.applyStep(ctx, step); err != nil {
				return err
			}
			step = allocationStep{runsByArea: map[uint64][]meta.Run{}}
		}
	}
	return m.applyStep(ctx, step)
}

func (m *merge) applyStep(ctx context.Context, step allocationStep) error {
	for areas := range slices.Chunk(slices.Sorted(maps.Keys(step.runsByArea)), m.countAreasPerOperation()) {
		if err := m.applyRuns(ctx, areas, step.runsByArea, true); err != nil {
			return err
		}
	}
	return m.deleteRecords(step.keys)
}

func (m *merge) countAreasPerOperation() int {
	writesPerArea := 1 + len(m.listProvisionalCreators())
	return max(areasPerOperation/writesPerArea, 1)
}

// applyRuns commits one transaction.
func (m *merge) applyRuns(ctx context.Context, areas []uint64, runsByArea map[uint64][]meta.Run, isUsed bool) error {
	return m.updateAreas(ctx, areas, func(operation *kv.Operation, area *areaRecords) {
		m.addProvisionalHolds(operation, area)
		for _, run := range runsByArea[area.index] {
			area.bitmap.SetUsed(run.Block-m.volume.GetFirstBlock(area.index), run.Count, isUsed)
		}
		if area.bitmap.CountUsed() == 0 {
			operation.Delete(meta.ClassAreaBitmap.Key(area.index))
		} else {
			operation.Put(meta.ClassAreaBitmap.Key(area.index), area.bitmap)
		}
	})
}

func (m *merge) deleteRecords(keys meta.LogSpans) error {
	for operation := range keys.PlanDeletions() {
		if err := m.commit(operation); err != nil {
			return err
		}
	}
	return nil
}

// Usage is the capacity and use of a volume in blocks, as of the last merge. UsedBlocks includes HeldBlocks, which
// only snapshots refer to, and RetainedBlocks, which are free in the areas of revoked incarnations.
type Usage struct{ TotalBlocks, UsedBlocks, HeldBlocks, RetainedBlocks uint64 }

// ReadUsage returns the current Usage.
func ReadUsage(ctx context.Context, client *kv.Client) (Usage, error) {
	snapshot, err := client.Read(ctx, kv.Get(meta.ClassVolume.Key()), kv.Get(meta.ClassMergeState.Key()))
	if err != nil {
		return Usage{}, err
	}
	volume, err := meta.DecodeVolume(snapshot.Results[0].GetFirst())
	if err != nil {
		return Usage{}, err
	}
	state, err := meta.DecodeMergeState(snapshot.Results[1].GetFirst())
	return Usage{volume.CountBlocks(), min(state.UsedBlocks+state.RetainedBlocks, volume.CountBlocks()), state.HeldBlocks, state.RetainedBlocks}, err
}
