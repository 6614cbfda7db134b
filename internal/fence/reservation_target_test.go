package fence

import (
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
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

var guestTarget = flag.String("guest-target", "", "configure this kernel's scsi or nvme target; set by testdata/guest-init.sh")

const (
	targetSCSI, targetNVMe = "scsi", "nvme"

	scsiRoot       = "/sys/kernel/config/target"
	nvmeRoot       = "/sys/kernel/config/nvmet"
	initiatorCount = 3
)

var logicalUnitCount int

// logicalUnit is an LIO logical unit or an NVMe namespace. Each of its devices is a separate
// initiator, like a host.
type logicalUnit struct {
	backend stallableDevice
	devices []*disk.Device
}

func createLogicalUnit(t *testing.T, sectorSize int) logicalUnit {
	if *guestTarget == "" {
		t.Skip("runs inside TestReservationInVirtualMachine")
	}
	logicalUnitCount++
	unit := logicalUnit{backend: createStallableDevice(t)}
	export := map[string]func(*testing.T, string, int) func(int){targetSCSI: exportSCSI, targetNVMe: exportNVMe}[*guestTarget]
	connect := export(t, unit.backend.path, sectorSize)
	for index := range initiatorCount {
		previousPaths := listDisks(t)
		connect(index)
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
	paths, err := filepath.Glob(map[string]string{targetSCSI: "/dev/sd*[a-z]", targetNVMe: "/dev/nvme*n1"}[*guestTarget])
	require.NoError(t, err)
	return paths
}

func setAttribute(t *testing.T, directory, name, value string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(value), 0o600))
}

func exportSCSI(t *testing.T, backendPath string, sectorSize int) (connect func(hostIndex int)) {
	// LIO saves persistent reservations under its database root.
	require.NoError(t, os.MkdirAll("/var/target/pr", 0o700))
	backstore := fmt.Sprintf("%s/core/iblock_0/unit%d", scsiRoot, logicalUnitCount)
	setAttribute(t, backstore, "control", "udev_path="+backendPath)
	setAttribute(t, backstore, "enable", "1")
	setAttribute(t, backstore, "wwn/vpd_unit_serial", uuid.NewString())
	setAttribute(t, backstore, "attrib/block_size", fmt.Sprint(sectorSize))
	return func(hostIndex int) {
		// tcm_loop would be simpler, but PREEMPT AND ABORT deadlocks it in Linux 6.1.
		targetName := fmt.Sprintf("iqn.2027-01.test:unit%d-port%d", logicalUnitCount, hostIndex)
		initiatorName := fmt.Sprintf("iqn.2027-01.test:host%d", hostIndex)
		group := fmt.Sprintf("%s/iscsi/%s/tpgt_1", scsiRoot, targetName)
		mappedUnit := group + "/acls/" + initiatorName + "/lun_0"
		setAttribute(t, group, "attrib/authentication", "0")
		require.NoError(t, errors.Join(
			os.Mkdir(group+"/lun/lun_0", 0o700), os.Symlink(backstore, group+"/lun/lun_0/unit"),
			os.MkdirAll(mappedUnit, 0o700), os.Symlink(group+"/lun/lun_0", mappedUnit+"/unit"),
			os.Mkdir(group+"/np/127.0.0.1:3260", 0o700)))
		setAttribute(t, group, "enable", "1")
		runCommand(t, "iscsistart", "-i", initiatorName, "-t", targetName, "-g", "1", "-a", "127.0.0.1")
	}
}

// exportNVMe needs nvme_core.multipath=N, or the kernel would join the connections into one device.
func exportNVMe(t *testing.T, backendPath string, sectorSize int) (connect func(hostIndex int)) {
	backend, err := os.Open(backendPath)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.IoctlSetInt(int(backend.Fd()), unix.LOOP_SET_BLOCK_SIZE, sectorSize), backend.Close()))
	name, service := fmt.Sprintf("nqn.2027-01.test:unit%d", logicalUnitCount), fmt.Sprint(4420+logicalUnitCount)
	subsystem, port := nvmeRoot+"/subsystems/"+name, fmt.Sprintf("%s/ports/%d", nvmeRoot, logicalUnitCount)
	setAttribute(t, subsystem, "attr_allow_any_host", "1")
	setAttribute(t, subsystem+"/namespaces/1", "device_path", backendPath)
	setAttribute(t, subsystem+"/namespaces/1", "resv_enable", "1")
	setAttribute(t, subsystem+"/namespaces/1", "enable", "1")
	for attribute, value := range map[string]string{"addr_trtype": "tcp", "addr_adrfam": "ipv4", "addr_traddr": "127.0.0.1", "addr_trsvcid": service} {
		setAttribute(t, port, attribute, value)
	}
	require.NoError(t, os.Symlink(subsystem, port+"/subsystems/"+name))
	return func(int) {
		host := uuid.NewString()
		setAttribute(t, "/dev", "nvme-fabrics", fmt.Sprintf(
			"transport=tcp,traddr=127.0.0.1,trsvcid=%s,nqn=%s,hostid=%s,hostnqn=nqn.2014-08.org.nvmexpress:uuid:%[3]s", service, name, host))
	}
}
