package membership_test

import (
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func readValue(t *testing.T, v *memvolume.Volume, key string) []byte {
	pair, err := v.Client.ReadKey(t.Context(), key)
	require.NoError(t, err)
	require.True(t, pair.Exists())
	return pair.Value
}

// Release 0.3 decodes the members as JSON before any fence, and the counter as a number before it attaches.
func TestConvertedVolumeStopsTheDecodersOfRelease03(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		joined, recovered := formatVersion1(t), formatVersion1(t)
		member := joined.Join(joined.NewConfig(nil, nil))
		require.False(t, json.Valid(readValue(t, joined, meta.ClassMember.Key(member.ID))))
		recoverVersion1(t, recovered)
		for _, v := range []*memvolume.Volume{joined, recovered} {
			_, err := meta.DecodeNumber(readValue(t, v, meta.ClassIncarnation.Key()))
			require.ErrorIs(t, err, meta.ErrCorrupt)
		}
	})
}

func TestRefusedUpgradeKeepsTheCounterOfRelease03(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := formatVersion1(t)
		config := v.NewConfig(nil, nil)
		config.Fence = &memdisk.Port{Disk: v.Disk, OnAttach: func(uint64) { addOlderMember(t, v, meta.OfflineLockTTL) }}
		_, err := membership.Join(t.Context(), config, v.Volume)
		require.ErrorIs(t, err, membership.ErrOlderMember)
		_, err = meta.DecodeNumber(readValue(t, v, meta.ClassIncarnation.Key()))
		require.NoError(t, err)
	})
}

func TestOfflineCommandWithAnExpiredLockNoticesAJoinThatBeganBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var offline *records.Offline
		config := v.NewConfig(nil, nil)
		config.Fence = &memdisk.Port{Disk: v.Disk, OnAttach: func(uint64) {
			var err error
			offline, err = records.StartOffline(t.Context(), v.Client, "test")
			require.NoError(t, err)
			offline.Close(t.Context())
		}}
		member, err := membership.Join(t.Context(), config, v.Volume)
		require.NoError(t, err)
		require.NoError(t, member.Close(t.Context()))
		require.ErrorIs(t, offline.Commit(t.Context(), &kv.Operation{}), records.ErrVolumeInUse)
	})
}

func TestJoinSkipsTheDiskSlotOfAMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		first := v.Join(v.NewConfig(nil, nil))
		putKey(t, v, meta.ClassIncarnation.Key(), meta.EncodeCounter(first.ID+v.CountSlots()-1, meta.FormatVersion), 0)
		require.Equal(t, first.ID+v.CountSlots()+1, v.Join(v.NewConfig(nil, nil)).ID)
	})
}

func TestJoinThatWaitsForTheLockOfAKilledCommandKeepsItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		config := v.NewConfig(nil, nil)
		config.Fence = &memdisk.Port{Disk: v.Disk, OnAttach: func(uint64) {
			// An election restarts the lock's TTL, so the wait can exceed it.
			lease, err := v.Client.GrantLease(t.Context(), 2*meta.OfflineLockTTL)
			require.NoError(t, err)
			putKey(t, v, meta.ClassOfflineLock.Key(), []byte("test"), lease)
		}}
		member := v.Join(config)
		time.Sleep(meta.OfflineLockTTL)
		require.NoError(t, member.Lifetime.Err())
	})
}
