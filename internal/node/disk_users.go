package node

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// stampWatchTime covers several stamps of a coordinator.
const stampWatchTime = 3 * membership.GenerationInterval

// checkDiskUnused refuses a disk that is in use under another volume name in this store, or through another
// store. Without the file fence, nodes of another store show only by their generation stamps.
func checkDiskUnused(ctx context.Context, store kv.Config, client *kv.Client, device *disk.Device) error {
	// Each writer under the file fence locks one byte of the disk file.
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(uintptr(device.Descriptor()), unix.F_OFD_GETLK, &lock); err != nil {
		return fmt.Errorf("test the locks of disk %q: %w", device.Path(), err)
	} else if lock.Type != unix.F_UNLCK {
		return fmt.Errorf("disk %q is locked by a node or another program that is alive", device.Path())
	}
	superblock, err := device.ReadSuperblock()
	if err != nil {
		return nil // The disk holds no volume that a node could serve.
	}
	names, err := client.ListVolumes(ctx)
	if err != nil {
		return err
	}
	for _, store.Volume = range names {
		if err := checkOtherVolume(ctx, store, superblock); err != nil {
			return fmt.Errorf("disk %q belongs to volume %q: %w", device.Path(), store.Volume, err)
		}
	}
	return checkStampsIdle(ctx, device, meta.Volume{UUID: superblock.UUID})
}

// checkStampsIdle fails if the coordinator of volume stamps the disk within stampWatchTime.
func checkStampsIdle(ctx context.Context, device *disk.Device, volume meta.Volume) error {
	before, err := membership.ReadStamp(ctx, device, volume)
	if err != nil || before.Generation == 0 {
		return err
	} else if err := wait.Sleep(ctx, stampWatchTime); err != nil {
		return err
	}
	after, err := membership.ReadStamp(ctx, device, volume)
	if err == nil && after != before {
		err = fmt.Errorf("disk %q is mounted through another key store: the generation of volume %s rose from %d to %d", device.Path(), volume.UUID, before.Generation, after.Generation)
	}
	return err
}

func checkOtherVolume(ctx context.Context, store kv.Config, superblock disk.Superblock) error {
	client, err := kv.Connect(ctx, store)
	if err != nil {
		return err
	}
	defer client.Close()
	pair, err := client.ReadKey(ctx, meta.ClassVolume.Key())
	if err != nil {
		return err
	}
	if volume, err := meta.DecodeVolume(pair); err != nil || volume.UUID != superblock.UUID {
		return nil
	}
	return checkNoMembers(ctx, client)
}
