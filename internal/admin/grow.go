package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/volume"
	"github.com/leasefs/leasefs/internal/wait"
)

// rescanReportTimeout is how long Grow waits for the members to report a rescan of their block devices, or new stripe labels.
const rescanReportTimeout = 5 * time.Second

var errSmallDisk = errors.New("rescan its block device or restart it, and repeat the command")

// Growth is the capacity of a volume before and after Grow.
type Growth struct {
	OldBytes uint64 `json:"old_bytes"`
	NewBytes uint64 `json:"new_bytes"`
}

// Grow extends the volume to diskSize bytes of its disk, or to all of it if diskSize is 0. It first
// extends a disk file that is smaller. Members find the new areas at their next search for space.
func Grow(ctx context.Context, client *kv.Client, device *disk.Device, diskSize int64) (Growth, error) {
	if err := CheckNotRestored(ctx, client, device); err != nil {
		return Growth{}, err
	}
	state, _, err := meta.ReadVolumeState(ctx, client)
	if err != nil {
		return Growth{}, err
	} else if err := checkStripeLabels(ctx, client, device, state.Volume); err != nil {
		return Growth{}, err
	} else if err := state.WaitUntilWritable(ctx); err != nil {
		return Growth{}, err
	} else if diskSize, err = prepareDisk(device, state.Volume, diskSize); err != nil {
		return Growth{}, err
	}
	var growth Growth
	for deadline := time.Now().Add(rescanReportTimeout); ; {
		state, _, err := meta.ReadVolumeState(ctx, client)
		if err != nil {
			return Growth{}, err
		}
		volume, revision := state.Volume, state.VolumeRevision
		growth.NewBytes = volume.CountBlocks() * disk.BlockSize
		if growth.OldBytes == 0 {
			growth.OldBytes = growth.NewBytes
		}
		if areaCount := volume.CountAreas(diskSize); areaCount == volume.AreaCount {
			return growth, nil
		} else if areaCount < volume.AreaCount {
			return Growth{}, fmt.Errorf("the volume already spans %d bytes of its disk, and cannot shrink to %d", volume.GetFirstBlock(volume.AreaCount)*disk.BlockSize, diskSize)
		}
		volume.AreaCount = volume.CountAreas(diskSize)
		var operation kv.Operation
		if err := requireMemberDiskSizes(ctx, client, &operation, volume.GetDiskBytes()); err != nil {
			if !errors.Is(err, errSmallDisk) || time.Now().After(deadline) || wait.Sleep(ctx, membership.HeartbeatInterval) != nil {
				return Growth{}, err
			}
			continue
		}
		operation.RequireRevision(meta.ClassVolume.Key(), revision)
		operation.Put(meta.ClassVolume.Key(), volume.Encode())
		if _, err := state.Commit(ctx, &operation); err != nil && !errors.Is(err, kv.ErrConflict) {
			return Growth{}, err
		}
	}
}

// checkStripeLabels passes unlabeled stripes only if no mount may label them before volume has grown.
func checkStripeLabels(ctx context.Context, client *kv.Client, device *disk.Device, record meta.Volume) error {
	if !device.LacksStripeLabels() {
		return nil
	}
	if mayHaveBeenLarger, err := volume.MayHaveBeenLarger(record, device); err != nil {
		return err
	} else if !mayHaveBeenLarger {
		return fmt.Errorf("the stripes of disk %q have no labels yet: enlarge them, mount it once, and repeat the command", device.Path())
	}
	// requireMemberDiskSizes also refuses each member, but its error recommends a restart.
	members, err := membership.ListMembers(ctx, client)
	if len(members) > 0 {
		return fmt.Errorf("the stripes of disk %q have no labels, and node %q is a member: unmount or fence all nodes, and repeat the command", device.Path(), members[0].NodeName)
	}
	return err
}

// requireMemberDiskSizes fails unless each member can reach diskBytes, and makes operation conditional on that.
func requireMemberDiskSizes(ctx context.Context, client *kv.Client, operation *kv.Operation, diskBytes int64) error {
	snapshot, err := client.Read(ctx, kv.List(meta.ClassMember.Key()))
	if err != nil {
		return err
	}
	operation.RequireNoneNewer(meta.ClassMember.GetSpan(), snapshot.Revision)
	for _, pair := range snapshot.Results[0].Pairs {
		member, decodeErr := meta.DecodeMember(pair)
		if err = errors.Join(err, decodeErr); member.DiskBytes != 0 && member.DiskBytes < diskBytes {
			err = errors.Join(err, fmt.Errorf("node %q sees a disk of %d bytes, fewer than the required %d; %w", member.NodeName, member.DiskBytes, diskBytes, errSmallDisk))
		}
	}
	return err
}

// prepareDisk returns the number of bytes for the volume to span, once the disk durably has them.
func prepareDisk(device *disk.Device, volume meta.Volume, requestedSize int64) (int64, error) {
	currentSize, err := device.Size()
	if err != nil {
		return 0, err
	}
	requestedSize = cmp.Or(requestedSize, currentSize)
	volume.AreaCount = max(volume.AreaCount, volume.CountAreas(requestedSize))
	if err := volume.CheckGeometry(); err != nil {
		return 0, fmt.Errorf("cannot grow to %d bytes: %w", requestedSize, err)
	}
	switch {
	case requestedSize > currentSize && device.IsBlockDevice():
		return 0, fmt.Errorf("block device %q has %d bytes, fewer than the requested %d; enlarge it and rescan it on every host", device.Path(), currentSize, requestedSize)
	case requestedSize > currentSize && device.IsRemote():
		return 0, fmt.Errorf("disk %q has %d bytes, fewer than the requested %d; enlarge it on every server and restart every node", device.Path(), currentSize, requestedSize)
	case requestedSize > currentSize:
		// Unlike a truncation, this cannot shrink a file that a concurrent Grow has extended further.
		err = syscall.Fallocate(device.Descriptor(), 0, requestedSize-1, 1)
	}
	if err := errors.Join(err, syscall.Fsync(device.Descriptor())); err != nil {
		return 0, fmt.Errorf("extend disk %q to %d bytes: %w", device.Path(), requestedSize, err)
	}
	return requestedSize, nil
}
