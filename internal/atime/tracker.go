package atime

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// FlushInterval is the time between calls of FlushDue.
	FlushInterval = 500 * time.Millisecond
	// StoreDelay is how long a read stays in memory if the stored time is younger than MaxAge, and after a failed attempt.
	// A file that is removed meanwhile costs no commit.
	StoreDelay = 30 * time.Second
	// EarlyStoreDelay replaces StoreDelay for the first read of a new file while most such files outlive StoreDelay.
	EarlyStoreDelay = 2 * time.Second

	// GroupSize is the number of updates that share one read of the store. Their commits fit in one transaction.
	GroupSize = 112
	// storeConcurrency is the number of commits that run at once.
	storeConcurrency = 2 * GroupSize
	// storeTimeout bounds how long an update that waits for a dead node's lock delays the next pass.
	storeTimeout = 15 * time.Second
)

// Update is the request to store the time of one read.
type Update struct {
	Inode uint64
	// MayRecall permits the recall of other nodes' locks. It is set if the stored time is older than MaxAge, so
	// that a file which is always locked still does not look unused.
	MayRecall bool
}

// PlanFunc reads the inodes of up to GroupSize updates. It returns a CommitFunc for each, which is nil if there is nothing to store.
// After an error of either function, the updates are repeated later.
type PlanFunc func(ctx context.Context, updates []Update) ([]CommitFunc, error)

// CommitFunc stores the result of Tracker.GetAccessTime for an inode.
type CommitFunc func(ctx context.Context) error

type entry struct {
	Read
	dueAt    time.Time
	schedule schedule
	// A stored entry stays until the next pass, for attributes that were read before its commit.
	isStored bool
}

func (e entry) getRegularDueAt() time.Time { return e.dueAt.Add(StoreDelay - e.schedule.getDelay()) }

// Tracker holds a node's reads until they are stored. Its zero value is ready, and it is safe for concurrent use.
type Tracker struct {
	// mutex is a leaf.
	mutex    sync.Mutex
	entries  map[uint64]entry
	survival survivalEstimate
}

// NoteRead records a read at now of an inode with the stored times observed.
func (t *Tracker) NoteRead(inode uint64, observed Times, now int64) {
	if !observed.IsUpdatedByRead(now) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, exists := t.entries[inode]
	if exists && !(Times{previous.GetAccessTime(observed), observed.Modify, observed.Change}).IsUpdatedByRead(now) {
		return
	}
	next := entry{Read: Read{Time: now, Observed: observed}, dueAt: time.Now()}
	if exists && !previous.isStored && !observed.isExpired(now) {
		next.dueAt = previous.getRegularDueAt() // A file that keeps changing gets no early attempts.
	} else if !observed.isExpired(now) {
		next.schedule = t.survival.selectSchedule(observed, now)
		next.dueAt = next.dueAt.Add(next.schedule.getDelay())
	}
	if t.entries == nil {
		t.entries = map[uint64]entry{}
	}
	t.entries[inode] = next
}

// Forget discards the noted read of an inode. It precedes a call that sets the access time.
func (t *Tracker) Forget(inode uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.entries, inode)
}

// GetAccessTime returns the access time of an inode that has the stored times current, including its noted read.
func (t *Tracker) GetAccessTime(inode uint64, current Times) int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if noted, exists := t.entries[inode]; exists {
		return noted.GetAccessTime(current)
	}
	return current.Access
}

// FlushDue stores the reads whose delay has passed. now is on the clock of NoteRead.
func (t *Tracker) FlushDue(ctx context.Context, now int64, plan PlanFunc) {
	t.flush(ctx, now, time.Now(), plan)
}

// FlushAll makes one attempt to store each noted read.
func (t *Tracker) FlushAll(ctx context.Context, now int64, plan PlanFunc) {
	t.flush(ctx, now, time.Now().Add(StoreDelay), plan)
}

type dueRead struct {
	inode uint64
	entry
}

func (t *Tracker) flush(ctx context.Context, now int64, dueBy time.Time, plan PlanFunc) {
	var running errgroup.Group
	running.SetLimit(storeConcurrency)
	for group := range slices.Chunk(t.listDueReads(dueBy), GroupSize) {
		if ctx.Err() != nil {
			break
		}
		commits, err := planGroup(ctx, now, group, plan)
		for index, due := range group {
			if err == nil && due.schedule == sampled {
				t.addSample(commits[index] != nil)
			}
			if err != nil || commits[index] == nil {
				t.finishAttempt(due, err == nil)
				continue
			}
			running.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, storeTimeout)
				defer cancel()
				t.finishAttempt(due, commits[index](ctx) == nil)
				return nil
			})
		}
	}
	_ = running.Wait() // No task returns an error.
}

func planGroup(ctx context.Context, now int64, group []dueRead, plan PlanFunc) ([]CommitFunc, error) {
	updates := make([]Update, len(group))
	for index, due := range group {
		updates[index] = Update{Inode: due.inode, MayRecall: due.Observed.isExpired(now)}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return plan(ctx, updates)
}

// listDueReads also removes the stored entries. The result is in order of inode, which is that of the store's keys.
func (t *Tracker) listDueReads(dueBy time.Time) (reads []dueRead) {
	t.mutex.Lock()
	for inode, noted := range t.entries {
		if noted.isStored {
			delete(t.entries, inode)
		} else if !noted.dueAt.After(dueBy) {
			reads = append(reads, dueRead{inode, noted})
		}
	}
	if len(t.entries) == 0 {
		t.entries = nil                 // A map keeps the memory of its greatest size.
		t.survival = survivalEstimate{} // The next reads may be those of another job.
	}
	t.mutex.Unlock()
	slices.SortFunc(reads, func(x, y dueRead) int { return cmp.Compare(x.inode, y.inode) })
	return reads
}

func (t *Tracker) addSample(needsCommit bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.survival.addSample(needsCommit)
}

func (t *Tracker) finishAttempt(due dueRead, isStored bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if noted, exists := t.entries[due.inode]; exists {
		if noted.schedule == early { // An early attempt does not postpone the regular one.
			noted.dueAt = noted.getRegularDueAt()
		} else {
			noted.dueAt = time.Now().Add(StoreDelay)
		}
		noted.schedule, noted.isStored = regular, isStored && noted.Read == due.Read
		t.entries[due.inode] = noted
	}
}
