package ceph

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const objectPrefix = "rbd_data.10a3c5d2e1f0"

// The expected values are from "ceph osd map" of Ceph 16.2.15.
func TestHashesEqualThoseOfCeph(t *testing.T) {
	for name, expected := range map[string]uint32{"a": 0x29eec818, "12345678901": 0x79f32d84, "123456789012": 0xf7e45e60} {
		require.Equal(t, expected, hashName(name), name)
	}
	require.EqualValues(t, 0xaff69ade, Layout{ObjectPrefix: objectPrefix}.hashObject(0))
	require.EqualValues(t, 0x36020b80, Layout{ObjectPrefix: objectPrefix}.hashObject(0x3fffff))
	require.EqualValues(t, 0xc396bb70, Layout{ObjectPrefix: objectPrefix, Namespace: "genomics"}.hashObject(1))
}

func TestOffsetsCoverTheGroupOfEveryObject(t *testing.T) {
	const objectSize, groupCount, groupMask = 4 << 20, 3000, 4095
	osdMap := OSDMap{Pools: []Pool{{Name: "data", GroupCount: groupCount, ObjectHash: jenkinsHash}}}
	for _, layout := range []Layout{{Size: 1 << 20}, {Size: 1 << 40}, {Size: 1<<30 + 3<<16, StripeUnit: 1 << 16, StripeCount: 8}} {
		layout.ObjectPrefix, layout.ObjectSize, layout.DataPool = objectPrefix, objectSize, "data"
		stripeUnit, stripeCount := int64(objectSize), int64(1)
		if layout.StripeCount != 0 {
			stripeUnit, stripeCount = layout.StripeUnit, layout.StripeCount
		}
		getGroup := func(offset int64) uint32 {
			return layout.hashObject(offset/(stripeCount*objectSize)*stripeCount+offset/stripeUnit%stripeCount) & groupMask
		}
		offsets, err := layout.ListGroupOffsets(osdMap)
		require.NoError(t, err)
		expected, actual := map[uint32]bool{}, map[uint32]bool{}
		for offset := int64(0); offset < layout.Size; offset += stripeUnit {
			expected[getGroup(offset)] = true
		}
		for _, offset := range offsets {
			require.Less(t, offset, layout.Size)
			actual[getGroup(offset)] = true
		}
		require.Equal(t, expected, actual)
		require.Len(t, offsets, len(expected))
	}
}

func TestUnknownPlacementIsRefused(t *testing.T) {
	layout := Layout{Size: 1 << 30, ObjectPrefix: objectPrefix, ObjectSize: 4 << 20, DataPool: "data"}
	for _, pool := range []Pool{
		{Name: "other", GroupCount: 8, ObjectHash: jenkinsHash}, {Name: "data", GroupCount: 8, ObjectHash: 1},
		{Name: "data", GroupCount: 8, ObjectHash: jenkinsHash, CacheTiers: []int{2}}, {Name: "data", ObjectHash: jenkinsHash},
	} {
		_, err := layout.ListGroupOffsets(OSDMap{Pools: []Pool{pool}})
		require.Error(t, err, "%+v", pool)
	}
}

func TestEntryThatExpiresSoonIsNoFence(t *testing.T) {
	osdMap := OSDMap{Modified: "2027-01-10T05:46:06.525282+0000", Blocklist: map[string]string{
		"192.0.2.1:0/1": "2047-01-05T05:46:06.255550+0000", "192.0.2.1:0/2": "2027-01-10T06:46:06.255550+0000",
	}}
	require.True(t, osdMap.IsBlocklistedForGood("192.0.2.1:0/1"))
	require.False(t, osdMap.IsBlocklistedForGood("192.0.2.1:0/2"))
	require.False(t, osdMap.IsBlocklistedForGood("192.0.2.1:0/3"))
}

func TestAddressMustNameOneClient(t *testing.T) {
	require.NoError(t, CheckAddress("192.0.2.1:0/77"))
	require.NoError(t, CheckAddress("[2001:db8::1]:0/77"))
	for _, address := range []string{"", "192.0.2.1", "192.0.2.1:0/0", "0.0.0.0:0/77", "[::]:0/77", "--help", "192.0.2.1:6800/77"} {
		require.Error(t, CheckAddress(address), address)
	}
}
