package fence

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk"
)

// createHostMethod returns a method with the device, the host name and the boot ID of host.
func (u *logicalUnit) createHostMethod(t *testing.T, config Config, host int) *reservationMethod {
	method := createMethod(t, config, u.devices[host]).(*reservationMethod)
	method.local.Hostname, method.local.BootID = fmt.Sprint("host", host), fmt.Sprint("boot", host)
	method.blockDirectory = t.TempDir() // The other devices of this kernel belong to other hosts.
	return method
}

func (u *logicalUnit) attachAll(t *testing.T, config Config) (methods []Method, writers []Writer) {
	for index := range u.devices {
		methods = append(methods, u.createHostMethod(t, config, index))
		writers = append(writers, attachWriter(t, methods[index], uint64(index+1)))
	}
	return methods, writers
}

func writeText(w Writer, text string) error { return w.Write(0, [][]byte{[]byte(text)}) }

func (u *logicalUnit) requireText(t *testing.T, expected string) {
	t.Helper()
	for _, device := range u.devices {
		require.Equal(t, expected, string(bytes.TrimRight(readDisk(t, device, 0, disk.BlockSize), "\x00")))
	}
}

// requireAllPathsFenced writes through each path of host directly, like a write that was already on its way.
func (u *logicalUnit) requireAllPathsFenced(t *testing.T, host int) {
	t.Helper()
	for _, path := range u.paths[host] {
		err := openDisk(t, path.deviceNode).WriteAt(disk.AllocateAligned(disk.BlockSize), stallableDeviceSize-disk.BlockSize)
		require.ErrorIs(t, err, disk.ErrReservationConflict, path.deviceNode)
	}
}

func repeatUntilDone(ctx context.Context, group *errgroup.Group, operation func() error) {
	group.Go(func() (err error) {
		for err == nil && ctx.Err() == nil {
			err = operation()
		}
		return err
	})
}

func TestGuestFenceAndRejoin(t *testing.T) {
	for _, sectorSize := range []int{512, 4096} {
		unit := createLogicalUnit(t, sectorSize)
		methods, writers := unit.attachAll(t, Config{})
		// LIO treats the first registrant specially, so each initiator is the victim once.
		for victim := range initiatorCount {
			fencer, lateFencer := (victim+1)%initiatorCount, (victim+2)%initiatorCount
			identity := writers[victim].Identity()
			require.NoError(t, writeText(writers[victim], "before"))
			require.NoError(t, methods[fencer].Fence(t.Context(), identity))
			require.ErrorIs(t, writeText(writers[victim], "late"), ErrFenced)
			unit.requireAllPathsFenced(t, victim)
			unit.requireText(t, "before")

			require.ErrorContains(t, methods[victim].Fence(t.Context(), writers[fencer].Identity()), "may itself be fenced")
			require.NoError(t, writeText(writers[fencer], "fencer"))

			require.NoError(t, writers[victim].Close())
			writers[victim] = attachWriter(t, methods[victim], 9)
			require.NoError(t, methods[lateFencer].Fence(t.Context(), identity))
			require.NoError(t, writeText(writers[victim], "rejoined"))
			unit.requireText(t, "rejoined")
		}
	}
}

func TestGuestFenceOutlastsAllOtherMembers(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	require.NoError(t, writers[1].Close())
	require.NoError(t, writers[2].Close())
	require.NoError(t, methods[1].Fence(t.Context(), writers[0].Identity()), "the fencer is not attached")
	require.NoError(t, methods[1].Fence(t.Context(), writers[2].Identity()))
	require.NoError(t, methods[1].Fence(t.Context(), writers[1].Identity()))
	require.ErrorIs(t, writeText(writers[0], "late"), ErrFenced)
	require.ErrorIs(t, unit.devices[2].WriteSuperblock(disk.Superblock{}), disk.ErrReservationConflict)
	unit.requireText(t, "")
}

func TestGuestHostCannotRegisterWhileOldWriterExists(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	require.NoError(t, methods[1].Fence(t.Context(), writers[0].Identity()))

	successor := unit.createHostMethod(t, Config{}, 0)
	require.ErrorIs(t, successor.CheckPeer(writers[0].Identity()), ErrIdentityInUse)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err := successor.Attach(ctx, 9)
	require.ErrorIs(t, err, errDiskClaimed)
	require.ErrorIs(t, successor.Fence(ctx, writers[2].Identity()), errDiskClaimed)
	require.ErrorIs(t, writeText(writers[0], "late"), ErrFenced)

	require.NoError(t, methods[2].Fence(t.Context(), writers[2].Identity()), "own incarnation")
	require.ErrorIs(t, writeText(writers[2], "late"), ErrFenced)
	require.NoError(t, writers[0].Close())
	require.NoError(t, writeText(attachWriter(t, successor, 9), "successor"))
	unit.requireText(t, "successor")
}

func TestGuestFenceDrainsStalledWrite(t *testing.T) {
	for _, skipReset := range []bool{false, true} {
		for victim := range 2 {
			unit := createLogicalUnit(t, 512)
			methods, writers := unit.attachAll(t, Config{SkipLogicalUnitReset: skipReset})
			resume := unit.backend.stallWrites(t)
			var victimWrite, survivorWrite errgroup.Group
			victimWrite.Go(func() error { return writeText(writers[victim], "stalled") })
			survivorWrite.Go(func() error { return writers[1-victim].Write(1<<20, [][]byte{[]byte("survivor")}) })
			unit.backend.waitForStalledWrites(t, 2)
			hasReturned := returnsDuringStall(t, resume, func() error { return methods[2].Fence(t.Context(), writers[victim].Identity()) })
			t.Logf("skipReset=%t, victim=%d: Fence returned with the write in flight: %t; victim's write: %v",
				skipReset, victim, hasReturned, victimWrite.Wait())
			require.NoError(t, survivorWrite.Wait())
			if !skipReset || *guestTarget == targetNVMe {
				require.False(t, hasReturned)
			}
		}
	}
}

