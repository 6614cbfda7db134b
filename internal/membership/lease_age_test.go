package membership_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// etcdConnection can be partitioned.
type etcdConnection struct {
	*memstore.Connection
	isPartitioned atomic.Bool
}

func joinThroughEtcd(t *testing.T, v *memvolume.Volume, memberCount int) (members []*membership.Incarnation, connections []*etcdConnection) {
	t.Cleanup(func() { time.Sleep(time.Hour) }) // Long leases must end before the bubble.
	for range memberCount {
		connection := &etcdConnection{Connection: &memstore.Connection{Store: v.Store}}
		connection.PlanDelivery = func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: time.Millisecond, DropsRequest: connection.isPartitioned.Load()}
		}
		config := v.NewConfig(nil, nil)
		config.Client = kv.NewClient(connection, "")
		t.Cleanup(config.Client.Close)
		members, connections = append(members, v.Join(config)), append(connections, connection)
	}
	return members, connections
}

func TestLongLeasesSurviveAStallOfTheStore(t *testing.T) {
	for stall := time.Second; stall < 2*time.Minute; stall += 7300 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			members, connections := joinThroughEtcd(t, memvolume.Format(t, 4), 4)
			for _, connection := range connections {
				connection.isPartitioned.Store(true)
			}
			time.Sleep(stall)
			for _, connection := range connections {
				connection.isPartitioned.Store(false)
				time.Sleep(500 * time.Millisecond)
			}
			time.Sleep(20 * time.Second)
			for _, member := range members {
				require.NoError(t, member.WaitUntilValid(t.Context()), "stall of %s", stall)
			}
		})
	}
}

func TestAnySurvivorRevokesAllLongLeasesWithinTenSeconds(t *testing.T) {
	const memberCount = 8
	for survivorIndex := range memberCount {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			members, connections := joinThroughEtcd(t, v, memberCount)
			for index, connection := range connections {
				connection.isPartitioned.Store(index != survivorIndex)
			}
			time.Sleep(4500 * time.Millisecond)
			require.Equal(t, memberCount, v.CountKeys(meta.ClassAlive))
			time.Sleep(5500 * time.Millisecond)
			require.Equal(t, 1, v.CountKeys(meta.ClassMember))
			require.NoError(t, members[survivorIndex].WaitUntilValid(t.Context()))
			require.ErrorIs(t, writeBlock(members[(survivorIndex+1)%memberCount]), fence.ErrFenced)
		})
	}
}

func TestLongLeaseWithoutAPeerIsListedAsExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		_, connections := joinThroughEtcd(t, v, 1)
		connections[0].isPartitioned.Store(true)
		observer := kv.NewClient(&etcdConnection{Connection: &memstore.Connection{Store: v.Store}}, "")
		defer observer.Close()
		for _, expectedIsAlive := range []bool{true, false} {
			time.Sleep(3 * time.Second)
			members, err := membership.ListMembers(t.Context(), observer)
			require.NoError(t, err)
			require.Equal(t, expectedIsAlive, members[0].IsAlive)
		}
	})
}
