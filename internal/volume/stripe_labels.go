package volume

import (
	"context"
	"log/slog"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// MayHaveBeenLarger reports whether a backup of v may span more of device than v does. That requires a restore of the
// store, and room for another area. A restore leaves a RecoveryID, but can go unnoticed in format 1, which has no stamps.
func MayHaveBeenLarger(v meta.Volume, device *disk.Device) (bool, error) {
	superblock, err := device.ReadSuperblock()
	if err != nil {
		return false, err
	}
	diskBytes, err := device.Size()
	return (v.RecoveryID != "" || superblock.FormatVersion == 1) && v.CountAreas(diskBytes) > v.AreaCount, err
}

// AddMissingStripeLabels labels the stripes of device after the end of v, unless a backup may refer to the blocks that this
// overwrites and shifts. writer must be that of a member that reports GetReachableBytes, so that the volume cannot grow until it is fenced.
// It first verifies the stripes, because their servers may have restarted with other disks since Load.
func AddMissingStripeLabels(ctx context.Context, client *kv.Client, v meta.Volume, device *disk.Device, writer fence.Writer) error {
	if !device.LacksStripeLabels() {
		return nil
	} else if err := checkDiskLayout(ctx, client, device, v); err != nil {
		return err
	}
	if mayHaveBeenLarger, err := MayHaveBeenLarger(v, device); err != nil {
		return err
	} else if mayHaveBeenLarger {
		slog.Warn("the stripes stay unlabeled", "disk", device.Path(), "volume_bytes", v.GetDiskBytes(),
			"error", "labels could overwrite the data of a backup in which the volume is larger: unmount all nodes, and run leasefs grow")
		return nil
	}
	hook.Pause(hook.BeforeStripeLabels)
	return device.AddMissingStripeLabels(v.UUID, v.GetDiskBytes(), writer.Write)
}

// GetReachableBytes returns the size up to which v may grow while a member uses device. Without stripe labels that is the
// size of v, because another member may label the next row, which device would not skip.
func GetReachableBytes(v meta.Volume, device *disk.Device) (int64, error) {
	if device.LacksStripeLabels() {
		return v.GetDiskBytes(), nil
	}
	return device.Size()
}
