package alloc

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// HorizonInterval is the time between updates of a read horizon.
const HorizonInterval = 500 * time.Millisecond

// Hold keeps a Horizon at or below a revision until it is released. The zero Hold holds nothing.
//
// A hold stops the reuse of space on all nodes. So its release may wait for the store and the disk, but
// never for a program, for another node, for space, or for a commit that can conflict.
type Hold int64

// Horizon publishes a revision such that every record this incarnation still relies on was current
// at that revision or later. Blocks and orphans that became unreferenced after it are not reused.
//
// The published revision never exceeds floor or any hold, and no hold is taken below floor. floor
// lags by one interval, so that a record read a moment ago can still be held. The inline logs are spilled
// up to floor first, so the allocation of a block is merged before its free.
//
// The same commit releases the read leases from before the horizon, which the store then stops reporting to writers.
type Horizon struct {
	incarnation *membership.Incarnation
	// safeRevision is a result of ReadSafeRevision, and slowestMember had that horizon unless it is 0. Only publish uses them.
	safeRevision  int64
	slowestMember uint64

	mutex            sync.Mutex
	holdCounts       map[Hold]int
	floor, nextFloor Hold
}

// NewHorizon starts to publish the horizon of an incarnation that has just joined.
func NewHorizon(incarnation *membership.Incarnation) *Horizon {
	revision := Hold(incarnation.Client.GetRevision())
	h := &Horizon{incarnation: incarnation, holdCounts: map[Hold]int{}, floor: revision, nextFloor: revision}
	incarnation.Repeat("publish read horizon", HorizonInterval, h.publish)
	return h
}

// Acquire protects what any later read or locked cache refers to.
func (h *Horizon) Acquire() Hold {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	hold := h.nextFloor
	h.holdCounts[hold]++
	return hold
}

// AcquireAt protects what was referenced at revision. It returns 0 if that is too long ago.
func (h *Horizon) AcquireAt(revision int64) Hold {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if Hold(revision) < h.floor {
		return 0
	}
	hold := min(Hold(revision), h.nextFloor)
	h.holdCounts[hold]++
	return hold
}

// Retain takes a second hold equal to one that the caller has, and returns it.
func (h *Horizon) Retain(hold Hold) Hold {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.holdCounts[hold]++
	return hold
}

// Release ends a hold.
func (h *Horizon) Release(hold Hold) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.holdCounts[hold]--; h.holdCounts[hold] <= 0 {
		delete(h.holdCounts, hold)
	}
}

func (h *Horizon) publish(ctx context.Context) error {
	h.mutex.Lock()
	h.floor, h.nextFloor = h.nextFloor, Hold(h.incarnation.Client.GetRevision())
	floor, horizon := h.floor, h.floor
	for hold := range h.holdCounts {
		if !hook.IsSet(hook.SkipReadHorizon) {
			horizon = min(horizon, hold)
		}
	}
	h.mutex.Unlock()
	if err := h.incarnation.Committer.SpillInlineLogs(int64(floor)); err != nil {
		return err
	}
	var operation kv.Operation
	operation.Put(meta.ClassHorizon.Key(h.incarnation.ID), meta.EncodeNumber(uint64(horizon)))
	h.incarnation.Client.ReleaseLeases(int64(horizon), h.safeRevision)
	operation.AskForFormerHolders(0, math.MaxInt64) // It selects no lease.
	if _, err := h.incarnation.Committer.Commit(&operation); err != nil || !operation.GetFormerHolders().HasAllMembers() {
		return err
	}
	err := h.raiseSafeRevision(ctx)
	h.incarnation.Client.ReleaseLeases(int64(horizon), h.safeRevision)
	return err
}

// raiseSafeRevision lists the horizons only if the lowest has changed. That of a silent member can stay for minutes, while all nodes poll.
func (h *Horizon) raiseSafeRevision(ctx context.Context) error {
	if h.slowestMember != 0 {
		pair, err := h.incarnation.Client.ReadKey(ctx, meta.ClassHorizon.Key(h.slowestMember))
		if horizon, _ := meta.DecodeNumber(pair.Value); err != nil || (pair.Exists() && int64(horizon) <= h.safeRevision) {
			return err
		}
	}
	published, err := readHorizons(ctx, h.incarnation.Client)
	if err != nil {
		return err
	}
	lowest := published.getSafeRevision()
	h.safeRevision, h.slowestMember = max(h.safeRevision, lowest), 0
	for member, horizon := range published.byMember {
		if horizon == lowest {
			h.slowestMember = max(h.slowestMember, member)
		}
	}
	return nil
}

// ReadSafeRevision returns a revision that the horizon of each of memberCount members has passed.
func ReadSafeRevision(ctx context.Context, client *kv.Client) (revision int64, memberCount int, err error) {
	published, err := readHorizons(ctx, client)
	return published.getSafeRevision(), len(published.byMember), err
}

func readHorizons(ctx context.Context, client *kv.Client) (horizons, error) {
	snapshot, err := client.Read(ctx, kv.List(meta.ClassHorizon.Key()))
	if err != nil {
		return horizons{}, err
	}
	return decodeHorizons(snapshot.Results[0].Pairs, snapshot.Revision)
}

// horizons has the read horizon of each member at revision.
type horizons struct {
	revision int64
	byMember map[uint64]int64
}

func decodeHorizons(pairs []kv.Pair, revision int64) (horizons, error) {
	byMember := make(map[uint64]int64, len(pairs))
	for _, pair := range pairs {
		horizon, err := meta.DecodeNumber(pair.Value)
		if err != nil {
			return horizons{}, err
		}
		byMember[meta.GetKeyNumber(pair.Key, 0)] = int64(horizon)
	}
	return horizons{revision, byMember}, nil
}

func (h horizons) getSafeRevision() int64 {
	lowest := h.revision
	for _, horizon := range h.byMember {
		lowest = min(lowest, horizon)
	}
	return lowest
}
