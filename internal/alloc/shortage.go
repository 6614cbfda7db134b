package alloc

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// A wait for space is measured in rounds, not in time. A round ends when the read horizons have passed
// the revision at which it began. That takes about a second, or as long as a fault delays reclamation.
const (
	shortagePoll = 100 * time.Millisecond
	// pollsBeforeWarning outlast any round of healthy nodes.
	pollsBeforeWarning = 100
	// releaseRounds are shorter: each ends when the owners have rewritten their horizons, which shows that their
	// background tasks run. They outlast idleTimeout. An owner that keeps an area for longer has unpublished data in it.
	releaseRounds = 7
	// OwnerWaitLifetime is how long after a wait for the owners of areas a new write still shares its rounds.
	OwnerWaitLifetime = time.Second
	// unpinTimeout is the minimum wait for a pinned orphan, because the kernel reports a close asynchronously.
	unpinTimeout = HorizonInterval + 2*shortagePoll
	// reclaimRounds end a wait for a record that healthy nodes cannot process, such as a corrupt one.
	reclaimRounds = 60
)

// reclaimStage is one step on the way from deleted or unused blocks to a claimable area.
type reclaimStage struct {
	// isPending reports whether the stage has work that was there at revision bound.
	isPending func(ctx context.Context, state *reclaimState, bound int64) (bool, error)
	// getProgress ends a round by exceeding the revision at which that began.
	getProgress func(*reclaimState) int64
	roundLimit  int
}

// stageProgress is the state of a wait for one reclaimStage.
type stageProgress struct {
	// bound and roundStart are the revisions at which the wait and its current round began.
	bound, roundStart int64
	roundCount        int
	// lastPendingAt is the boot time at which the stage last caused a wait, or 0.
	lastPendingAt time.Duration
}

// reclaimState is a snapshot of the members' read horizons and of the area owners, except for those of retained areas.
type reclaimState struct {
	horizons
	horizonPairs, ownerPairs []kv.Pair
	owners                   []meta.AreaOwner
	// retainsPins has the revoked incarnations whose pins stay.
	retainsPins map[uint64]bool
}

// WaitForBlockedAllocations returns once the allocations that now wait for space have ended.
func (a *Allocator) WaitForBlockedAllocations(ctx context.Context) error {
	if !a.isShort.Load() {
		return nil
	} else if err := a.claiming.Lock(ctx); err != nil {
		return err
	}
	a.claiming.Unlock()
	return nil
}

// IsStalledByOtherNodes reports whether an allocation waits for the read horizon or the blocks of another node. It is
// false if this node's own horizon is stalled, as it is by a hung disk.
func (a *Allocator) IsStalledByOtherNodes() bool { return a.isStalled.Load() || a.isContended.Load() }

// claimOrWait claims areas if the active ones have fewer than blockCount free blocks. It returns
// syscall.ENOSPC only after all blocks that were deleted before boot time writeStart have been reclaimed.
func (a *Allocator) claimOrWait(ctx context.Context, blockCount uint64, writeStart time.Duration) error {
	err := a.claimMissing(ctx, blockCount)
	if errors.Is(err, errNoCandidate) && writeStart >= a.search.reclaimedUntil {
		start := a.incarnation.Now()
		a.requestPublication() // Buffered overwrites free blocks.
		if err = a.claimBesideOtherWriters(ctx, blockCount, writeStart); errors.Is(err, errNoCandidate) {
			a.search.reclaimedUntil, a.search.shortageRevision = start, a.incarnation.Client.GetRevision()
		}
	}
	if errors.Is(err, errNoCandidate) {
		return syscall.ENOSPC
	}
	return err
}

func (a *Allocator) claimMissing(ctx context.Context, blockCount uint64) error {
	if freeBlocks, _ := a.getSupply(); freeBlocks < blockCount {
		return a.claimAreas(ctx, blockCount-freeBlocks)
	}
	return nil
}

