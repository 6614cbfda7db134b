package kv_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

func newBackgroundPut(key string) *kv.Operation {
	operation := newPut(key, "")
	operation.SetBackground()
	return operation
}

func TestBackgroundOperationsDelayNoOther(t *testing.T) {
	const operationCount, roundTrip = 1000, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, func() memstore.Delivery { return memstore.Delivery{RequestDelay: roundTrip} })
		var commits sync.WaitGroup
		revisions := make([]int64, operationCount)
		for index := range revisions {
			commits.Go(func() {
				var err error
				revisions[index], err = f.Commit(newBackgroundPut(fmt.Sprint(index)))
				assert.NoError(t, err)
			})
		}
		time.Sleep(roundTrip / 2)
		start := time.Now()
		revision, err := f.Commit(newPut("ordinary", ""))
		require.NoError(t, err)
		require.Equal(t, roundTrip, time.Since(start))
		commits.Wait()
		require.NotContains(t, revisions, revision)
		require.Less(t, time.Since(start), 10*roundTrip)
	})
}

func TestLostReplyYieldsTheOutcomeOfEachBackgroundOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, planDeliveries(memstore.Delivery{DropsReply: true}))
		var commits sync.WaitGroup
		// The last operation writes the key of the first, and so needs a second batch.
		for _, test := range []struct {
			key, absentKey string
			expected       error
		}{{"a", "a", nil}, {"b", aliveKey, kv.ErrConflict}, {"a", "a", kv.ErrConflict}} {
			commits.Go(func() {
				operation := newBackgroundPut(test.key)
				operation.RequireRevision(test.absentKey, 0)
				_, err := f.Commit(operation)
				assert.Equal(t, test.expected, err)
			})
			synctest.Wait()
		}
		commits.Wait()
		require.True(t, f.readKey(t, "a").Exists())
		require.False(t, f.readKey(t, "b").Exists())
	})
}

func TestStopCompletesBackgroundOperations(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := startCommitter(t, func() memstore.Delivery { return memstore.Delivery{DropsRequest: true} })
			ctx, stop := context.WithCancel(t.Context())
			committer := kv.NewCommitter(ctx, f.client, aliveKey, "other sequence", func() {})
			var commits sync.WaitGroup
			for index := range 300 {
				commits.Go(func() {
					_, err := committer.Commit(newBackgroundPut(fmt.Sprint(index)))
					assert.ErrorIs(t, err, kv.ErrFenced)
				})
			}
			synctest.Wait()
			time.Sleep(delay)
			stop()
			committer.Wait()
			commits.Wait()
		})
	}
}
