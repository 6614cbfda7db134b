package readlease

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestConcurrentWriteWaitsForEveryGrantedLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // The clock stands still, so no lease expires.
		table := NewTable()
		for holder := uint64(1); holder <= 4000; holder++ {
			key := strconv.FormatUint(holder, 10)
			keys := newKeySet(key, "")
			if holder%8 == 0 {
				keys = newKeySet(key, key+"!")
			}
			var isGranted, isDelayed bool
			var group sync.WaitGroup
			group.Go(func() { isDelayed = table.BeginWrite(0, 0, keys) > 0 })
			group.Go(func() { isGranted = table.tryAddLease(account{holder: holder}, key, table.GetMark(), MinDuration) })
			group.Wait()
			require.Equal(t, isGranted, isDelayed)
			table.EndWrite(keys)
		}
	})
}