// claimReclaimed repeats claimMissing until each stage has drained. Work that arrives later does not
// prolong a stage, so the wait also ends on a full volume whose files are being overwritten.
func (a *Allocator) claimReclaimed(ctx context.Context, blockCount uint64, writeStart time.Duration) error {
	a.isShort.Store(true)
	defer a.isShort.Store(false)
	defer a.isStalled.Store(false)
	for _, stage := range []reclaimStage{
		{a.hasInlineOrphan, (*reclaimState).getSafeRevision, reclaimRounds},
		{a.hasLogRecord(meta.ClassOrphanLog), (*reclaimState).getSafeRevision, reclaimRounds},
		{a.hasClosedOrphan(writeStart + unpinTimeout), (*reclaimState).getSafeRevision, reclaimRounds},
		{a.hasLogRecord(meta.ClassFreeLog), (*reclaimState).getSafeRevision, reclaimRounds},
	} {
		var progress stageProgress
		err := a.claimDuringStage(ctx, blockCount, stage, &progress)
		if progress.lastPendingAt != 0 {
			a.search.ownerWait = stageProgress{} // Other nodes can claim the freed space.
		}
		if !errors.Is(err, errNoCandidate) {
			return err
		}
	}
	if writeStart > a.search.ownerWait.lastPendingAt+OwnerWaitLifetime {
		a.search.ownerWait = stageProgress{}
	}
	err := a.claimDuringStage(ctx, blockCount, reclaimStage{a.hasOwner, (*reclaimState).getOwnerUpdate, releaseRounds}, &a.search.ownerWait)
	if errors.Is(err, errNoCandidate) {
		err = a.claimDuringStage(ctx, blockCount, reclaimStage{a.hasFinishedOwner, (*reclaimState).getSafeRevision, reclaimRounds}, &stageProgress{})
	}
	if errors.Is(err, errNoCandidate) {
		err = a.claimMissing(ctx, blockCount)
	}
	return err
}

func (a *Allocator) claimDuringStage(ctx context.Context, blockCount uint64, stage reclaimStage, p *stageProgress) error {
	for pollCount := 0; ; pollCount++ {
		state, err := a.readReclaimState(ctx)
		if err != nil {
			return err
		}
		if p.bound == 0 {
			p.bound, p.roundStart = state.revision, state.revision
		} else if stage.getProgress(state) > p.roundStart {
			p.roundCount, pollCount, p.roundStart = p.roundCount+1, 0, state.revision
		} else if pollCount == pollsBeforeWarning {
			slog.Warn("writes wait for space, because a member's read horizon is stalled", "horizons", state.byMember)
		}
		if isPending, err := stage.isPending(ctx, state, p.bound); err != nil {
			return err
		} else if !isPending || p.roundCount >= stage.roundLimit {
			return errNoCandidate
		}
		if err := a.incarnation.ExpireSilentMembers(ctx); err != nil {
			return err
		}
		a.isStalled.Store(state.byMember[a.incarnation.ID] >= p.roundStart)
		p.lastPendingAt = max(a.incarnation.Now(), 1)
		if err := wait.Sleep(ctx, shortagePoll); err != nil {
			return err
		} else if err := a.incarnation.WaitUntilValid(ctx); err != nil {
			return err
		} else if err := a.claimMissing(ctx, blockCount); !errors.Is(err, errNoCandidate) {
			return err
		}
	}
}

func (a *Allocator) readReclaimState(ctx context.Context) (*reclaimState, error) {
	snapshot, err := a.incarnation.Client.Read(ctx, kv.List(meta.ClassHorizon.Key()), kv.List(meta.ClassAreaOwner.Key()),
		meta.RetainedAreas.GetQuery(), meta.RetainedPins.GetQuery())
	if err != nil {
		return nil, err
	}
	state := &reclaimState{horizonPairs: snapshot.Results[0].Pairs, retainsPins: meta.CollectRetainers(snapshot.Results[3].Pairs)}
	retainedAreas := meta.FindRetainedAreas(snapshot.Results[1].Pairs, snapshot.Results[2].Pairs)
	state.ownerPairs = slices.DeleteFunc(snapshot.Results[1].Pairs, func(pair kv.Pair) bool { return retainedAreas[meta.GetKeyNumber(pair.Key, 0)] != 0 })
	for _, pair := range state.ownerPairs {
		owner, err := meta.DecodeAreaOwner(pair)
		if err != nil {
			return nil, err
		}
		state.owners = append(state.owners, owner)
	}
	state.horizons, err = decodeHorizons(snapshot.Results[0].Pairs, snapshot.Revision)
	return state, err
}

