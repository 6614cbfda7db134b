package alloc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// Rewrites and compactions take the last free blocks again and again, and return as many. A wait for reclamation can miss each
// of those chances, and nodes that each own a part of the free blocks can all fail. So a failed wait is repeated after a random delay,
// if the volume has enough unreferenced blocks, and either shared appends or preallocations.
const (
	// maxIdleWaits ends the repetition if the census stays the same, because reservations of other nodes can last for any time.
	maxIdleWaits = 4
	// maxContendedWaits ends it beside such reservations and a writer whose rewrites fit the remaining blocks.
	maxContendedWaits = 64
	// contentionDelayStep is the growth of the longest delay with each idle wait. It outlasts the release of an area.
	contentionDelayStep = 2 * time.Second
	// compactionLifetime is how long after the last shared append a compaction that has lost its race may still own areas.
	compactionLifetime = 30 * time.Second
)

// ErrContended is a syscall.ENOSPC after one wait for reclamation, on a volume whose unreferenced blocks suffice.
var ErrContended = fmt.Errorf("other writers have reserved the free blocks: %w", syscall.ENOSPC)

// ExtendUnlessContended is Extend that returns ErrContended once this or an earlier wait of the node is being repeated.
func (r *Reservation) ExtendUnlessContended(ctx context.Context, blockCount uint64, writeStart time.Duration) error {
	if r.TryExtend(blockCount) {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(ctx, shortagePoll) == nil {
			if r.allocator.isContended.Load() {
				cancel(ErrContended)
			}
		}
	}()
	err := r.Extend(ctx, blockCount, writeStart)
	if err != nil && errors.Is(context.Cause(ctx), ErrContended) {
		return ErrContended
	}
	return err
}

// blockCensus is the use of the volume's blocks at the last merge, and the work that frees more.
type blockCensus struct {
	Usage
	freedBlocks uint64
	appendCount int64
	// keepsBlocks means that the volume has had a preallocation, so that package quota admits only writes that fit.
	keepsBlocks bool
}

// claimBesideOtherWriters is claimReclaimed that outlasts the contention for blocks which suffice. It requires claiming.
func (a *Allocator) claimBesideOtherWriters(ctx context.Context, blockCount uint64, writeStart time.Duration) error {
	defer a.isContended.Store(false)
	previous, err := a.readCensus(ctx)
	if err != nil {
		return err
	}
	for waitCount, idleCount := 1, 0; ; waitCount++ {
		if err := a.claimReclaimed(ctx, blockCount, writeStart); !errors.Is(err, errNoCandidate) {
			return err
		}
		census, err := a.readCensus(ctx)
		if err != nil {
			return err
		} else if idleCount++; census != previous {
			idleCount = 0
		}
		hasContention := (census.keepsBlocks || a.incarnation.Now() < a.search.mayCompactUntil) && a.hasRoom(census, blockCount)
		if !hasContention || idleCount > maxIdleWaits || waitCount == maxContendedWaits {
			return errNoCandidate
		}
		a.isContended.Store(true)
		a.retireUnreservedAreas()
		previous, a.search.ownerWait = census, stageProgress{}
		if err := wait.Sleep(ctx, rand.N(contentionDelayStep*time.Duration(idleCount+1))); err != nil {
			return err
		} else if err := a.claimMissing(ctx, blockCount); !errors.Is(err, errNoCandidate) {
			return err
		}
	}
}

func (a *Allocator) hasRoom(census blockCensus, blockCount uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return census.UsedBlocks+a.reservedBlocks+blockCount <= census.TotalBlocks+census.freedBlocks
}

func (a *Allocator) retireUnreservedAreas() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.retirementCutoff = a.incarnation.Now()
	a.retireDueAreas()
}

// readCensus requires claiming. It reads the log first, so that a concurrent merge overstates the free blocks, which costs only another wait.
func (a *Allocator) readCensus(ctx context.Context) (census blockCensus, err error) {
	for pair, err := range a.incarnation.Client.Scan(ctx, kv.Prefix(meta.ClassFreeLog.Key())) {
		if err != nil {
			return blockCensus{}, err
		}
		runs, _ := a.volume.DecodeRuns(pair) // A corrupt record frees nothing.
		for _, run := range runs {
			census.freedBlocks += run.Count
		}
	}
	snapshot, err := a.incarnation.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassAppend.Key()), CountOnly: true}, kv.Get(meta.ClassPreallocation.Key()))
	if err != nil {
		return blockCensus{}, err
	}
	census.appendCount, census.keepsBlocks = snapshot.Results[0].Count, snapshot.Results[1].GetFirst().Exists()
	if census.appendCount > 0 {
		a.search.mayCompactUntil = a.incarnation.Now() + compactionLifetime
	}
	census.Usage, err = ReadUsage(ctx, a.incarnation.Client)
	return census, err
}
