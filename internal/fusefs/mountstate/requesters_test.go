package mountstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
)

func TestFileKeepsEveryRequesterOfItsProcessLocks(t *testing.T) {
	require.EqualValues(t, 88, slotBytes, "a later node reads the state of an earlier release")
	state, err := Create(t.TempDir(), 1)
	require.NoError(t, err)
	defer state.Discard()
	for range 2 {
		entries := []Entry{state.Add(0, 2, true, 0), state.Add(1, 3, true, 0)}
		for _, requesterCount := range []int{9, 10, 100, 18, 9, 0, 19} {
			expected := make([][]uint32, len(entries))
			for entryIndex, entry := range entries {
				var locks meta.AdvisoryLocks
				for index := range requesterCount {
					process := uint32(1000*entryIndex + index + 1)
					locks, expected[entryIndex] = append(locks, meta.AdvisoryLock{PID: process, IsProcessOwned: true}), append(expected[entryIndex], process)
				}
				entry.SetLocks(locks)
			}
			for _, file := range state.ListFiles() {
				require.Equal(t, expected[file.Handle], file.Requesters)
				require.False(t, file.IsDescriptionTheOwner)
			}
		}
		for _, entry := range entries {
			entry.Remove()
		}
	}
	require.EqualValues(t, 2*(100/maxRequesterCount), state.overflow.usedCount)
}
