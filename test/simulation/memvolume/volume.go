// Package memvolume is a formatted in-memory volume without faults, for unit tests that run in a
// testing/synctest bubble.
package memvolume

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

// AreaBlocks is the default size of an area.
const AreaBlocks = 64

// Volume is a store and a disk.
type Volume struct {
	meta.Volume
	Store *memstore.Store
	Disk  *memdisk.Disk
	// Client is not a member.
	Client *kv.Client

	t     *testing.T
	start time.Time
}

// Format returns an empty volume with areas of AreaBlocks.
func Format(t *testing.T, areaCount uint64) *Volume {
	return FormatWithAreaBlocks(t, areaCount, AreaBlocks)
}

// FormatWithAreaBlocks returns an empty volume with areas of areaBlocks.
func FormatWithAreaBlocks(t *testing.T, areaCount, areaBlocks uint64) *Volume {
	return FormatWithRecord(t, meta.Volume{FormatVersion: meta.FormatVersion, AreaBlocks: areaBlocks, AreaCount: areaCount})
}

// FormatWithRecord returns an empty volume with the geometry of record.
func FormatWithRecord(t *testing.T, record meta.Volume) *Volume {
	v := &Volume{
		Volume: record,
		Store:  memstore.New(), Disk: &memdisk.Disk{}, t: t, start: time.Now().Add(-time.Second),
	}
	v.Store.OnInvalidRequest = func(err error) { t.Errorf("etcd would reject a transaction: %v", err) }
	t.Cleanup(func() { time.Sleep(time.Hour) }) // Lease timers must end before the bubble.
	v.Client = v.NewConfig(nil, nil).Client
	_, err := v.Client.Apply(t.Context(), meta.PlanFormat(v.Volume, 0, 0, time.Now().UnixNano()))
	require.NoError(t, err)
	return v
}

// NewConfig returns the configuration of a new node. Either function may be nil.
func (v *Volume) NewConfig(planDelivery func() memstore.Delivery, planDiskRequest func(memdisk.Request) memdisk.Plan) membership.Config {
	client := kv.NewClient(&memstore.Connection{Store: v.Store, PlanDelivery: planDelivery}, "")
	v.t.Cleanup(client.Close)
	return membership.Config{
		Client: client, Disk: v.Disk, RecoveryDisk: v.Disk, Fence: &memdisk.Port{Disk: v.Disk, PlanRequest: planDiskRequest},
		Now: func() time.Duration { return time.Since(v.start) },
	}
}

// Join returns a valid incarnation that ends with the test.
func (v *Volume) Join(config membership.Config) *membership.Incarnation {
	incarnation, err := membership.Join(context.Background(), config, v.Volume)
	require.NoError(v.t, err)
	v.t.Cleanup(incarnation.End)
	require.NoError(v.t, incarnation.WaitUntilValid(context.Background()))
	return incarnation
}

// CountKeys returns the number of keys of a class.
func (v *Volume) CountKeys(class meta.Class) int {
	return len(v.Store.List(kv.GetVolumePrefix("") + class.Key()))
}
