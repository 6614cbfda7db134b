package lockrange

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

func TestIndexOfLockOwnersMatchesAScanOfAllHandles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var state Table
		handles, expected := make([]Holder, 3), make([]meta.AdvisoryLocks, 3)
		for range 30 {
			request := meta.AdvisoryLock{Owner: rapid.Uint64Max(1).Draw(t, "owner"), IsFlock: rapid.Bool().Draw(t, "isFlock"), Start: rapid.Uint64Max(3).Draw(t, "start")}
			request.End = rapid.Uint64Range(request.Start, 3).Draw(t, "end")
			for index := range expected {
				expected[index] = lock.RemoveRanges(expected[index], meta.AdvisoryLocks{request})
			}
			if index := rapid.IntRange(-2, len(handles)-1).Draw(t, "handle"); index >= 0 {
				state.Add(context.Background(), &handles[index], request)
				expected[index] = lock.AddRange(expected[index], request)
			} else {
				state.Remove(meta.AdvisoryLocks{request})
			}
			for index := range handles {
				require.ElementsMatch(t, expected[index], handles[index].ranges)
			}
			require.Equal(t, lock.HasOwner(slices.Concat(expected...), request), state.IsLockOwner(request))
		}
	})
}
