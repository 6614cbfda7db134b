package vfs_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestFlappingNodeBacksOff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const cycleCount, connectedDuration, partitionDuration = 40, 3 * time.Second, 9 * time.Second
		v, ctx := memvolume.Format(t, 8), t.Context()
		var isPartitioned atomic.Bool
		stable := startNode(t, v, nil)
		flapping := startNode(t, v, func() memstore.Delivery {
			return memstore.Delivery{DropsRequest: isPartitioned.Load(), ResetsConnection: isPartitioned.Load()}
		})
		created, number := createFile(t, stable, "shared")
		require.NoError(t, created.Flush(ctx, 0))
		created.Close()

		// runCycle reports whether the stable node has waited for a fence.
		runCycle := func() (hasWaited bool) {
			time.Sleep(connectedDuration)
			if flapping.CheckHealth() == nil {
				handle := openFile(t, flapping, number, writable)
				require.NoError(t, handle.Write(ctx, 0, []byte("x"), synchronousWrite))
			}
			isPartitioned.Store(true)
			defer isPartitioned.Store(false)
			start := time.Now()
			_, err := stable.SetAttributes(ctx, number, vfs.AttributeChange{Mode: new(uint32(0o600))})
			require.NoError(t, err)
			hasWaited = time.Since(start) > time.Second
			time.Sleep(time.Until(start.Add(partitionDuration)))
			return hasWaited
		}
		var waitCount int
		for range cycleCount {
			if runCycle() {
				waitCount++
			}
		}
		t.Logf("the stable node has waited in %d of %d cycles", waitCount, cycleCount)
		require.GreaterOrEqual(t, waitCount, 3)
		require.LessOrEqual(t, waitCount, cycleCount/4)

		// A stable network ends the backoff, and a long incarnation resets it.
		time.Sleep(35 * time.Second)
		require.Equal(t, 2, v.CountKeys(meta.ClassAlive))
		time.Sleep(30 * time.Second)
		require.True(t, runCycle())
		time.Sleep(connectedDuration)
		require.NoError(t, flapping.CheckHealth())
	})
}
