package membership_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// distortedAgeConnection passes the age of one lease through distortAge.
type distortedAgeConnection struct {
	*etcdConnection
	lease      int64
	distortAge func(time.Duration) time.Duration
}

func (c *distortedAgeConnection) ReadLeaseAge(ctx context.Context, lease int64) (time.Duration, error) {
	age, err := c.etcdConnection.ReadLeaseAge(ctx, lease)
	if lease == c.lease {
		age = c.distortAge(age)
	}
	return age, err
}

func TestWaitForFencesOutlastsADeadMemberAfterAnElection(t *testing.T) {
	for name, distortAge := range map[string]func(time.Duration) time.Duration{
		"extended lease": func(age time.Duration) time.Duration { return age - 2*time.Second },
		"saturated age":  func(age time.Duration) time.Duration { return min(age, 5*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v := memvolume.Format(t, 4)
				incarnations, _ := joinThroughEtcd(t, v, 2)
				members, err := membership.ListMembers(t.Context(), incarnations[0].Client)
				require.NoError(t, err)
				connection := &etcdConnection{Connection: &memstore.Connection{Store: v.Store}}
				client := kv.NewClient(&distortedAgeConnection{connection, members[1].Lease, distortAge}, "")
				t.Cleanup(client.Close)
				incarnations[1].End()
				require.NoError(t, membership.WaitForFences(t.Context(), client))
				members, err = membership.ListMembers(t.Context(), client)
				require.NoError(t, err)
				require.Len(t, members, 1, "members that are not recorded as fenced")
			})
		})
	}
}

func TestWaitForFencesIgnoresMembersThatJoinLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		incarnations, _ := joinThroughEtcd(t, v, 1)
		defer incarnations[0].End()
		result := make(chan error, 1)
		go func() { result <- membership.WaitForFences(t.Context(), incarnations[0].Client) }()
		for range 8 {
			time.Sleep(700 * time.Millisecond)
			joined, _ := joinThroughEtcd(t, v, 1)
			defer joined[0].End() // Otherwise it renews its lease through the hours of the cleanups.
		}
		returnedDuringJoins := len(result) == 1
		require.NoError(t, <-result)
		require.True(t, returnedDuringJoins)
	})
}