// The second fencer finds the key gone while the first one still waits for the write.
func TestGuestSecondFenceDrainsStalledWrite(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	resume := unit.backend.stallWrites(t)
	var background errgroup.Group
	background.Go(func() error { return writeText(writers[0], "stalled") })
	unit.backend.waitForStalledWrites(t, 1)
	background.Go(func() error { return methods[1].Fence(t.Context(), writers[0].Identity()) })
	time.Sleep(time.Second)
	require.False(t, returnsDuringStall(t, resume, func() error { return methods[2].Fence(t.Context(), writers[0].Identity()) }))
	t.Logf("first error of the write and the first fence: %v", background.Wait())
}

// LIO aborts the commands of all hosts when the first registrant is preempted.
func TestGuestFencerHasWritesInFlight(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	resume := unit.backend.stallWrites(t)
	const writeCount = 4
	var writes errgroup.Group
	for range writeCount {
		writes.Go(func() error { return writeText(writers[1], "fencer") })
	}
	unit.backend.waitForStalledWrites(t, writeCount)
	returnsDuringStall(t, resume, func() error { return methods[1].Fence(t.Context(), writers[0].Identity()) })
	require.NoError(t, writes.Wait())
	unit.requireAllPathsFenced(t, 0)
}

func TestGuestSurvivorWritesThroughConcurrentFences(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var load errgroup.Group
	for range 4 {
		repeatUntilDone(ctx, &load, func() error { return writeText(writers[1], "survivor") })
	}
	const fenceCount = 50
	var durations []time.Duration
	for range fenceCount {
		start := time.Now()
		var fencers errgroup.Group
		for _, method := range methods[1:] {
			fencers.Go(func() error { return method.Fence(t.Context(), writers[0].Identity()) })
		}
		require.NoError(t, fencers.Wait())
		durations = append(durations, time.Since(start))
		require.ErrorIs(t, writeText(writers[0], "late"), ErrFenced)
		require.NoError(t, writers[0].Close())
		writers[0] = attachWriter(t, methods[0], 9)
	}
	slices.Sort(durations)
	t.Logf("fence duration: median %s, maximum %s", durations[fenceCount/2], durations[fenceCount-1])
	cancel()
	require.NoError(t, load.Wait())
}

func TestGuestUnsupportedDevices(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	_, err := createMethod(t, Config{}, openDisk(t, createStallableDevice(t).path)).Attach(t.Context(), 1)
	require.ErrorContains(t, err, "use a fence agent")
	_, err = New(Config{Method: MethodFile}, unit.devices[0], uuid.Nil)
	require.ErrorContains(t, err, "needs a regular file")

	if *guestMultipath == multipathMapper {
		_, err = New(Config{}, openDisk(t, unit.paths[0][0].deviceNode), uuid.Nil)
		require.ErrorContains(t, err, "is one path of a multipath device")
		return
	}
	runCommand(t, "sh", "-c", `printf 'n\np\n1\n\n\nw\n' | busybox fdisk "$0"`, unit.devices[0].Path())
	partitions, err := filepath.Glob(unit.devices[0].Path() + "*1")
	require.NoError(t, err)
	_, err = New(Config{}, openDisk(t, partitions[0]), uuid.Nil)
	require.ErrorContains(t, err, "needs a whole disk")
}

func TestGuestCloneCannotReplaceKey(t *testing.T) {
	skipUnlessGuest(t, *guestTarget == targetNVMe)
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	unit.addHost(t, 0)
	clone := unit.createHostMethod(t, Config{}, initiatorCount)
	require.ErrorIs(t, clone.CheckPeer(writers[0].Identity()), ErrSharedInitiator)
	_, err := clone.Attach(t.Context(), 9)
	require.ErrorIs(t, err, ErrSharedInitiator)
	require.ErrorIs(t, clone.Fence(t.Context(), writers[0].Identity()), ErrSharedInitiator)
	require.NoError(t, writeText(writers[0], "original"))
	require.NoError(t, methods[1].Fence(t.Context(), writers[0].Identity()))
	unit.requireAllPathsFenced(t, 0)

	require.NoError(t, writers[0].Close())
	require.NoError(t, attachWriter(t, methods[0], 10).Close())
	require.NoError(t, writeText(attachWriter(t, clone, 11), "after a clean leave"))
}

func TestGuestHostWithoutInitiatorNamesCannotFollowFencedHost(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	patterns := initiatorPatterns
	t.Cleanup(func() { initiatorPatterns = patterns })
	initiatorPatterns = nil
	methods, writers := unit.attachAll(t, Config{})
	victim := writers[0].Identity()
	require.NoError(t, methods[1].Fence(t.Context(), victim))
	unit.addHost(t, 0)
	require.ErrorIs(t, unit.createHostMethod(t, Config{}, initiatorCount).CheckFencedHost(victim), ErrSharedInitiator)
	require.NoError(t, writers[2].Close())
	require.NoError(t, unit.createHostMethod(t, Config{}, 2).CheckFencedHost(victim), "a restart after a clean leave")
	require.NoError(t, methods[1].Fence(t.Context(), writers[2].Identity()))
	require.NoError(t, methods[2].(FencedHostChecker).CheckFencedHost(victim), "a rejoin without a key")
}
