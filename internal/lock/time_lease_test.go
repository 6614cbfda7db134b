package lock_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestTimeLeasesAreRenewedFromTheRequestAndNotAfterARecall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		holder := v.Join(v.NewConfig(func() memstore.Delivery { return memstore.Delivery{ReplyDelay: 200 * time.Millisecond} }, nil))
		start := holder.Now()
		validUntil, err := lock.RenewTimeLeases(t.Context(), holder)
		require.NoError(t, err)
		require.Equal(t, start+lock.TimeLeaseDuration, validUntil)

		var recall kv.Operation
		recall.Put(meta.ClassRecall.Key(holder.ID, meta.GetTimeLease(meta.RootInode)), nil)
		_, err = v.Client.Apply(t.Context(), &recall)
		require.NoError(t, err)
		validUntil, err = lock.RenewTimeLeases(t.Context(), holder)
		require.NoError(t, err)
		require.Zero(t, validUntil)
	})
}
