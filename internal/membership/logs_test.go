package membership_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestLeaveSpillsTheInlineLogOfALateCommit(t *testing.T) {
	const requestDelay = 10 * time.Millisecond
	outcomes := map[bool]bool{}
	for commitDelay := requestDelay / 2; commitDelay < 4*requestDelay; commitDelay += requestDelay {
		synctest.Test(t, func(t *testing.T) {
			var nextDelay atomic.Int64
			v := memvolume.Format(t, 4)
			member := v.Join(v.NewConfig(func() memstore.Delivery {
				delay := time.Duration(nextDelay.Swap(int64(requestDelay)))
				return memstore.Delivery{RequestDelay: delay, ResetsConnection: delay == commitDelay}
			}, nil))
			time.Sleep(10 * requestDelay)
			nextDelay.Store(int64(commitDelay))
			var operation kv.Operation
			operation.Put(meta.ClassTopology.Key(), nil)
			meta.LogOrphanInline(&operation, 2)
			go func() { _, _ = member.Committer.Commit(&operation) }()
			synctest.Wait()
			require.NoError(t, member.Close(t.Context()))
			time.Sleep(commitDelay)

			commitCount := v.CountKeys(meta.ClassTopology)
			require.Equal(t, commitCount, v.CountKeys(meta.ClassOrphanLog), "log records of a commit that took %s", commitDelay)
			outcomes[commitCount > 0] = true
		})
	}
	require.Len(t, outcomes, 2, "the delays must lie on both sides of the leave")
}
