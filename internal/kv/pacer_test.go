package kv_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

type pacedFixture struct {
	*kv.Committer
	client       *kv.Client
	requestCount atomic.Int32
}

func startPacedClient(t *testing.T, sendInterval time.Duration) *pacedFixture {
	f := &pacedFixture{}
	f.client = kv.NewClient(kv.NewPacedBackend(&memstore.Connection{Store: memstore.New(), PlanDelivery: func() memstore.Delivery {
		f.requestCount.Add(1)
		return memstore.Delivery{ReplyDelay: time.Millisecond}
	}}, sendInterval), "")
	t.Cleanup(f.client.Close)
	_, err := f.client.Apply(t.Context(), newPut(aliveKey, ""))
	require.NoError(t, err)
	f.Committer = kv.NewCommitter(t.Context(), f.client, aliveKey, "sequence", func() {})
	return f
}

func (f *pacedFixture) putAndRead(t *testing.T, key string, count int) {
	for index := range count {
		_, err := f.Commit(newPut(key, fmt.Sprint(index)))
		assert.NoError(t, err)
		pair, err := f.client.ReadKey(t.Context(), key)
		assert.NoError(t, err)
		assert.Equal(t, fmt.Sprint(index), string(pair.Value))
	}
}

func TestPacedCallsReadTheirOwnWrites(t *testing.T) {
	f := startPacedClient(t, 5*time.Millisecond)
	var callers sync.WaitGroup
	for caller := range 32 {
		callers.Go(func() { f.putAndRead(t, fmt.Sprint(caller), 10) })
	}
	callers.Wait()
}

func TestPacedRequestsWaitForAnExpeditedCommit(t *testing.T) {
	f := startPacedClient(t, time.Hour)
	_, err := f.client.ReadAlone(t.Context(), kv.Get("key"))
	require.NoError(t, err)
	requestCount := f.requestCount.Load()
	var callers sync.WaitGroup
	callers.Go(func() {
		_, err := f.client.ReadKey(t.Context(), "key")
		assert.NoError(t, err)
	})
	callers.Go(func() {
		_, err := f.Commit(newPut("key", "value"))
		assert.NoError(t, err)
	})
	time.Sleep(50 * time.Millisecond)
	require.Equal(t, requestCount, f.requestCount.Load())

	var haveReturned atomic.Bool
	go func() {
		callers.Wait()
		haveReturned.Store(true)
	}()
	require.Eventually(t, func() bool {
		expedited := newPut("other", "value")
		expedited.Expedite()
		_, err := f.Commit(expedited)
		return err == nil && haveReturned.Load()
	}, 30*time.Second, time.Millisecond)
}
