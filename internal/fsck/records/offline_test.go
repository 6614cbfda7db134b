package records_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestCommitRecognizesItsOwnAttemptAfterALostReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dropsNextReply := false
		client := memvolume.Format(t, 1).NewConfig(func() memstore.Delivery {
			delivery := memstore.Delivery{RequestDelay: time.Millisecond, DropsReply: dropsNextReply}
			dropsNextReply = false
			return delivery
		}, nil).Client
		winner, err := records.StartOffline(t.Context(), client)
		require.NoError(t, err)
		loser, err := records.StartOffline(t.Context(), client)
		require.NoError(t, err)

		for range 2 {
			dropsNextReply = true
			require.NoError(t, winner.Commit(t.Context(), &kv.Operation{}))
			dropsNextReply = true
			require.ErrorIs(t, loser.Commit(t.Context(), &kv.Operation{}), records.ErrVolumeInUse)
		}
	})
}
