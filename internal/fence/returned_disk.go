package fence

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/disk"
)

// diskFollower moves a disk.Device to the new block device of its disk, after the kernel has removed the previous one.
// A Writer's claim does not move with it, and its identity keeps naming the removed device, which proves nothing to a successor.
type diskFollower struct {
	volume uuid.UUID
	wwid   string

	mutex sync.Mutex
	// lastFailure is the text of the last logged error.
	lastFailure string
}

func isRemoved(device *disk.Device) bool {
	if !device.IsBlockDevice() {
		return false
	}
	_, err := findSysfsDirectory(device.Descriptor())
	return errors.Is(err, fs.ErrNotExist)
}

// followDisk reports whether it has moved device. check, unless it is nil, can reject the new block device.
func (f *diskFollower) followDisk(device *disk.Device, check func(*disk.Device) error) (hasMoved bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !isRemoved(device) {
		return false
	}
	err := f.reopenDisk(device, check)
	if err == nil {
		f.lastFailure = ""
		slog.Info("the disk has returned as another block device", "disk", device.Path())
	} else if err.Error() != f.lastFailure {
		f.lastFailure = err.Error()
		slog.Error("the block device was removed; waiting for its path to lead to the same disk", "disk", device.Path(), "error", err)
	}
	return err == nil
}

func (f *diskFollower) reopenDisk(device *disk.Device, check func(*disk.Device) error) error {
	candidate, err := disk.Open(device.Path())
	if err != nil {
		return err
	}
	defer candidate.Close()
	if identity, err := identifyDisk(candidate); err != nil {
		return err
	} else if f.wwid == "" || identity.WWID != f.wwid { // A clone has the same superblock.
		return fmt.Errorf("the new device has WWID %q, and the removed one %q, expected equal and non-empty ones", identity.WWID, f.wwid)
	}
	if superblock, err := candidate.ReadSuperblock(); err != nil {
		return err
	} else if superblock.UUID != f.volume {
		return fmt.Errorf("the new device belongs to volume %s, expected %s", superblock.UUID, f.volume)
	}
	if check != nil {
		if err := check(candidate); err != nil {
			return err
		}
	}
	return device.ReplaceDescription(candidate)
}

// moveClaim moves the device of a Writer to the block device that claim opens exclusively, if prepare succeeds for that.
func moveClaim(device *disk.Device, claim func() (*disk.Device, error), prepare func(claimed *disk.Device) error) {
	claimed, err := claim()
	if err == nil {
		if err = prepare(claimed); err == nil {
			err = device.ReplaceDescription(claimed)
		}
		err = errors.Join(err, claimed.Close())
	}
	if err != nil {
		slog.Warn("cannot write through the disk's new block device", "disk", device.Path(), "error", err)
	}
}

// followDisk follows a failed write of w. The switch and the claim file cover each block device of the host.
func (m *agentMethod) followDisk(w *writer) {
	if m.follower.followDisk(m.device, nil); isRemoved(w.device) && !isRemoved(m.device) {
		moveClaim(w.device, func() (*disk.Device, error) { return reopenWithClaim(m.device) }, func(*disk.Device) error { return nil })
	}
}

// getDirectory returns the sysfs directory of the disk's current block device.
func (m *reservationMethod) getDirectory() string {
	m.directoryMutex.Lock()
	defer m.directoryMutex.Unlock()
	var directory string
	if m.device != nil && m.follower.followDisk(m.device, func(candidate *disk.Device) (err error) {
		directory, err = findWholeDisk(candidate)
		return err
	}) {
		m.directory = directory
	}
	return m.directory
}

// followDisk requires pathMutex. The new block device is an added path, whose registration may be that of a later process. So it gets
// no write before it is known to have w.key.
func (w *reservationWriter) followDisk(paths []diskPath) {
	if w.accessErr != nil || len(paths) == 0 || !isRemoved(w.device) || isRemoved(w.method.device) {
		return
	}
	moveClaim(w.device, func() (*disk.Device, error) { return w.method.claimDisk(paths[0].initiators) }, func(claimed *disk.Device) (err error) {
		for _, path := range paths {
			if err = path.runOpened(claimed, w.registerNewPath); err == nil || w.accessErr != nil {
				break
			}
		}
		return err
	})
}
