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
// store. Without the file fence, nodes of another store show only by their generation stamps and member slots.
func checkDiskUnused(ctx context.Context, config FormatConfig, client *kv.Client, device *disk.Device) error {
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
	store, generation := config.Store, uint64(0)
	for _, store.Volume = range names {
		storedGeneration, err := checkOtherVolume(ctx, store, superblock)
		if err != nil {
			return fmt.Errorf("disk %q belongs to volume %q: %w", device.Path(), store.Volume, err)
		}
		generation = max(generation, storedGeneration)
	}
	volume := meta.GetSuperblockVolume(superblock)
	if err := checkStampsIdle(ctx, device, volume); err != nil || config.AssumesFenced {
		return err
	} else if err := membership.CheckConverted(ctx, device, volume, 0); err != nil {
		return fmt.Errorf("disk %q: %w", device.Path(), err)
	}
	return checkNoUnknownMembers(ctx, device, volume, generation)
}

// checkNoUnknownMembers fails if the disk records a node that joined after generation, the last that the store has.
// Such a node writes no stamps while it is paused or cannot reach its own store.
func checkNoUnknownMembers(ctx context.Context, device *disk.Device, volume meta.Volume, generation uint64) error {
	slots, err := membership.ReadOpenSlots(ctx, device, volume, generation)
	var nodeNames []string
	for _, slot := range slots {
		if !slot.FenceIdentity.HasFileLock() {
			nodeNames = append(nodeNames, slot.NodeName)
		}
	}
	if len(nodeNames) == 0 {
		return err
	}
	return fmt.Errorf("disk %q records nodes %q, which have not unmounted it and are unknown to this key store; unmount them, or pass --assume-fenced if they are stopped or fenced",
		device.Path(), nodeNames)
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

// checkOtherVolume fails if store.Volume is the volume of superblock and has members. generation is 0 for any other volume.
func checkOtherVolume(ctx context.Context, store kv.Config, superblock disk.Superblock) (generation uint64, err error) {
	client, err := kv.Connect(ctx, store)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	pair, err := client.ReadKey(ctx, meta.ClassVolume.Key())
	if err != nil {
		return 0, err
	}
	if volume, err := meta.DecodeVolume(pair); err != nil || volume.UUID != superblock.UUID {
		return 0, nil
	}
	if pair, err = client.ReadKey(ctx, meta.ClassGeneration.Key()); err != nil {
		return 0, err
	}
	generation, _ = meta.DecodeNumber(pair.Value) // A counter that does not decode counts as 0.
	return generation, checkNoMembers(ctx, client)
}
