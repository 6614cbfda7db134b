package admin

import (
	"context"
	"crypto/rand"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

// skippedIncarnations exceeds the number of joins between a backup and its restore.
const skippedIncarnations = 1 << 16

// RecoverVolume prepares a volume whose store was restored from a backup. It fences the members
// that the backup records, and skips the incarnation ids that may have been issued since, so that no
// inode number or fence key is used twice.
//
// Members that joined after the backup are unknown, so the caller must have stopped them.
func RecoverVolume(ctx context.Context, config membership.Config) error {
	members, err := membership.ListMembers(ctx, config.Client)
	if err != nil {
		return err
	}
	for _, member := range members {
		if member.IsAlive {
			return fmt.Errorf("node %q is alive; unmount all nodes first", member.NodeName)
		}
	}
	var fences errgroup.Group
	for _, member := range members {
		fences.Go(func() error { return membership.FenceMember(ctx, config, member.Member) })
	}
	if err := fences.Wait(); err != nil {
		return err
	}
	offline, err := records.StartOffline(ctx, config.Client)
	if err != nil {
		return err
	}
	volume, revision, err := meta.ReadVolume(ctx, config.Client)
	if err != nil {
		return err
	}
	stamp, err := membership.ReadStamp(ctx, config.Disk, volume)
	if err != nil {
		return err
	}
	// The stamp covers the ids that were issued after an earlier recovery from the same backup.
	offline.LastIncarnation = max(offline.LastIncarnation, stamp.LastIncarnation) + skippedIncarnations
	// Older nodes would ignore RecoveryID and the generation.
	volume.RecoveryID, volume.FormatVersion = rand.Text(), meta.FormatVersion
	var operation kv.Operation
	operation.RequireRevision(meta.ClassVolume.Key(), revision)
	operation.Put(meta.ClassVolume.Key(), volume.Encode())
	operation.Put(meta.ClassGeneration.Key(), meta.EncodeNumber(stamp.Generation))
	return offline.Commit(ctx, &operation)
}

// CheckNotRestored fails if the volume on device needs RecoverVolume. It precedes each other change by a
// program that is no member, which could reuse inode numbers or hide the restore.
func CheckNotRestored(ctx context.Context, client *kv.Client, device *disk.Device) error {
	volume, err := meta.LoadVolume(ctx, client, device)
	if err != nil {
		return err
	}
	return membership.CheckNotRestored(ctx, client, device, volume)
}
