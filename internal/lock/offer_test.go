package lock

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
)

// The sweep of a revoked incarnation also deletes its positions.
func TestAbsentOfferCountsAsAppliedOnlyUnderTheLease(t *testing.T) {
	p := &position{Ticket: Ticket{key: "own", queue: &ticketQueue{offer: new(TicketRequest)}}}
	checkOffer := func(positionKey string, alive ...kv.Pair) error {
		return p.checkOffer(kv.Snapshot{Results: []kv.Result{{}, {Pairs: []kv.Pair{{Key: positionKey}}}, {Pairs: alive}}})
	}
	require.NoError(t, checkOffer("own", kv.Pair{ModRevision: 1}))
	require.ErrorIs(t, checkOffer("other", kv.Pair{ModRevision: 1}), ErrOfferApplied)
	require.ErrorIs(t, checkOffer("other"), kv.ErrFenced)
}
