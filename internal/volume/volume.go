package volume

import (
	"context"
	"fmt"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// Load reads the volume record and checks that device is that volume's disk, with the stripes that it was written to.
func Load(ctx context.Context, client *kv.Client, device *disk.Device) (meta.Volume, error) {
	volume, err := loadRecord(ctx, client, device)
	if err != nil {
		return volume, err
	}
	return volume, checkDiskLayout(ctx, client, device, volume)
}

// loadRecord is Load without the check of unlabeled stripes.
func loadRecord(ctx context.Context, client *kv.Client, device *disk.Device) (meta.Volume, error) {
	superblock, err := device.ReadSuperblock()
	if err != nil {
		return meta.Volume{}, err
	}
	if err := meta.CheckFormatVersion("disk", superblock.FormatVersion); err != nil {
		return meta.Volume{}, err
	}
	volume, _, err := meta.ReadVolume(ctx, client)
	if err != nil {
		return meta.Volume{}, err
	}
	if superblock.UUID == volume.DiskUUID && volume.MigrationRole == meta.MigrationTarget {
		return meta.Volume{}, volume.CheckComplete()
	} else if superblock.UUID != volume.UUID {
		return meta.Volume{}, fmt.Errorf("disk %q belongs to volume %s, but the key store holds a different volume, %s", device.Path(), superblock.UUID, volume.UUID)
	}
	diskSize, err := device.Size()
	if err == nil && volume.CountAreas(diskSize) < volume.AreaCount {
		err = fmt.Errorf("disk %q has %d bytes, but the volume needs %d", device.Path(), diskSize, volume.GetFirstBlock(volume.AreaCount)*disk.BlockSize)
	}
	return volume, err
}