// getOwnerUpdate returns the lowest revision at which a member that owns an area last wrote its horizon.
func (s *reclaimState) getOwnerUpdate() int64 {
	lowest := s.revision
	for _, pair := range s.horizonPairs {
		member := meta.GetKeyNumber(pair.Key, 0)
		if slices.ContainsFunc(s.owners, func(owner meta.AreaOwner) bool { return owner.Incarnation == member }) {
			lowest = min(lowest, pair.ModRevision)
		}
	}
	return lowest
}

// hasOwner counts later claims too, because they may have taken the reclaimed space without using it.
// It ignores the areas that this node has kept throughout an earlier wait.
func (a *Allocator) hasOwner(_ context.Context, state *reclaimState, _ int64) (bool, error) {
	for index, owner := range state.owners {
		if owner.Incarnation != a.incarnation.ID || state.ownerPairs[index].ModRevision > a.search.shortageRevision {
			return true, nil
		}
	}
	return false, nil
}

// hasFinishedOwner includes the areas whose release by this node is still in flight.
func (a *Allocator) hasFinishedOwner(_ context.Context, state *reclaimState, bound int64) (bool, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, owner := range state.owners {
		if owner.Incarnation == a.incarnation.ID && a.areas[meta.GetKeyNumber(state.ownerPairs[index].Key, 0)] == nil {
			return true, nil
		}
		if _, isMember := state.byMember[owner.Incarnation]; (owner.Released || !isMember) && state.ownerPairs[index].ModRevision <= bound {
			return true, nil
		}
	}
	return false, nil
}

func (a *Allocator) hasLogRecord(class meta.Class) func(context.Context, *reclaimState, int64) (bool, error) {
	return func(ctx context.Context, _ *reclaimState, bound int64) (bool, error) {
		for pair, err := range a.incarnation.Client.Scan(ctx, kv.Prefix(class.Key())) {
			if err != nil || pair.ModRevision <= bound {
				return true, err
			}
		}
		return false, nil
	}
}

// hasInlineOrphan relies on the spill of all entries up to the read horizons.
func (a *Allocator) hasInlineOrphan(ctx context.Context, state *reclaimState, bound int64) (bool, error) {
	if state.getSafeRevision() >= bound {
		return false, nil
	}
	snapshot, err := a.incarnation.Client.ReadAlone(ctx, kv.List(meta.ClassSequence.Key()))
	if err != nil {
		return false, err
	}
	log, _ := meta.DecodeInlineLogs(snapshot.Results[0].Pairs)
	return len(log.Orphans) > 0, nil
}

// SetOpenCheck precedes the first allocation. isOpen must not block. If it reports false, this
// node's pin of the inode must end without a further call of a program, an allocation or the mutex of any inode.
func (a *Allocator) SetOpenCheck(isOpen func(inode uint64) bool) { a.isOpen = isOpen }

// hasClosedOrphan ignores the files that a member has open, because their space is in use. Until the
// boot time deadline, it treats every orphan as closed.
func (a *Allocator) hasClosedOrphan(deadline time.Duration) func(context.Context, *reclaimState, int64) (bool, error) {
	return func(ctx context.Context, state *reclaimState, bound int64) (bool, error) {
		if a.incarnation.Now() < deadline {
			return a.hasLogRecord(meta.ClassOrphan)(ctx, state, bound)
		}
		isOpen := map[uint64]bool{}
		for pair, err := range a.incarnation.Client.Scan(ctx, kv.Prefix(meta.ClassPin.Key())) {
			if err != nil {
				return false, err
			} else if inode := meta.GetKeyNumber(pair.Key, 0); a.isPinCurrent(state, bound, inode, meta.GetKeyNumber(pair.Key, 1)) {
				isOpen[inode] = true
			}
		}
		for pair, err := range a.incarnation.Client.Scan(ctx, kv.Prefix(meta.ClassOrphan.Key())) {
			if err != nil || (pair.ModRevision <= bound && !isOpen[meta.GetKeyNumber(pair.Key, 0)]) {
				return true, err
			}
		}
		return false, nil
	}
}

// isPinCurrent reports whether the pin of member shows that inode was open at revision bound. A pin outlasts the
// close until its deletion commits. So another member must have advanced its horizon beyond bound, which takes two commits.
func (a *Allocator) isPinCurrent(state *reclaimState, bound int64, inode, member uint64) bool {
	if member == a.incarnation.ID {
		return a.isOpen(inode)
	}
	return state.retainsPins[member] || state.byMember[member] > bound
}
