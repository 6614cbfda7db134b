package vfs_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestAdvisoryLockCallsDelayTheRecallOfPagesForABoundedTime(t *testing.T) {
	const maxHoldTime, maxRecallTime = 50 * time.Millisecond, 15 * time.Millisecond
	for _, lockingDuration := range []time.Duration{0, 25 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			v, ctx := memvolume.Format(t, 4), t.Context()
			writer, reader := startNode(t, v, nil), startNode(t, v, nil)
			mapped, inode := createFile(t, writer, "mapped")
			_, err := mapped.ReadPages(ctx, 0, make([]byte, 4096))
			require.NoError(t, err)
			var locker sync.WaitGroup
			defer locker.Wait()
			locking, cancel := context.WithTimeout(ctx, lockingDuration)
			defer cancel()
			locker.Go(func() {
				for request := (meta.AdvisoryLock{Owner: 1}); locking.Err() == nil; time.Sleep(4 * time.Millisecond) {
					assert.NoError(t, mapped.Lock(ctx, request, false))
					assert.NoError(t, mapped.Unlock(request))
				}
			})
			start := time.Now()
			_, err = reader.GetAttributes(ctx, inode)
			require.NoError(t, err)
			holdEnd := start.Add(min(lockingDuration, maxHoldTime))
			require.WithinRange(t, time.Now(), holdEnd, holdEnd.Add(maxRecallTime), "lock calls for %v", lockingDuration)
		})
	}
}
