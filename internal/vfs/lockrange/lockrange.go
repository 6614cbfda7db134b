// Package lockrange remembers through which handle each advisory lock of one file was granted. Package lock has the locks themselves.
//
// # Lock order
//
//  1. Table.changing, which is held across commits and publications. It precedes all locks of the inode.
//  2. The mutex of the file's handles.
//  3. Table.mutex, under which an Observer and the argument of Drop run.
package lockrange

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// Holder is the locks that were last granted through one handle. Its Table's mutex guards it. The zero value has none.
type Holder struct {
	ranges meta.AdvisoryLocks
	// observer may be nil.
	observer   Observer
	descriptor descriptorState
}

// Table is the advisory locks that this node holds on one file. The zero value has none.
type Table struct {
	changing wait.Mutex
	mutex    sync.Mutex
	// holders has those whose ranges include a lock of each owner.
	holders map[lockOwner][]*Holder
}

// StartChange makes a grant or unlock atomic with its Add or Remove. Unless it fails, the caller must call FinishChange.
func (t *Table) StartChange(ctx context.Context) error { return t.changing.Lock(ctx) }

// MustStartChange is StartChange without an end of the wait.
func (t *Table) MustStartChange() { t.changing.MustLock() }

// FinishChange admits the next change.
func (t *Table) FinishChange() { t.changing.Unlock() }

// Add moves the range of request to h from the other holders of its owner. It reports false if lifetime has ended, after which Drop may have run.
func (t *Table) Add(lifetime context.Context, h *Holder, request meta.AdvisoryLock) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAdded = lifetime.Err() == nil; isAdded {
		t.addRange(h, request)
	}
	return isAdded
}

// Remove follows the release of ranges.
func (t *Table) Remove(ranges meta.AdvisoryLocks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.forgetRanges(ranges)
}

// Drop forgets all locks without telling the observers. If there were any, it calls onLoss before another call can see that they are gone.
func (t *Table) Drop(onLoss func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holders := range t.holders {
		for _, h := range holders {
			h.ranges = nil
		}
	}
	if len(t.holders) > 0 {
		t.holders = nil
		onLoss()
	}
}

// ListRanges returns a copy of the locks of h.
func (t *Table) ListRanges(h *Holder) meta.AdvisoryLocks {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(h.ranges)
}

// SetObserver precedes the first lock of h.
func (t *Table) SetObserver(h *Holder, observer Observer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	h.observer = observer
}

type lockOwner struct {
	id      uint64
	isFlock bool
}

func getLockOwner(request meta.AdvisoryLock) lockOwner {
	return lockOwner{request.Owner, request.IsFlock}
}

// addRange moves the range of request to h from the other handles of its owner. It requires mutex.
func (t *Table) addRange(h *Holder, request meta.AdvisoryLock) {
	if t.forgetRanges(meta.AdvisoryLocks{request}); t.holders == nil {
		t.holders = map[lockOwner][]*Holder{}
	}
	if owner := getLockOwner(request); !lock.HasOwner(h.ranges, request) {
		t.holders[owner] = append(t.holders[owner], h)
	}
	h.ranges = lock.AddRange(h.ranges, request)
	h.notifyObserver()
}

// forgetRanges requires mutex.
func (t *Table) forgetRanges(ranges meta.AdvisoryLocks) {
	for index, removed := range ranges {
		owner := getLockOwner(removed)
		remaining := slices.DeleteFunc(t.holders[owner], func(h *Holder) bool {
			h.ranges = lock.RemoveRanges(h.ranges, ranges[index:index+1])
			h.notifyObserver()
			return !lock.HasOwner(h.ranges, removed)
		})
		if len(remaining) > 0 {
			t.holders[owner] = remaining
		} else {
			delete(t.holders, owner)
		}
	}
}

// IsLockOwner reports whether the owner of request holds any lock.
func (t *Table) IsLockOwner(request meta.AdvisoryLock) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.holders[getLockOwner(request)]) > 0
}

// MayUnlockFail is false if request releases only shared ranges, and its owner keeps others. The loss then fails a later unlock.
// SQLite acquires its SHARED lock in that way, and never releases it after a failure.
func (t *Table) MayUnlockFail(request meta.AdvisoryLock) bool {
	wholeFile := request
	wholeFile.Start, wholeFile.End = 0, math.MaxInt64
	return t.HasExclusiveRange(request) || !slices.ContainsFunc(t.ListHeldRanges(wholeFile), func(held meta.AdvisoryLock) bool {
		return held.Start < request.Start || held.End > request.End
	})
}

// ListHeldRanges returns the locks of the owner of request that overlap it.
func (t *Table) ListHeldRanges(request meta.AdvisoryLock) (overlapping meta.AdvisoryLocks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owner := getLockOwner(request)
	for _, h := range t.holders[owner] {
		for _, held := range h.ranges {
			if getLockOwner(held) == owner && held.Start <= request.End && request.Start <= held.End {
				overlapping = append(overlapping, held)
			}
		}
	}
	return overlapping
}

// ListWeakenedRanges returns the locks that request downgrades, or that flock releases for its conversion.
func (t *Table) ListWeakenedRanges(request meta.AdvisoryLock) meta.AdvisoryLocks {
	return slices.DeleteFunc(t.ListHeldRanges(request), func(held meta.AdvisoryLock) bool {
		return held.IsExclusive == request.IsExclusive || (request.IsExclusive && !request.IsFlock)
	})
}

// GetRangeLockOwners returns the owners of all locks except those of flock.
func (t *Table) GetRangeLockOwners() map[uint64]bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	owners := map[uint64]bool{}
	for owner := range t.holders {
		if !owner.isFlock {
			owners[owner.id] = true
		}
	}
	return owners
}

// HasExclusiveRange reports whether one of ListHeldRanges is exclusive.
func (t *Table) HasExclusiveRange(request meta.AdvisoryLock) bool {
	return slices.ContainsFunc(t.ListHeldRanges(request), func(held meta.AdvisoryLock) bool { return held.IsExclusive })
}

// Observer follows the advisory locks of one handle.
type Observer interface {
	// SetLocks follows each grant and release, also one through another handle of the same owner. It does not follow
	// a loss, because the program still relies on that lock. It must neither call the file system nor keep locks.
	SetLocks(locks meta.AdvisoryLocks)
}

// notifyObserver requires Table.mutex.
func (h *Holder) notifyObserver() {
	if h.observer != nil {
		h.observer.SetLocks(h.ranges)
	}
}
