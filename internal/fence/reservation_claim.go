package fence

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// claimDisk claims the device, unless a registration through it would also grant access to a Writer that has claimed another one.
// The claim precedes that check, so of two concurrent callers at least one fails.
func (m *reservationMethod) claimDisk(initiators []string) (*disk.Device, error) {
	claimed, err := reopenWithClaim(m.device)
	if err != nil {
		return nil, err
	}
	for _, directory := range m.listAliases(initiators) {
		if err := checkUnclaimed(directory); err != nil {
			return nil, errors.Join(fmt.Errorf("%q is another path to disk %q: %w", filepath.Base(directory), m.device.Path(), err), claimed.Close())
		}
	}
	return claimed, nil
}

// listAliases returns the sysfs directories of this host's other block devices that reach the disk with one of initiators.
// A multipath device stands for its paths.
func (m *reservationMethod) listAliases(initiators []string) (aliases []string) {
	if m.local.WWID == "" {
		return nil
	}
	isOwnInitiator := func(name string) bool { return slices.Contains(initiators, name) }
	for _, directory := range resolveLinks(m.blockDirectory + "/*") {
		// A path of native NVMe multipath is hidden, and cannot be opened.
		if readWWID(directory) != m.local.WWID || readAttribute(directory+"/hidden") == "1" || !slices.ContainsFunc(readInitiators(directory), isOwnInitiator) {
			continue
		}
		holders := resolveLinks(directory + "/holders/*")
		if index := slices.IndexFunc(holders, isMultipath); index >= 0 {
			directory = holders[index]
		}
		if directory != m.getDirectory() && !slices.Contains(aliases, directory) {
			aliases = append(aliases, directory)
		}
	}
	return aliases
}

// checkUnclaimed returns errDiskClaimed if a process has the block device with a sysfs directory open exclusively.
func checkUnclaimed(directory string) error {
	deviceNode := "/dev/" + filepath.Base(directory)
	descriptor, err := unix.Open(deviceNode, unix.O_RDONLY|unix.O_EXCL|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	switch {
	case errors.Is(err, unix.EBUSY):
		return errDiskClaimed
	case errors.Is(err, unix.ENXIO): // The device is offline. The kernel checks the claim before it asks the driver.
		return nil
	case err != nil && readAttribute(directory+"/dev") == "": // The device has been deleted.
		return nil
	case err != nil:
		return fmt.Errorf("open %q to check that no process writes through it: %w", deviceNode, err)
	}
	return unix.Close(descriptor)
}
