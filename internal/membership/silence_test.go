package membership_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// courteousMember has the default grace.
type courteousMember struct {
	*membership.Incarnation
	isPartitioned, hasExited atomic.Bool
}

func joinWithGrace(v *memvolume.Volume, memberCount int) (members []*courteousMember) {
	for range memberCount {
		member := &courteousMember{}
		config := v.NewConfig(func() memstore.Delivery {
			return memstore.Delivery{RequestDelay: time.Millisecond, DropsRequest: member.isPartitioned.Load()}
		}, nil)
		config.Grace, config.Fence = membership.DefaultGrace, &memdisk.Port{Disk: v.Disk, HasExited: member.hasExited.Load}
		member.Incarnation = v.Join(config)
		members = append(members, member)
		time.Sleep(130 * time.Millisecond)
	}
	return members
}

// waitForRevocation returns how long waiter has waited for blocker.
func waitForRevocation(t *testing.T, waiter, blocker *courteousMember) time.Duration {
	start := time.Now()
	for !waiter.IsKnownRevoked(blocker.ID) {
		_, err := waiter.CheckBlockers(t.Context(), blocker.ID)
		require.NoError(t, err)
		require.Less(t, time.Since(start), time.Minute)
		time.Sleep(membership.SilentPollInterval)
	}
	require.GreaterOrEqual(t, waiter.Now(), blocker.GetValidUntil())
	require.ErrorIs(t, writeBlock(blocker.Incarnation), fence.ErrFenced)
	return time.Since(start)
}

func TestSilentMemberKeepsItsLeaseUntilTheGraceEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		members := joinWithGrace(v, 4)
		for range 2 { // Each silence has the whole grace.
			members[0].isPartitioned.Store(true)
			time.Sleep(membership.DefaultGrace - 10*time.Second)
			listed, err := membership.ListMembers(t.Context(), v.Client)
			require.NoError(t, err)
			require.True(t, listed[0].IsSilent)
			require.True(t, members[1].IsCoordinator())
			members[0].isPartitioned.Store(false)
			time.Sleep(5 * time.Second)
			require.Less(t, members[0].Now(), members[0].GetValidUntil())
			require.NoError(t, writeBlock(members[0].Incarnation))
			require.False(t, members[1].IsCoordinator())
			require.Zero(t, v.CountKeys(meta.ClassSilence))
		}
		members[0].isPartitioned.Store(true)
		time.Sleep(membership.DefaultGrace + 2*time.Second)
		require.Equal(t, 3, v.CountKeys(meta.ClassMember))
		require.Zero(t, v.CountKeys(meta.ClassSilence))
	})
}

func TestBlockerIsFencedAfterAboutFiveSeconds(t *testing.T) {
	for victimIndex := range 4 {
		for phase := time.Duration(0); phase < membership.HeartbeatInterval; phase += 70 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				members := joinWithGrace(memvolume.Format(t, 4), 4)
				time.Sleep(time.Second + phase)
				members[victimIndex].isPartitioned.Store(true)
				duration := waitForRevocation(t, members[(victimIndex+1)%4], members[victimIndex])
				require.Greater(t, duration, 4500*time.Millisecond)
				require.Less(t, duration, 5300*time.Millisecond)
			})
		}
	}
}

func TestMemberThatHasLongBeenSilentIsFencedAtOnceBesideASilentCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		members := joinWithGrace(v, 12)
		for _, member := range members[:11] {
			member.isPartitioned.Store(true)
		}
		time.Sleep(30 * time.Second)
		require.Less(t, waitForRevocation(t, members[11], members[9]), 300*time.Millisecond)
		require.Equal(t, 11, v.CountKeys(meta.ClassMember))
	})
}

func TestSilentMemberWhoseProcessHasEndedIsFenced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		members := joinWithGrace(v, 2)
		members[1].isPartitioned.Store(true)
		members[1].hasExited.Store(true)
		time.Sleep(4500 * time.Millisecond)
		require.Equal(t, 1, v.CountKeys(meta.ClassMember))
	})
}

func TestCommonOutageFencesNoBlocker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		members := joinWithGrace(v, 4)
		for _, member := range members {
			member.isPartitioned.Store(true)
		}
		time.Sleep(10 * time.Minute)
		for _, member := range members {
			member.isPartitioned.Store(false)
			for range 40 {
				_, err := members[0].CheckBlockers(t.Context(), members[3].ID)
				require.NoError(t, err)
				time.Sleep(membership.SilentPollInterval)
			}
		}
		time.Sleep(20 * time.Second)
		require.Equal(t, 4, v.CountKeys(meta.ClassAlive))
	})
}

// readOnlyConnection loses the renewals and writes of a node, while its heartbeats succeed.
type readOnlyConnection struct {
	memstore.Connection
	isReadOnly atomic.Bool
}

func (c *readOnlyConnection) RenewLease(ctx context.Context, id int64) error {
	if c.isReadOnly.Load() {
		return nil
	}
	return c.Connection.RenewLease(ctx, id)
}

func (c *readOnlyConnection) Txn(ctx context.Context, encoded []byte, timeout time.Duration) ([]byte, error) {
	var parser wire.Parser
	connection := c.Connection
	if _, _ = parser.Parse(wire.KindTxn, encoded); parser.HasWrites && c.isReadOnly.Load() {
		connection.PlanDelivery = func() memstore.Delivery { return memstore.Delivery{DropsRequest: true} }
	}
	return connection.Txn(ctx, encoded, timeout)
}

func TestHeartbeatsOfASuspectedMemberExtendNoValidity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		waiter, connection := joinWithGrace(v, 1)[0], &readOnlyConnection{Connection: memstore.Connection{Store: v.Store}}
		config := v.NewConfig(nil, nil)
		config.Client = kv.NewClient(connection, "")
		t.Cleanup(config.Client.Close)
		blocker := &courteousMember{Incarnation: v.Join(config)}
		connection.isReadOnly.Store(true)
		require.Less(t, waitForRevocation(t, waiter, blocker), 6*time.Second)
	})
}

// The survivors list the silent members only in some heartbeats.
func TestSilenceBesideManyOthersStopsTheValidityAndReplacesTheCoordinator(t *testing.T) {
	const survivorCount, silentCount = 6, 64
	for phase := range 5 {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			members := joinWithGrace(v, survivorCount+silentCount)
			for _, member := range members[survivorCount:] {
				member.isPartitioned.Store(true)
			}
			time.Sleep(10*time.Second + time.Duration(phase)*membership.HeartbeatInterval)

			var operation kv.Operation
			operation.Put(meta.ClassSilence.Key(members[5].ID), nil)
			_, err := v.Client.Apply(t.Context(), &operation)
			require.NoError(t, err)
			time.Sleep(5 * time.Millisecond)
			for validUntil := members[5].GetValidUntil(); members[5].GetValidUntil() == validUntil; {
				time.Sleep(time.Millisecond)
			}
			require.Equal(t, silentCount, v.CountKeys(meta.ClassSilence), "a heartbeat has extended the validity beside its silence key")

			time.Sleep(5 * time.Second)
			for _, member := range members[:3] {
				member.isPartitioned.Store(true)
			}
			time.Sleep(2500 * time.Millisecond)
			require.True(t, members[3].IsCoordinator())
		})
	}
}
