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

// A serial caller needs one interval for each request, whatever its kind, and however many others are running.
func TestStrictIntervalAppliesToEveryRequest(t *testing.T) {
	const interval, requestCount = 20 * time.Millisecond, 12
	var resetsConnection atomic.Bool
	client := kv.NewClient(kv.NewStrictlyPacedBackend(&memstore.Connection{Store: memstore.New(), PlanDelivery: func() memstore.Delivery {
		return memstore.Delivery{ReplyDelay: time.Millisecond, ResetsConnection: resetsConnection.Swap(false)}
	}}, interval), "")
	defer client.Close()
	ctx := t.Context()
	_, err := client.Apply(ctx, newPut(aliveKey, ""))
	require.NoError(t, err)
	committer := kv.NewCommitter(ctx, client, aliveKey, "sequence", func() {})
	commit := func(key string, prepare func(*kv.Operation)) error {
		operation := newPut(key, "")
		prepare(operation)
		_, err := committer.Commit(operation)
		return err
	}
	requestsByName := map[string]func() error{
		"commit":           func() error { return commit("a", func(*kv.Operation) {}) },
		"expedited commit": func() error { return commit("b", (*kv.Operation).Expedite) },
		"read":             func() error { _, err := client.Read(ctx, kv.Get("a")); return err },
		"read alone":       func() error { _, err := client.ReadAlone(ctx, kv.Get("a")); return err },
		"apply":            func() error { _, err := client.Apply(ctx, newPut("c", "")); return err },
		"renewal":          func() error { return client.RenewLease(ctx, 1) },
	}
	measure := func(name string, request func() error) {
		start := time.Now()
		for index := range requestCount {
			resetsConnection.Store(index == 0)
			assert.NoError(t, request(), name)
		}
		assert.GreaterOrEqual(t, time.Since(start), (requestCount-2)*interval, name)
	}
	var callers sync.WaitGroup
	for name, request := range requestsByName {
		measure(name, request)
	}
	for name, request := range requestsByName {
		callers.Go(func() { measure(fmt.Sprint("concurrent ", name), request) })
	}
	callers.Wait()
}
