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
		loser, err := records.StartOffline(t.Context(), client, "loser")
		require.NoError(t, err)
		loser.Close(t.Context()) // As after a pause that outlasts the lock.
		winner, err := records.StartOffline(t.Context(), client, "winner")
		require.NoError(t, err)
		winner.Close(t.Context()) // Its renewals would take the dropped replies.

		for range 2 {
			dropsNextReply = true
			require.NoError(t, winner.Commit(t.Context(), &kv.Operation{}))
			dropsNextReply = true
			require.ErrorIs(t, loser.Commit(t.Context(), &kv.Operation{}), records.ErrVolumeInUse)
		}
	})
}
