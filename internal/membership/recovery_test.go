package membership_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// joinAndPartition returns a member that no longer reaches the store, and does not know it.
func joinAndPartition(v *memvolume.Volume) *membership.Incarnation {
	var isPartitioned atomic.Bool
	defer isPartitioned.Store(true)
	return v.Join(v.NewConfig(func() memstore.Delivery { return memstore.Delivery{DropsRequest: isPartitioned.Load()} }, nil))
}

func writeBlock(member *membership.Incarnation) error {
	return member.Writer.Write(0, [][]byte{{1}})
}

func TestPartitionedMemberIsRevokedWithinTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		victim, survivor := joinAndPartition(v), v.Join(v.NewConfig(nil, nil))
		time.Sleep(10 * time.Second)
		isRevoked, err := survivor.IsRevoked(t.Context(), victim.ID)
		require.NoError(t, err)
		require.True(t, isRevoked)
		require.ErrorIs(t, writeBlock(victim), fence.ErrFenced)
	})
}

func TestEarlyRevocationWaitsOutTheValidityWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		victim := joinAndPartition(v)
		members, err := membership.ListMembers(t.Context(), v.Client)
		require.NoError(t, err)
		require.NoError(t, membership.FenceMember(t.Context(), v.NewConfig(nil, nil), members[0].Member))
		require.Zero(t, v.CountKeys(meta.ClassMember))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, victim.WaitUntilValid(ctx), context.DeadlineExceeded)
	})
}

func TestFailedFenceKeepsTheMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var isRepaired atomic.Bool
		victim := joinAndPartition(v)
		v.Join(v.NewConfig(nil, func(memdisk.Request) memdisk.Plan { return memdisk.Plan{Fails: !isRepaired.Load()} }))
		time.Sleep(time.Minute)
		members, err := membership.ListMembers(t.Context(), v.Client)
		require.NoError(t, err)
		require.Len(t, members, 2)
		require.Contains(t, members[0].FenceError, memdisk.ErrInjected.Error())
		require.NoError(t, writeBlock(victim))

		isRepaired.Store(true)
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, v.CountKeys(meta.ClassMember))
		require.ErrorIs(t, writeBlock(victim), fence.ErrFenced)
	})
}

func TestSlowHeartbeatReplyDoesNotExtendValidity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replyDelay = 300 * time.Millisecond
		v := memvolume.Format(t, 4)
		member := v.Join(v.NewConfig(func() memstore.Delivery { return memstore.Delivery{ReplyDelay: replyDelay} }, nil))
		for range 100 {
			require.LessOrEqual(t, member.GetValidUntil()-member.Now(), membership.ValidityWindow-replyDelay)
			time.Sleep(37 * time.Millisecond)
		}
	})
}

func TestMemberSurvivesAStoreOutage(t *testing.T) {
	for outage := time.Second; outage < time.Minute; outage += 3 * time.Second {
		synctest.Test(t, func(t *testing.T) {
			v := memvolume.Format(t, 4)
			member := v.Join(v.NewConfig(nil, nil))
			v.Store.StartOutage(outage)
			time.Sleep(outage + 30*time.Second)
			require.NoError(t, member.WaitUntilValid(t.Context()), "outage of %s", outage)
		})
	}
}

func TestMemberSurvivesRevocationByAFormerLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var requestCount atomic.Int64
		member := v.Join(v.NewConfig(func() memstore.Delivery { return memstore.Delivery{DropsReply: requestCount.Add(1)%7 == 0} }, nil))
		for range 20 {
			before, err := membership.ListMembers(t.Context(), v.Client)
			require.NoError(t, err)
			v.Store.StartOutage(time.Second)
			time.Sleep(4500 * time.Millisecond)
			v.Store.RevokeLease(before[0].Lease)
			time.Sleep(10 * time.Second)
			require.NoError(t, member.WaitUntilValid(t.Context()))
		}
	})
}
