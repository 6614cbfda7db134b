package lock

import (
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
)

func haveSameOwner(x, y meta.AdvisoryLock) bool { return x.Owner == y.Owner && x.IsFlock == y.IsFlock }

// removeRange returns locks without the bytes of removed that its owner holds.
func removeRange(locks meta.AdvisoryLocks, removed meta.AdvisoryLock) (remaining meta.AdvisoryLocks) {
	for _, lock := range locks {
		if !haveSameOwner(lock, removed) || lock.End < removed.Start || lock.Start > removed.End {
			remaining = append(remaining, lock)
			continue
		}
		before, after := lock, lock
		if before.End = removed.Start - 1; lock.Start < removed.Start {
			remaining = append(remaining, before)
		}
		if after.Start = removed.End + 1; lock.End > removed.End {
			remaining = append(remaining, after)
		}
	}
	return remaining
}

// RemoveRanges is removeRange for each of ranges.
func RemoveRanges(locks, ranges meta.AdvisoryLocks) meta.AdvisoryLocks {
	for _, removed := range ranges {
		locks = removeRange(locks, removed)
	}
	return locks
}

// HasOwner reports whether the owner of request holds one of locks.
func HasOwner(locks meta.AdvisoryLocks, request meta.AdvisoryLock) bool {
	return slices.ContainsFunc(locks, func(lock meta.AdvisoryLock) bool { return haveSameOwner(lock, request) })
}

// AddRange returns locks with added in place of what its owner held there, merged with adjacent
// locks of the same owner and type.
func AddRange(locks meta.AdvisoryLocks, added meta.AdvisoryLock) meta.AdvisoryLocks {
	merged := added
	others := slices.DeleteFunc(removeRange(locks, added), func(lock meta.AdvisoryLock) bool {
		if !haveSameOwner(lock, added) || lock.IsExclusive != added.IsExclusive || (lock.End+1 != added.Start && added.End+1 != lock.Start) {
			return false
		}
		merged.Start, merged.End = min(merged.Start, lock.Start), max(merged.End, lock.End)
		return true
	})
	return append(others, merged)
}
