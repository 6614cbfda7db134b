package kv_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

func readWithLease(t *testing.T, client *kv.Client, key string) kv.ReadLease {
	snapshot, err := client.Read(t.Context(), kv.Query{Span: kv.Key(key), AsksForLease: true})
	require.NoError(t, err)
	return snapshot.Lease
}

func measureCommit(t *testing.T, f *committerFixture, operation *kv.Operation) time.Duration {
	start := time.Now()
	_, err := f.Commit(operation)
	require.NoError(t, err)
	return time.Since(start)
}

func TestReadLeaseDelaysOnlyOtherClientsWritesOfItsKey(t *testing.T) {
	var rangeDeletion, otherRangeDeletion kv.Operation
	rangeDeletion.DeleteSpan(kv.Prefix("k"))
	otherRangeDeletion.DeleteSpan(kv.Prefix("other"))
	for name, test := range map[string]struct {
		operation *kv.Operation
		conflicts bool
	}{
		"put": {newPut("key", "new"), true}, "range deletion": {&rangeDeletion, true},
		"other key": {newPut("other", ""), false}, "other range": {&otherRangeDeletion, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startCommitter(t, nil)
				measureCommit(t, f, newPut("key", "old"))
				own := readWithLease(t, f.client, "key")
				require.Equal(t, readlease.MinDuration, own.Duration)
				require.Equal(t, time.Millisecond, measureCommit(t, f, test.operation))
				require.Equal(t, test.conflicts, f.client.HasWritten("key", own))

				measureCommit(t, f, newPut("key", "old"))
				require.Positive(t, readWithLease(t, f.observer, "key").Duration)
				require.Equal(t, test.conflicts, measureCommit(t, f, test.operation) > readlease.MinDuration)

				// A holder that has delayed a write gets no lease for a while.
				time.Sleep(2 * readlease.MinDuration)
				measureCommit(t, f, newPut("key", "old"))
				require.Equal(t, test.conflicts, readWithLease(t, f.observer, "key").Duration == 0)
				time.Sleep(time.Minute)
				require.Positive(t, readWithLease(t, f.observer, "key").Duration)
			})
		})
	}
}

func TestNoReadLeaseOnAbsentKeysOrKeysWithAnEtcdLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, nil)
		require.Zero(t, readWithLease(t, f.observer, "key").Duration)
		lease, err := f.client.GrantLease(t.Context(), time.Minute)
		require.NoError(t, err)
		var operation kv.Operation
		operation.PutWithLease("key", nil, lease)
		measureCommit(t, f, &operation)
		require.Zero(t, readWithLease(t, f.observer, "key").Duration)
	})
}

func TestReadThatOvertakesAnOwnWriteYieldsNoUsableLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, planDeliveries(memstore.Delivery{}, memstore.Delivery{RequestDelay: 5 * time.Millisecond}))
		measureCommit(t, f, newPut("key", "old"))
		go func() { _, _ = f.Commit(newPut("key", "new")) }()
		synctest.Wait()
		lease := readWithLease(t, f.client, "key")
		require.Positive(t, lease.Duration)
		require.True(t, f.client.HasWritten("key", lease))
		time.Sleep(10 * time.Millisecond)
		require.True(t, f.client.HasWritten("key", lease))
	})
}
