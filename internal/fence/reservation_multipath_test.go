package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// secondInitiator gives a path its own registration, also on NVMe, which has one for each host ID.
const secondInitiator = initiatorCount

// attachMultipathHosts attaches three hosts, of which the first does not poll for new paths.
func attachMultipathHosts(t *testing.T) (*logicalUnit, []Method, []Writer) {
	skipUnlessGuest(t, *guestMultipath == multipathMapper)
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	writers[0].(*reservationWriter).stopPolling()
	return unit, methods, writers
}

func (p testPath) open(t *testing.T) openPath {
	device := openDisk(t, p.deviceNode)
	directory, err := findSysfsDirectory(device.Descriptor())
	require.NoError(t, err)
	paths, err := listPaths(directory)
	require.NoError(t, err)
	return openPath{paths[0], device, device.Descriptor()}
}

func TestGuestAttachAndFenceWithFailedPath(t *testing.T) {
	unit, methods, writers := attachMultipathHosts(t)
	for _, path := range unit.paths[0] {
		path.switchPath(t, false)
		for _, victim := range []int{1, 2, 2} {
			require.NoError(t, methods[0].Fence(t.Context(), writers[victim].Identity()))
		}
		require.NoError(t, writers[0].Close())
		writers[0] = attachWriter(t, methods[0], 9)
		require.NoError(t, writeText(writers[0], "one path"))
		unit.requireAllPathsFenced(t, 1)
		path.switchPath(t, true)
	}
}

func TestGuestFenceCoversPathThatWasDownAtAttach(t *testing.T) {
	unit, methods, writers := attachMultipathHosts(t)
	unit.paths[0][1].switchPath(t, false)
	require.NoError(t, writers[0].Close())
	victim := attachWriter(t, methods[0], 9)
	require.NoError(t, methods[1].Fence(t.Context(), victim.Identity()))
	unit.paths[0][1].switchPath(t, true)
	unit.requireAllPathsFenced(t, 0)
	require.ErrorIs(t, writeText(victim, "late"), ErrFenced)
	unit.requireAllPathsFenced(t, 0)
}

func TestGuestFenceCoversPathWithKeyOfOlderRelease(t *testing.T) {
	unit, methods, writers := attachMultipathHosts(t)
	unit.paths[0] = append(unit.paths[0], unit.addPath(t, 0, secondInitiator, 2))
	require.NoError(t, unit.paths[0][2].open(t).replaceKey(0, 0x123456789abcdef1))
	require.NoError(t, methods[1].Fence(t.Context(), writers[0].Identity()))
	unit.requireAllPathsFenced(t, 0)
}

func TestGuestQueuedWriteUsesAddedPathUnlessFenced(t *testing.T) {
	unit, methods, writers := attachMultipathHosts(t)
	var writes [2]errgroup.Group
	for host := range writes {
		for _, path := range unit.paths[host] {
			path.switchPath(t, false)
		}
		// After a failure, a queued write would block the Close of its Writer.
		t.Cleanup(func() { runCommand(t, "multipathd", "disablequeueing", "map", unit.getMapName(host)) })
		writes[host].Go(func() error { return writeText(writers[host], []string{"survivor", "victim"}[host]) })
	}
	require.NoError(t, methods[2].Fence(t.Context(), writers[1].Identity()))
	unit.addPath(t, 0, 0, 2)
	require.NoError(t, writes[0].Wait())
	unit.paths[1] = []testPath{unit.addPath(t, 1, 1, 2)}
	require.ErrorIs(t, writes[1].Wait(), ErrFenced)
	unit.requireAllPathsFenced(t, 1)
	unit.requireText(t, "survivor")
}

func TestGuestFenceDuringRegistrationOfAddedPath(t *testing.T) {
	unit, methods, writers := attachMultipathHosts(t)
	path := unit.addPath(t, 0, secondInitiator, 2).open(t)
	keys, err := path.readKeys()
	require.NoError(t, err)
	require.NoError(t, methods[1].Fence(t.Context(), writers[0].Identity()))
	require.ErrorIs(t, writers[0].(*reservationWriter).extendRegistration(path, keys), errKeyPreempted)
}

func TestGuestAddedPathWithKeyOfAnotherHostStopsWrites(t *testing.T) {
	unit, _, writers := attachMultipathHosts(t)
	path := unit.addPath(t, 0, secondInitiator, 2).open(t)
	require.NoError(t, path.replaceKey(0, reservationTarget{Hostname: "other"}.generateKey()))
	writers[0].(*reservationWriter).registerNewPaths()
	require.ErrorIs(t, writeText(writers[0], "unfenceable"), ErrSharedInitiator)
}

func TestGuestAttachWithFailedPathInSamePortalGroup(t *testing.T) {
	skipUnlessGuest(t, *guestTarget == targetSCSI)
	unit, methods, writers := attachMultipathHosts(t)
	path := unit.addPath(t, 1, 1, 0)
	writers[1].(*reservationWriter).registerNewPaths()
	path.switchPath(t, false)
	unit.paths[1][1].switchPath(t, false)
	require.NoError(t, writers[1].Close())
	require.NoError(t, writeText(attachWriter(t, methods[1], 9), "one path"))
}

// One kernel cannot act as two hosts with native multipath, so the fenced writer is a closed one.
func TestNativeMultipathInGuest(t *testing.T) {
	skipUnlessGuest(t, *guestMultipath == multipathNative)
	unit := exportLogicalUnit(t, 512)
	unit.addHost(t, 0)
	methods, writers := unit.attachAll(t, Config{})
	require.True(t, writers[0].Identity().HasInitiators())
	unit.connect(t, 0, 0, 1)
	unit.paths[0][0].setUp(false)
	require.NoError(t, writeText(writers[0], "added path"))
	require.Eventually(t, func() bool { return methods[0].Fence(t.Context(), writers[0].Identity()) == nil }, time.Minute, time.Second)

	writer := attachWriter(t, methods[0], 8)
	unit.connect(t, 0, 1, 2)
	writer.(*reservationWriter).registerNewPaths()
	require.ErrorIs(t, writeText(writer, "unfenceable"), errSeveralHostIDs)
	_, err := methods[0].Attach(t.Context(), 9)
	require.ErrorContains(t, err, "different host IDs")
}
