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

// addRange returns locks with added in place of what its owner held there, merged with adjacent
// locks of the same owner and type.
func addRange(locks meta.AdvisoryLocks, added meta.AdvisoryLock) meta.AdvisoryLocks {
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
