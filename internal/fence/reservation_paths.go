package fence

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// initiatorPatterns match, relative to the sysfs device of a path, the names by which the target knows
// this host: for NVMe, native NVMe multipath, iSCSI and Fibre Channel.
var initiatorPatterns = []string{
	"hostid", "nvme*/hostid", "../../iscsi_session/*/initiatorname", "../../../fc_host/*/port_name",
}

var errSeveralHostIDs = errors.New("different host IDs")

// diskPath is a SCSI or NVMe block device: the disk itself, or one path of a dm-multipath disk.
type diskPath struct {
	// directory is in sysfs.
	directory string
	// id is not reused by a later device, unlike directory. It changes with initiators.
	id string
	// isWholeDisk is false for a path of a dm-multipath disk.
	isWholeDisk bool
	isNVMe      bool
	// initiators is empty if sysfs has no name for the transport.
	initiators []string
}

func (p diskPath) getDeviceNode() string { return "/dev/" + filepath.Base(p.directory) }

// openPath sends commands through one path.
type openPath struct {
	diskPath
	// device is the whole disk.
	device     *disk.Device
	descriptor int
}

// runOpened calls operation with the path, which belongs to device. It fails at once if the kernel knows
// that a path of a multipath disk is down, because a command would wait for the transport's timeout.
func (p diskPath) runOpened(device *disk.Device, operation func(openPath) error) error {
	if p.isWholeDisk {
		return operation(openPath{p, device, device.Descriptor()})
	}
	if state := readAttribute(p.directory + "/device/state"); state != "" && state != "running" && state != "live" {
		return fmt.Errorf("path %q of disk %q is in state %q", p.getDeviceNode(), device.Path(), state)
	}
	// udev would probe the device after the close of a writable descriptor.
	descriptor, err := unix.Open(p.getDeviceNode(), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open path %q of disk %q: %w", p.getDeviceNode(), device.Path(), err)
	}
	defer func() { _ = unix.Close(descriptor) }()
	if directory, _ := findSysfsDirectory(descriptor); directory != p.directory {
		return fmt.Errorf("%q is no longer a path of disk %q", p.getDeviceNode(), device.Path())
	}
	return operation(openPath{p, device, descriptor})
}

// readAttribute returns the value of a sysfs attribute, or "" if it cannot be read.
func readAttribute(path string) string {
	value, _ := os.ReadFile(path)
	return strings.TrimSpace(string(value))
}

func findSysfsDirectory(descriptor int) (string, error) {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Rdev), unix.Minor(status.Rdev)))
}

// findWholeDisk returns the sysfs directory of device. It fails for a partition or logical volume: a
// reservation covers the whole logical unit, so two volumes on one unit would replace each other's keys.
func findWholeDisk(device *disk.Device) (string, error) {
	if !device.IsBlockDevice() {
		return "", fmt.Errorf("the reservation fence needs a block device, but disk %q is a regular file", device.Path())
	}
	directory, err := findSysfsDirectory(device.Descriptor())
	if err != nil {
		return "", fmt.Errorf("get the type of disk %q: %w", device.Path(), err)
	}
	isLogicalVolume := readAttribute(directory+"/dm/name") != "" && !isMultipath(directory)
	if isLogicalVolume || readAttribute(directory+"/partition") != "" {
		return "", fmt.Errorf("the reservation fence needs a whole disk, but %q is a partition or logical volume", device.Path())
	}
	for _, holder := range resolveLinks(directory + "/holders/*") {
		if isMultipath(holder) {
			return "", fmt.Errorf("disk %q is one path of a multipath device: use %q", device.Path(), "/dev/mapper/"+readAttribute(holder+"/dm/name"))
		}
	}
	return directory, nil
}

func isMultipath(directory string) bool {
	return strings.HasPrefix(readAttribute(directory+"/dm/uuid"), "mpath-")
}

// resolveLinks returns the targets of the links that match pattern, except those that vanish meanwhile.
func resolveLinks(pattern string) (targets []string) {
	links, _ := filepath.Glob(pattern)
	for _, link := range links {
		if target, err := filepath.EvalSymlinks(link); err == nil {
			targets = append(targets, target)
		}
	}
	return targets
}

// listPaths returns the current paths of the disk with the sysfs directory diskDirectory, including failed ones.
// It returns at least one path, or an error.
func listPaths(diskDirectory string) (paths []diskPath, err error) {
	directories := []string{diskDirectory}
	if isMultipath(diskDirectory) {
		directories = resolveLinks(diskDirectory + "/slaves/*")
	}
	for _, directory := range directories {
		path := diskPath{directory: directory, id: directory + ":" + readAttribute(directory+"/diskseq"), isWholeDisk: directory == diskDirectory}
		subsystem, _ := os.Readlink(directory + "/device/subsystem")
		path.isNVMe = strings.HasPrefix(filepath.Base(subsystem), "nvme")
		if !path.isNVMe && filepath.Base(subsystem) != "scsi" {
			if readAttribute(directory+"/dev") == "" {
				continue // The path has been deleted.
			}
			return nil, fmt.Errorf("%q is neither a SCSI nor an NVMe disk, so it has no persistent reservations; use a fence agent", path.getDeviceNode())
		}
		if path.initiators = readInitiators(directory); len(path.initiators) > 1 {
			return nil, fmt.Errorf("the controllers of %q have %w %q, but a registration covers only one: connect them with one --hostid",
				path.getDeviceNode(), errSeveralHostIDs, path.initiators)
		}
		path.id += fmt.Sprint(path.initiators)
		paths = append(paths, path)
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("disk %q has no paths", filepath.Base(diskDirectory))
	}
	return paths, nil
}

func readInitiators(pathDirectory string) (names []string) {
	for _, device := range resolveLinks(pathDirectory + "/device") {
		for _, pattern := range initiatorPatterns {
			for _, attribute := range resolveLinks(filepath.Join(device, pattern)) {
				// An iSCSI offload adapter may leave the name unset.
				if name := readAttribute(attribute); name != "" && name != "(null)" && !slices.Contains(names, name) {
					names = append(names, name)
				}
			}
		}
	}
	return names
}
