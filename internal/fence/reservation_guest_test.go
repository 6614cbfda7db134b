package fence

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk"
)

var isInGuest = flag.Bool("in-guest", false, "configure this kernel's SCSI target; set by testdata/guest-init.sh")

const (
	targetRoot     = "/sys/kernel/config/target"
	initiatorCount = 3
)

var logicalUnitCount int

// logicalUnit is an LIO logical unit. Each of its devices is a separate initiator, like a host.
type logicalUnit struct {
	backend stallableDevice
	devices []*disk.Device
}

func createLogicalUnit(t *testing.T, sectorSize int) logicalUnit {
	if !*isInGuest {
		t.Skip("runs inside TestReservationInVirtualMachine")
	}
	setAttribute := func(directory, name, value string) {
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(value), 0o600))
	}
	logicalUnitCount++
	unit := logicalUnit{backend: createStallableDevice(t)}
	// LIO saves persistent reservations under its database root.
	require.NoError(t, os.MkdirAll("/var/target/pr", 0o700))
	backstore := fmt.Sprintf("%s/core/iblock_0/unit%d", targetRoot, logicalUnitCount)
	setAttribute(backstore, "control", "udev_path="+unit.backend.path)
	setAttribute(backstore, "enable", "1")
	setAttribute(backstore, "wwn/vpd_unit_serial", uuid.NewString())
	setAttribute(backstore, "attrib/block_size", fmt.Sprint(sectorSize))
	for index := range initiatorCount {
		// tcm_loop would be simpler, but PREEMPT AND ABORT deadlocks it in Linux 6.1.
		targetName := fmt.Sprintf("iqn.2027-01.test:unit%d-port%d", logicalUnitCount, index)
		initiatorName := fmt.Sprintf("iqn.2027-01.test:host%d", index)
		group := fmt.Sprintf("%s/iscsi/%s/tpgt_1", targetRoot, targetName)
		mappedUnit := group + "/acls/" + initiatorName + "/lun_0"
		setAttribute(group, "attrib/authentication", "0")
		require.NoError(t, errors.Join(
			os.Mkdir(group+"/lun/lun_0", 0o700), os.Symlink(backstore, group+"/lun/lun_0/unit"),
			os.MkdirAll(mappedUnit, 0o700), os.Symlink(group+"/lun/lun_0", mappedUnit+"/unit"),
			os.Mkdir(group+"/np/127.0.0.1:3260", 0o700)))
		setAttribute(group, "enable", "1")
		previousPaths := listDisks(t)
		runCommand(t, "iscsistart", "-i", initiatorName, "-t", targetName, "-g", "1", "-a", "127.0.0.1")
		var device *disk.Device
		require.Eventually(t, func() bool {
			for _, path := range listDisks(t) {
				if !slices.Contains(previousPaths, path) {
					device, _ = disk.Open(path)
				}
			}
			return device != nil
		}, 20*time.Second, 10*time.Millisecond)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		unit.devices = append(unit.devices, device)
	}
	return unit
}

func listDisks(t *testing.T) []string {
	paths, err := filepath.Glob("/dev/sd*[a-z]")
	require.NoError(t, err)
	return paths
}

func (u logicalUnit) attachAll(t *testing.T, config Config) (methods []Method, writers []Writer) {
	for index, device := range u.devices {
		methods = append(methods, createMethod(t, config, device))
		writers = append(writers, attachWriter(t, methods[index], uint64(index)))
	}
	return methods, writers
}

func writeText(w Writer, text string) error { return w.Write(0, [][]byte{[]byte(text)}) }

func (u logicalUnit) requireText(t *testing.T, expected string) {
	t.Helper()
	for _, device := range u.devices {
		require.Equal(t, expected, string(bytes.TrimRight(readDisk(t, device, 0, disk.BlockSize), "\x00")))
	}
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

	successor := createMethod(t, Config{}, unit.devices[0])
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
			if !skipReset {
				require.False(t, hasReturned)
			}
		}
	}
}

func TestGuestSurvivorWritesThroughConcurrentFences(t *testing.T) {
	unit := createLogicalUnit(t, 512)
	methods, writers := unit.attachAll(t, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var load errgroup.Group
	for range 4 {
		load.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = writeText(writers[1], "survivor")
			}
			return err
		})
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

	runCommand(t, "sh", "-c", `printf 'n\np\n1\n\n\nw\n' | fdisk "$0"`, unit.devices[0].Path())
	_, err = New(Config{}, openDisk(t, unit.devices[0].Path()+"1"), uuid.Nil)
	require.ErrorContains(t, err, "needs a whole disk")
}
