package kv_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
)

func TestRejectedOperationFailsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, nil)
		f.store.OnInvalidRequest = func(error) {}
		const invalidIndex, conflictingIndex = 2, 3
		outcomes := make([]chan error, 6)
		for index := range outcomes { // Deferred operations share one batch.
			operation := newPut(fmt.Sprint("key", index), "value")
			switch index {
			case invalidIndex:
				operation.Delete(fmt.Sprint("key", index))
			case conflictingIndex:
				operation.RequirePresent("absent")
			}
			outcomes[index] = make(chan error, 1)
			f.Defer(operation, func(_ int64, err error) { outcomes[index] <- err })
		}
		for index, outcome := range outcomes {
			switch err := <-outcome; index {
			case invalidIndex:
				require.ErrorContains(t, err, "duplicate key")
			case conflictingIndex:
				require.ErrorIs(t, err, kv.ErrConflict)
			default:
				require.NoError(t, err)
			}
			require.Equal(t, index != invalidIndex && index != conflictingIndex, f.readKey(t, fmt.Sprint("key", index)).Exists())
		}
		require.False(t, f.isFenced.Load())
	})
}
