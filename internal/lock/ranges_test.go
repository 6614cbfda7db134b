package lock

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/leasefs/leasefs/internal/meta"
)

// The model has one cell for each of the first bytes, and a last one for all later bytes.
const cellCount = 12

type lockedCell struct {
	owner   uint64
	isFlock bool
	index   uint64
}

func TestRangesMatchAPerByteModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var locks meta.AdvisoryLocks
		expected := map[lockedCell]bool{}
		for range rapid.IntRange(1, 30).Draw(t, "request count") {
			request := meta.AdvisoryLock{
				Owner: rapid.Uint64Range(1, 2).Draw(t, "owner"), Start: rapid.Uint64Range(0, cellCount-1).Draw(t, "start"),
				IsExclusive: rapid.Bool().Draw(t, "exclusive"), IsFlock: rapid.Bool().Draw(t, "flock"),
			}
			lastCell, isUnlock := rapid.Uint64Range(request.Start, cellCount-1).Draw(t, "end"), rapid.Bool().Draw(t, "unlock")
			if request.End = lastCell; lastCell == cellCount-1 {
				request.End = math.MaxInt64
			}
			for index := request.Start; index <= lastCell; index++ {
				cell := lockedCell{request.Owner, request.IsFlock, index}
				if expected[cell] = request.IsExclusive; isUnlock {
					delete(expected, cell)
				}
			}
			if isUnlock {
				locks = removeRange(locks, request)
			} else {
				locks = AddRange(locks, request)
			}
			require.Equal(t, expected, expandToCells(t, locks))
		}
	})
}

// expandToCells also requires that the locks of an owner are disjoint and fully merged.
func expandToCells(t *rapid.T, locks meta.AdvisoryLocks) map[lockedCell]bool {
	cells := map[lockedCell]bool{}
	for _, lock := range locks {
		require.LessOrEqual(t, lock.Start, lock.End)
		for index := lock.Start; index <= min(lock.End, cellCount-1); index++ {
			require.NotContains(t, cells, lockedCell{lock.Owner, lock.IsFlock, index})
			cells[lockedCell{lock.Owner, lock.IsFlock, index}] = lock.IsExclusive
		}
	}
	for _, lock := range locks {
		isExclusive, exists := cells[lockedCell{lock.Owner, lock.IsFlock, lock.End + 1}]
		require.False(t, exists && isExclusive == lock.IsExclusive, "%+v is not merged with its successor", lock)
	}
	return cells
}
