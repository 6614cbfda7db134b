package kv_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

// The client no longer tracks a commit that has ended with ErrFenced, so the store must delay it like another client's.
func TestAbandonedCommitWaitsForALaterReadLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, planDeliveries(memstore.Delivery{}, memstore.Delivery{RequestDelay: 5 * time.Millisecond, ResetsConnection: true}))
		measureCommit(t, f, newPut("key", "old"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Microsecond)
		defer cancel()
		_, err := kv.NewCommitter(ctx, f.client, aliveKey, "abandoned", func() {}).Commit(newPut("key", "new"))
		require.ErrorIs(t, err, kv.ErrFenced)

		lease := readWithLease(t, f.client, "key")
		require.Greater(t, lease.Duration, 15*time.Millisecond)
		time.Sleep(10 * time.Millisecond)
		require.False(t, f.client.HasWritten("key", lease))
		require.Equal(t, "old", string(f.readKey(t, "key").Value))
		time.Sleep(lease.Duration)
		require.Equal(t, "new", string(f.readKey(t, "key").Value))
	})
}
