package lock

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/leasefs/leasefs/internal/meta"
)

func TestLockIndexAgreesWithAScan(t *testing.T) {
	generator := rapid.Custom(func(t *rapid.T) HeldLock {
		start := rapid.Uint64Range(0, 100).Draw(t, "start")
		return HeldLock{meta.AdvisoryLock{
			Owner: rapid.Uint64Range(0, 2).Draw(t, "owner"), Start: start, End: start + rapid.Uint64Range(0, 20).Draw(t, "length"),
			IsExclusive: rapid.Bool().Draw(t, "isExclusive"), IsFlock: rapid.Bool().Draw(t, "isFlock"),
		}, rapid.Uint64Range(1, 2).Draw(t, "incarnation")}
	})
	rapid.Check(t, func(t *rapid.T) {
		locks := rapid.SliceOfN(generator, 0, 60).Draw(t, "locks")
		index := newLockIndex(locks)
		for _, request := range rapid.SliceOfN(generator, 20, 20).Draw(t, "requests") {
			for aheadCount := range len(locks) + 1 {
				conflict := index.findConflict(request, func(other *indexedLock) bool { return other.position < aheadCount })
				require.Equal(t, slices.ContainsFunc(locks[:aheadCount], request.conflictsWith), conflict != nil)
				require.True(t, conflict == nil || (conflict.HeldLock == locks[conflict.position] && request.conflictsWith(conflict.HeldLock)))
			}
		}
	})
}
