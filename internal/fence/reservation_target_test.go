package fence

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

const (
	scsiRoot       = "/sys/kernel/config/target"
	nvmeRoot       = "/sys/kernel/config/nvmet"
	initiatorCount = 3
)

var logicalUnitCount, connectionCount, controllerCount int

// logicalUnit is an LIO logical unit or an NVMe namespace. Each of its devices stands for a host.
type logicalUnit struct {
	name    string
	backend stallableDevice
	devices []*disk.Device
	// paths has the paths of each device.
	paths [][]testPath
}

type testPath struct {
	deviceNode string
	setUp      func(isUp bool)
}

// createLogicalUnit connects initiatorCount hosts, each through two paths if multipathd is running.
func createLogicalUnit(t *testing.T, sectorSize int) *logicalUnit {
	unit := exportLogicalUnit(t, sectorSize)
	for host := range initiatorCount {
		unit.addHost(t, host)
	}
	return unit
}

func exportLogicalUnit(t *testing.T, sectorSize int) *logicalUnit {
	skipUnlessGuest(t, true)
	logicalUnitCount++
	unit := &logicalUnit{name: fmt.Sprint("unit", logicalUnitCount), backend: createStallableDevice(t)}
	directory := unit.getTargetDirectory()
	if *guestTarget == targetSCSI {
		setAttribute(t, directory, "control", "udev_path="+unit.backend.path)
		setAttribute(t, directory, "enable", "1")
		setAttribute(t, directory, "wwn/vpd_unit_serial", uuid.NewString())
		setAttribute(t, directory, "attrib/block_size", fmt.Sprint(sectorSize))
		return unit
	}
	backend, err := os.Open(unit.backend.path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.IoctlSetInt(int(backend.Fd()), unix.LOOP_SET_BLOCK_SIZE, sectorSize), backend.Close()))
	setAttribute(t, directory, "attr_allow_any_host", "1")
	setAttribute(t, directory+"/namespaces/1", "device_path", unit.backend.path)
	setAttribute(t, directory+"/namespaces/1", "resv_enable", "1")
	setAttribute(t, directory+"/namespaces/1", "enable", "1")
	return unit
}

func (u *logicalUnit) getTargetDirectory() string {
	if *guestTarget == targetSCSI {
		return scsiRoot + "/core/iblock_0/" + u.name
	}
	return nvmeRoot + "/subsystems/nqn.2027-01.test:" + u.name
}

// addHost appends a host that has the initiator name or host ID with the number initiator.
func (u *logicalUnit) addHost(t *testing.T, initiator int) {
	host := len(u.devices)
	paths := []testPath{u.addPath(t, host, initiator, 0)}
	deviceNode := paths[0].deviceNode
	if *guestMultipath == multipathMapper {
		paths, deviceNode = append(paths, u.addPath(t, host, initiator, 1)), "/dev/mapper/"+u.getMapName(host)
	}
	u.devices, u.paths = append(u.devices, openDisk(t, deviceNode)), append(u.paths, paths)
}

func (u *logicalUnit) getMapName(host int) string { return fmt.Sprintf("%s-host%d", u.name, host) }

// addPath connects host to a target port, and waits for the device, and for multipathd if that is running.
func (u *logicalUnit) addPath(t *testing.T, host, initiator, port int) testPath {
	setAttribute(t, "/run", "next-path", "TEST_WWID="+u.getMapName(host)+"\n")
	previousNodes := listDisks(t)
	path := testPath{setUp: u.connect(t, host, initiator, port)}
	require.Eventually(t, func() bool {
		for _, deviceNode := range listDisks(t) {
			if !slices.Contains(previousNodes, deviceNode) {
				path.deviceNode = deviceNode
			}
		}
		deviceNode := path.deviceNode
		if *guestMultipath == multipathMapper {
			if deviceNode = "/dev/mapper/" + u.getMapName(host); !path.hasMapperState("active") {
				return false
			}
		}
		file, err := os.Open(deviceNode)
		return err == nil && file.Close() == nil
	}, time.Minute, 50*time.Millisecond)
	return path
}

