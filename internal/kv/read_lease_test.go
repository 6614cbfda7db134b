package kv_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

func readWithLease(t *testing.T, client *kv.Client, key string) kv.ReadLease {
	snapshot, err := client.Read(t.Context(), kv.Query{Span: kv.Key(key), LeaseScope: kv.LeaseIfPresent})
	require.NoError(t, err)
	return snapshot.Results[0].Lease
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
				require.GreaterOrEqual(t, own.Duration, readlease.MinDuration)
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

func TestReadLeaseExcludesTheWaitInTheQueue(t *testing.T) {
	for _, queueTime := range []time.Duration{100 * time.Millisecond, 390 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var replyDelay atomic.Int64
			store := memstore.New()
			writer := kv.NewClient(&memstore.Connection{Store: store}, "")
			reader := kv.NewClient(&memstore.Connection{Store: store, PlanDelivery: func() memstore.Delivery {
				return memstore.Delivery{ReplyDelay: time.Duration(replyDelay.Load())}
			}}, "")
			_, err := writer.Apply(t.Context(), newPut("key", "old"))
			require.NoError(t, err)
			replyDelay.Store(int64(queueTime))
			for range 2 { // These occupy all senders.
				go func() { _, _ = reader.ReadKey(t.Context(), "other") }()
			}
			synctest.Wait()
			replyDelay.Store(0)
			start := time.Now()
			duration := readWithLease(t, reader, "key").Duration
			require.Greater(t, duration, min(queueTime, 250*time.Millisecond))
			require.LessOrEqual(t, duration, 300*time.Millisecond)
			_, err = writer.Apply(t.Context(), newPut("key", "new"))
			require.NoError(t, err)
			require.Greater(t, time.Since(start), duration)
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

func listLeasedKeys(t *testing.T, client *kv.Client, keys ...string) (leasedKeys []string) {
	var queries []kv.Query
	for _, key := range keys {
		queries = append(queries, kv.Query{Span: kv.Key(key), LeaseScope: kv.LeaseAlways})
	}
	snapshot, err := client.Read(t.Context(), queries...)
	require.NoError(t, err)
	for index, result := range snapshot.Results {
		if result.Lease.Duration > 0 {
			leasedKeys = append(leasedKeys, keys[index])
		}
	}
	return leasedKeys
}

func TestLeaseOnAnAbsentKeyDelaysItsCreation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, nil)
		require.Equal(t, []string{"key"}, listLeasedKeys(t, f.observer, "key"))
		require.Greater(t, measureCommit(t, f, newPut("key", "")), readlease.MinDuration)
		require.Equal(t, []string{"key"}, listLeasedKeys(t, f.observer, "absent", "key", "also absent"), "only leases on absent keys are suspended")
	})
}

func TestOnlyASuccessfulCommitYieldsALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, nil)
		var lease kv.ReadLease
		conflicting, operation := newPut("key", ""), newPut("key", "")
		conflicting.RequirePresent("key")
		conflicting.AskForLease("key", &lease)
		_, err := f.Commit(conflicting)
		require.ErrorIs(t, err, kv.ErrConflict)
		require.Zero(t, lease.Duration)

		start := time.Now()
		operation.AskForLease("key", &lease)
		measureCommit(t, f, operation)
		require.Positive(t, lease.Duration)
		require.False(t, f.client.HasWritten("key", lease))
		_, err = f.observer.Apply(t.Context(), newPut("key", "other"))
		require.NoError(t, err)
		require.Greater(t, time.Since(start), lease.Duration)
		measureCommit(t, f, newPut("key", ""))
		require.True(t, f.client.HasWritten("key", lease))
	})
}
