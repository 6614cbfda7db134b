package membership_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const olderIncarnation = 1000

func putKey(t *testing.T, v *memvolume.Volume, key string, value []byte, lease int64) {
	var operation kv.Operation
	operation.PutWithLease(key, value, lease)
	_, err := v.Client.Apply(t.Context(), &operation)
	require.NoError(t, err)
}

func formatVersion1(t *testing.T) *memvolume.Volume {
	v := memvolume.Format(t, 4)
	v.FormatVersion = 1
	putKey(t, v, meta.ClassVolume.Key(), v.Encode(), 0)
	return v
}

// addOlderMember writes the keys of a node of version 0.3 whose lease lasts for ttl.
func addOlderMember(t *testing.T, v *memvolume.Volume, ttl time.Duration) fence.Writer {
	writer, err := v.NewConfig(nil, nil).Fence.Attach(t.Context(), olderIncarnation)
	require.NoError(t, err)
	lease, err := v.Client.GrantLease(t.Context(), ttl)
	require.NoError(t, err)
	putKey(t, v, meta.ClassAlive.Key(olderIncarnation), nil, lease)
	putKey(t, v, meta.ClassMember.Key(olderIncarnation), meta.Member{NodeName: "older", Lease: lease, FenceIdentity: writer.Identity()}.Encode(), 0)
	return writer
}

func requireFormatVersion(t *testing.T, v *memvolume.Volume, expected uint32) {
	pair, err := v.Client.ReadKey(t.Context(), meta.ClassVolume.Key())
	require.NoError(t, err)
	volume, err := meta.DecodeVolume(pair)
	require.NoError(t, err)
	require.Equal(t, expected, volume.FormatVersion)
}

func recoverVersion1(t *testing.T, v *memvolume.Volume) {
	config := v.NewConfig(nil, nil)
	config.AssumesFenced = true
	require.NoError(t, admin.RecoverVolume(t.Context(), config))
}

func TestRecoveryRaisesTheFormatVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := formatVersion1(t)
		recoverVersion1(t, v)
		requireFormatVersion(t, v, meta.FormatVersion)
	})
}

func TestUpgradeIsRefusedWhileAnOlderMemberIsAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := formatVersion1(t)
		addOlderMember(t, v, time.Minute)
		_, err := membership.Join(t.Context(), v.NewConfig(nil, nil), v.Volume)
		require.ErrorIs(t, err, membership.ErrOlderMember)
		require.ErrorContains(t, err, `node "older"`)
		requireFormatVersion(t, v, 1)
		require.Equal(t, 1, v.CountKeys(meta.ClassAlive))
	})
}

func TestUpgradeIsRefusedIfAnOlderNodeJoinsConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := formatVersion1(t)
		config := v.NewConfig(nil, nil)
		config.Fence = &memdisk.Port{Disk: v.Disk, OnAttach: func(uint64) { addOlderMember(t, v, time.Minute) }}
		_, err := membership.Join(t.Context(), config, v.Volume)
		require.ErrorIs(t, err, membership.ErrOlderMember)
		requireFormatVersion(t, v, 1)
	})
}

func TestConcurrentUpgradesFenceADeadOlderMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 8
		v := formatVersion1(t)
		writer := addOlderMember(t, v, 5*time.Second)
		var attaches, joins sync.WaitGroup
		attaches.Add(nodeCount)
		for range nodeCount {
			config := v.NewConfig(func() memstore.Delivery { return memstore.Delivery{RequestDelay: time.Millisecond} }, nil)
			config.Fence = &memdisk.Port{Disk: v.Disk, OnAttach: func(uint64) {
				attaches.Done()
				attaches.Wait()
			}}
			joins.Go(func() { v.Join(config) })
		}
		joins.Wait()
		requireFormatVersion(t, v, meta.FormatVersion)
		require.Equal(t, nodeCount, v.CountKeys(meta.ClassMember))
		require.ErrorIs(t, writer.Write(meta.StampOffset, [][]byte{{1}}), fence.ErrFenced)
	})
}
