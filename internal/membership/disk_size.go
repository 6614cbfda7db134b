package membership

import (
	"context"
	"fmt"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/volume"
)

// SetDiskBytes sets DiskBytes and ReadDiskBytes for a member of volume that uses device. It makes each join add missing stripe labels.
func (c *Config) SetDiskBytes(device *disk.Device, record meta.Volume) (err error) {
	c.addStripeLabels = func(ctx context.Context, client *kv.Client, writer fence.Writer) error {
		return volume.AddMissingStripeLabels(ctx, client, record, device, writer)
	}
	if device.IsBlockDevice() || device.LacksStripeLabels() {
		c.ReadDiskBytes = func() (int64, error) { return volume.GetReachableBytes(record, device) }
	}
	if device.IsBlockDevice() || device.IsRemote() {
		c.DiskBytes, err = volume.GetReachableBytes(record, device)
	}
	return err
}

// checkDiskSize fails if the volume has grown beyond a block device that this host has not rescanned.
func (i *Incarnation) checkDiskSize(volume meta.Volume) error {
	if i.ReadDiskBytes == nil {
		return nil
	}
	diskBytes, err := i.ReadDiskBytes()
	if err == nil && diskBytes < volume.GetDiskBytes() {
		return fmt.Errorf("the disk has %d bytes, but the volume has grown to %d; rescan it, or restart this node", diskBytes, volume.GetDiskBytes())
	}
	return err
}

// reportDiskSize stores the size of a rescanned block device. It compares the record in each pass, because a new lease
// rewrites that with Config.DiskBytes.
func (i *Incarnation) reportDiskSize(ctx context.Context) error {
	diskBytes, err := i.ReadDiskBytes()
	if err != nil || diskBytes == i.DiskBytes {
		return err
	}
	return ignoreConflict(updateMember(ctx, i.Client, i.ID, func(member *meta.Member) bool {
		isOutdated := member.DiskBytes != diskBytes
		member.DiskBytes = diskBytes
		return isOutdated
	}))
}
