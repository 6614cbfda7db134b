package kv_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/random"
)

const aliveKey = "alive"

type committerFixture struct {
	*kv.Committer
	store            *memstore.Store
	client, observer *kv.Client
	isFenced         atomic.Bool
}

// startCommitter must run in a bubble.
func startCommitter(t *testing.T, planDelivery func() memstore.Delivery) *committerFixture {
	f := &committerFixture{store: memstore.New()}
	f.store.OnInvalidRequest = func(err error) { t.Errorf("invalid request: %v", err) }
	f.observer = kv.NewClient(&memstore.Connection{Store: f.store}, "")
	_, err := f.observer.Apply(t.Context(), newPut(aliveKey, ""))
	require.NoError(t, err)
	client := kv.NewClient(&memstore.Connection{Store: f.store, PlanDelivery: planDelivery}, "")
	f.client = client
	ctx, stop := context.WithCancel(context.Background())
	f.Committer = kv.NewCommitter(ctx, client, aliveKey, "sequence", func() { f.isFenced.Store(true) })
	t.Cleanup(func() {
		stop()
		client.Close()
		f.observer.Close()
		time.Sleep(time.Hour)
	})
	return f
}

func newPut(key, value string) *kv.Operation {
	operation := &kv.Operation{}
	operation.Put(key, []byte(value))
	return operation
}

func (f *committerFixture) readKey(t *testing.T, key string) kv.Pair {
	pair, err := f.observer.ReadKey(t.Context(), key)
	assert.NoError(t, err)
	return pair
}

// planDeliveries returns the given deliveries for the first requests, and prompt ones afterwards.
func planDeliveries(deliveries ...memstore.Delivery) func() memstore.Delivery {
	var requestCount atomic.Int32
	return func() memstore.Delivery {
		if index := int(requestCount.Add(1)) - 1; index < len(deliveries) {
			return deliveries[index]
		}
		return memstore.Delivery{RequestDelay: time.Millisecond}
	}
}

func TestLostReplyYieldsTheOutcomeOfEachOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, planDeliveries(memstore.Delivery{DropsReply: true}, memstore.Delivery{}, memstore.Delivery{DropsReply: true}))
		// The second batch has the opposite outcomes, so the markers of the first must not count.
		for round := range 2 {
			outcomes := make([]error, 4)
			for index := range outcomes {
				key := fmt.Sprint("key", round, index)
				operation := newPut(key, "")
				operation.RequireRevision(key, int64((round+index)%2))
				f.Defer(operation, func(_ int64, err error) { outcomes[index] = err })
			}
			time.Sleep(time.Minute)
			synctest.Wait()
			for index, err := range outcomes {
				isExpected := (round+index)%2 == 0
				require.Equal(t, isExpected, f.readKey(t, fmt.Sprint("key", round, index)).Exists())
				require.Equal(t, isExpected, err == nil)
				require.Equal(t, !isExpected, errors.Is(err, kv.ErrConflict))
			}
		}
	})
}

func TestOnlyAnExpeditedOperationOvertakesTheTransactionsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := memstore.Delivery{RequestDelay: 50 * time.Millisecond}
		f := startCommitter(t, planDeliveries(slow, slow))
		startCommit := func(operation *kv.Operation) {
			go func() {
				_, err := f.Commit(operation)
				assert.NoError(t, err)
			}()
			time.Sleep(5 * time.Millisecond)
		}
		for _, key := range []string{"first", "second", "queued"} {
			startCommit(newPut(key, ""))
		}
		require.False(t, f.readKey(t, "queued").Exists())
		expedited := newPut("expedited", "")
		expedited.Expedite()
		startCommit(expedited)
		startCommit(newPut("later", ""))
		for key, isExpected := range map[string]bool{"first": false, "queued": true, "expedited": true, "later": false} {
			require.Equal(t, isExpected, f.readKey(t, key).Exists(), key)
		}
		time.Sleep(slow.RequestDelay)
		require.True(t, f.readKey(t, "later").Exists())
	})
}

func TestLateAttemptDoesNotCommitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, planDeliveries(memstore.Delivery{RequestDelay: time.Minute}))
		for _, value := range []string{"old", "new"} {
			_, err := f.Commit(newPut("key", value))
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, "new", string(f.readKey(t, "key").Value))
	})
}

func TestCommitWithoutAliveKeyIsFenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startCommitter(t, nil)
		var expiry kv.Operation
		expiry.Delete(aliveKey)
		_, err := f.observer.Apply(t.Context(), &expiry)
		require.NoError(t, err)
		_, err = f.Commit(newPut("key", ""))
		require.ErrorIs(t, err, kv.ErrFenced)
		require.True(t, f.isFenced.Load())
		require.False(t, f.readKey(t, "key").Exists())
	})
}

func TestBatchesStayWithinTheStoreLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, source := startCommitter(t, nil), random.New(1)
		var callers sync.WaitGroup
		for caller := range 400 {
			operation := newPut(fmt.Sprint("large", caller), strings.Repeat("v", source.DrawSize(1, 200<<10)))
			for index := range source.DrawSize(1, kv.MaxWidth) - 1 {
				operation.Put(fmt.Sprint("key", caller, "/", index), nil)
			}
			operation.Touch(kv.Touch{Key: fmt.Sprint("touched", caller/2), MarkerKey: fmt.Sprint("marker", caller/2), Value: []byte{1}, Guard: kv.Guard{Span: kv.Prefix("guard")}})
			callers.Go(func() {
				_, err := f.Commit(operation)
				assert.NoError(t, err)
			})
		}
		callers.Wait()
	})
}

// Workers claim one of a few slots if a whole range is empty, and then clear the range. That is a
// mutex only if every batch equals its operations in sequence and every outcome is reported truly.
func TestConcurrentOperationsAreSerializableUnderMessageLoss(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			source := random.New(seed)
			f := startCommitter(t, func() memstore.Delivery {
				return memstore.Delivery{
					RequestDelay: source.DrawDuration(time.Millisecond, time.Second), DropsRequest: source.DrawBool(0.1),
					DropsReply: source.DrawBool(0.1), ResetsConnection: source.DrawBool(0.1),
				}
			})
			var mutex sync.Mutex
			reportedClaims, storedClaims := map[string]int64{}, map[string]int64{}
			var workers sync.WaitGroup
			for worker := range 8 {
				workers.Go(func() {
					for attempt := range 20 {
						slot, record := fmt.Sprint("slot", source.IntN(2), "/"), fmt.Sprint("claim/", worker, "/", attempt)
						claim := newPut(slot+record, "")
						claim.RequireEmpty(kv.Prefix(slot))
						if claim.Put(record, nil); source.DrawBool(0.3) {
							claim.Expedite()
						}
						revision, err := f.Commit(claim)
						if err != nil {
							assert.ErrorIs(t, err, kv.ErrConflict)
							continue
						}
						assert.Len(t, f.store.List(kv.GetVolumePrefix("")+slot), 1, "seed %d", seed)
						mutex.Lock()
						reportedClaims[record] = revision
						mutex.Unlock()
						var release kv.Operation
						release.DeleteSpan(kv.Prefix(slot))
						_, err = f.Commit(&release)
						assert.NoError(t, err)
					}
				})
			}
			workers.Wait()
			time.Sleep(time.Minute)
			for pair, err := range f.observer.Scan(t.Context(), kv.Prefix("claim/")) {
				require.NoError(t, err)
				storedClaims[pair.Key] = pair.ModRevision
			}
			require.NotEmpty(t, storedClaims)
			require.True(t, maps.Equal(storedClaims, reportedClaims), "seed %d", seed)
		})
	}
}

func TestFollowReportsKeysAfterAWatchFailure(t *testing.T) {
	const interval = time.Second
	for name, breakWatches := range map[string]func(*memstore.Store){"stall": (*memstore.Store).StallWatches, "compaction": (*memstore.Store).Compact} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startCommitter(t, nil)
				var reported sync.Map
				go f.observer.Follow(t.Context(), "recall/", interval, func(pair kv.Pair) { reported.Store(pair.Key, nil) })
				requireReportedWithin := func(key string, timeout time.Duration) {
					_, err := f.Commit(newPut(key, ""))
					require.NoError(t, err)
					time.Sleep(timeout)
					_, isReported := reported.Load(key)
					require.True(t, isReported, key)
				}
				time.Sleep(interval / 2)
				breakWatches(f.store)
				requireReportedWithin("recall/by-read", interval)
				time.Sleep(2 * interval)
				requireReportedWithin("recall/by-new-watch", interval/10)
			})
		})
	}
}

func TestStoreThatFillsDuringARetry(t *testing.T) {
	for name, test := range map[string]struct {
		firstAttempt memstore.Delivery
		waitsForRoom bool
	}{
		"the first attempt has committed": {memstore.Delivery{DropsReply: true}, false},
		"the first attempt is in flight":  {memstore.Delivery{RequestDelay: time.Minute}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startCommitter(t, planDeliveries(test.firstAttempt))
				time.AfterFunc(100*time.Millisecond, func() { f.store.SetFull(true) })
				const fullDuration = 2 * time.Minute
				start := time.Now()
				defer time.AfterFunc(fullDuration, func() { f.store.SetFull(false) }).Stop()
				_, err := f.Commit(newPut("key", "value"))
				require.NoError(t, err)
				require.Equal(t, test.waitsForRoom, time.Since(start) >= fullDuration)
				require.False(t, f.isFenced.Load())
			})
		})
	}
}