func (p testPath) hasMapperState(expected string) bool {
	output, _ := exec.Command("multipathd", "show", "paths", "raw", "format", "/dev/%d %t").Output()
	return p.deviceNode != "" && strings.Contains(string(output), p.deviceNode+" "+expected)
}

// switchPath takes the path up or down, and waits until multipathd has noticed.
func (p testPath) switchPath(t *testing.T, isUp bool) {
	p.setUp(isUp)
	expected := map[bool]string{true: "active", false: "failed"}[isUp]
	require.Eventually(t, func() bool { return p.hasMapperState(expected) }, time.Minute, 100*time.Millisecond)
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

func (u *logicalUnit) connect(t *testing.T, host, initiator, port int) (setUp func(bool)) {
	connectionCount++
	if *guestTarget == targetSCSI {
		return u.connectSCSI(t, fmt.Sprintf("iqn.2027-01.test:%s-port%d", u.getMapName(host), port), initiator)
	}
	return u.connectNVMe(t, initiator)
}

// connectSCSI uses iSCSI. tcm_loop would be simpler, but PREEMPT AND ABORT deadlocks it in Linux 6.1.
func (u *logicalUnit) connectSCSI(t *testing.T, targetName string, initiator int) (setUp func(bool)) {
	initiatorName := fmt.Sprint("iqn.2027-01.test:host", initiator)
	group := fmt.Sprintf("%s/iscsi/%s/tpgt_1", scsiRoot, targetName)
	if _, err := os.Stat(group); err != nil {
		mappedUnit := group + "/acls/" + initiatorName + "/lun_0"
		setAttribute(t, group, "attrib/authentication", "0")
		require.NoError(t, errors.Join(
			os.Mkdir(group+"/lun/lun_0", 0o700), os.Symlink(u.getTargetDirectory(), group+"/lun/lun_0/unit"),
			os.MkdirAll(mappedUnit, 0o700), os.Symlink(group+"/lun/lun_0", mappedUnit+"/unit")))
		setAttribute(t, group, "enable", "1")
	}
	service := fmt.Sprint(3260 + connectionCount)
	require.NoError(t, os.Mkdir(group+"/np/127.0.0.1:"+service, 0o700))
	runCommand(t, "iscsistart", "-i", initiatorName, "-t", targetName, "-g", "1", "-a", "127.0.0.1", "-p", service)
	devicePattern := fmt.Sprintf("/sys/class/iscsi_session/session%d/device/target*/*:0", connectionCount)
	return func(isUp bool) {
		setAttribute(t, resolveLinks(devicePattern)[0], "state", map[bool]string{true: "running\n", false: "offline\n"}[isUp])
	}
}

// connectNVMe creates a port for each connection. While that is closed, the host tries to reconnect.
func (u *logicalUnit) connectNVMe(t *testing.T, initiator int) (setUp func(bool)) {
	name, service := filepath.Base(u.getTargetDirectory()), fmt.Sprint(4420+connectionCount)
	port := fmt.Sprintf("%s/ports/%d", nvmeRoot, connectionCount)
	for attribute, value := range map[string]string{"addr_trtype": "tcp", "addr_adrfam": "ipv4", "addr_traddr": "127.0.0.1", "addr_trsvcid": service} {
		setAttribute(t, port, attribute, value)
	}
	setUp = func(isUp bool) {
		if link := port + "/subsystems/" + name; isUp {
			// The host rejects a controller with the ID of one that is reconnecting.
			controllerCount++
			setAttribute(t, u.getTargetDirectory(), "attr_cntlid_min", fmt.Sprint(controllerCount))
			require.NoError(t, os.Symlink(u.getTargetDirectory(), link))
		} else {
			require.NoError(t, os.Remove(link))
		}
	}
	setUp(true)
	setAttribute(t, "/dev", "nvme-fabrics", fmt.Sprintf(
		"transport=tcp,traddr=127.0.0.1,trsvcid=%s,nqn=%s,reconnect_delay=1,nr_io_queues=1,hostid=%s,hostnqn=nqn.2014-08.org.nvmexpress:uuid:%[3]s",
		service, name, uuid.UUID{1, byte(initiator)}))
	return setUp
}
