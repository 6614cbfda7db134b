package fence

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/internal/disk"
)

// ErrOtherDisk means that a peer writes to another logical unit, such as the original of a clone.
var ErrOtherDisk = errors.New("the disks differ, so one is a clone or snapshot of the other")

// uniqueWWIDTypes are assigned by the storage. The other types can depend on how a hypervisor attaches the disk.
var uniqueWWIDTypes = []string{"naa", "eui", "uuid"}

// diskIdentity identifies the block device of a Writer. It is empty for another kind of disk, and in the records of leasefs 0.6.0.
type diskIdentity struct {
	// WWID is equal on all hosts, or empty if the device has none.
	WWID string `json:"wwid,omitempty"`
	// BlockDevice is the device that the Writer claims. No other device has that value in the same boot.
	BlockDevice string `json:"block_device,omitempty"`
}

func identifyDisk(device *disk.Device) (diskIdentity, error) {
	if !device.IsBlockDevice() {
		return diskIdentity{}, nil
	}
	directory, err := findSysfsDirectory(device.Descriptor())
	if err != nil {
		return diskIdentity{}, fmt.Errorf("identify disk %q: %w", device.Path(), err)
	}
	return readDiskIdentity(directory), nil
}

func readDiskIdentity(directory string) diskIdentity {
	return diskIdentity{WWID: readWWID(directory), BlockDevice: filepath.Base(directory) + ":" + readAttribute(directory+"/diskseq")}
}

// readWWID returns the WWID of the NVMe, SCSI or multipath disk with a sysfs directory, or "".
func readWWID(directory string) string {
	directories := []string{directory, directory + "/device"}
	if isMultipath(directory) {
		directories = slices.Concat(resolveLinks(directory+"/slaves/*"), resolveLinks(directory+"/slaves/*/device"))
	}
	for _, directory := range directories {
		if wwid := readAttribute(directory + "/wwid"); wwid != "" {
			return wwid
		}
	}
	return ""
}

// checkSameDisk returns an error if the WWIDs prove that peer has another logical unit. A unit can have one WWID of each type.
func (d diskIdentity) checkSameDisk(peer diskIdentity) error {
	wwidType, _, _ := strings.Cut(d.WWID, ".")
	if d.WWID != peer.WWID && slices.Contains(uniqueWWIDTypes, wwidType) && strings.HasPrefix(peer.WWID, wwidType+".") {
		return fmt.Errorf("%w: that node has WWID %q, and this one %q; correct --disk, or, if the volume has moved and that node is off, "+
			"run 'leasefs fence --force' for it", ErrOtherDisk, peer.WWID, d.WWID)
	}
	return nil
}
