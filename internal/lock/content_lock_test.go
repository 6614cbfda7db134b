package lock_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// The second waiter inherits the queue position of the first, which has already recalled the holder.
func TestLaterWaiterReplacesARecallThatAllowsADowngrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		holder, waiter := v.Join(v.NewConfig(nil, nil)), v.Join(v.NewConfig(nil, nil))
		putSharedLock(t, holder)
		manager, recallKey := startManager(waiter), meta.ClassRecall.Key(holder.ID, meta.RootInode)
		startWaiter := func(timeout time.Duration, keepsContent bool) {
			limited, cancel := context.WithTimeout(ctx, timeout)
			go func() {
				defer cancel()
				_, _ = manager.WaitForTicket(limited, meta.RootInode, lock.TicketRequest{IsExclusive: true, KeepsContent: keepsContent})
			}()
			time.Sleep(time.Second)
		}
		startWaiter(3*time.Second, true)
		startWaiter(5*time.Second, false)
		first, err := v.Client.ReadKey(ctx, recallKey)
		require.NoError(t, err)
		require.True(t, lock.AllowsDowngrade(first))
		require.Equal(t, waiter.ID, lock.GetRecallSender(first))

		time.Sleep(2 * time.Second)
		second, err := v.Client.ReadKey(ctx, recallKey)
		require.NoError(t, err)
		require.True(t, second.Exists() && !lock.AllowsDowngrade(second))
		var operation kv.Operation
		lock.PlanDowngrade(&operation, meta.RootInode, holder.ID, first)
		_, err = holder.Committer.Commit(&operation)
		require.ErrorIs(t, err, kv.ErrConflict)
		time.Sleep(5 * time.Second)
	})
}
