package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// Migrate moves a volume without members from the store of source to the empty one of target.
//
// Two stores must never both serve one disk. A node mounts only a store whose volume record has the
// disk's UUID, so the copy gets a random UUID, then the source gets the same, and only then the copy
// gets the disk's. If a run is interrupted between the last two steps, the next run completes it.
func Migrate(ctx context.Context, source, target *kv.Client, device *disk.Device, progress func(phase string, count int)) error {
	superblock, err := device.ReadSuperblock()
	if err != nil {
		return err
	}
	volume, _, err := meta.ReadVolume(ctx, source)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	copied, revision, err := meta.ReadVolume(ctx, target)
	if err != nil || copied.UUID != volume.UUID || volume.UUID == superblock.UUID {
		if revision, err = copyAndRetire(ctx, source, target, device, progress); err != nil {
			return err
		}
	}
	volume.UUID = superblock.UUID
	var operation kv.Operation
	operation.RequireRevision(meta.ClassVolume.Key(), revision)
	operation.Put(meta.ClassVolume.Key(), volume.Encode())
	if _, err := target.Apply(ctx, &operation); err != nil && !errors.Is(err, kv.ErrConflict) {
		return err
	}
	_, err = meta.LoadVolume(ctx, target, device) // Resolves the outcome after a conflict, which a retry can also cause.
	return err
}

// copyAndRetire returns the revision of the target's volume record.
func copyAndRetire(ctx context.Context, source, target *kv.Client, device *disk.Device, progress func(string, int)) (int64, error) {
	offline, err := records.StartOffline(ctx, source)
	if err != nil {
		return 0, err
	}
	_, sourceRevision, err := meta.ReadVolume(ctx, source)
	if err != nil {
		return 0, err
	}
	volume, err := meta.LoadVolume(ctx, source, device)
	if err == nil {
		err = CheckNotRestored(ctx, source, device)
	}
	if err != nil {
		return 0, fmt.Errorf("source: %w", err)
	}
	expected, err := fsck.Check(ctx, source, nil, fsck.Options{Progress: progress})
	if err := errors.Join(err, expected.Err()); err != nil {
		return 0, fmt.Errorf("check the source: %w", err)
	}
	volume.UUID = uuid.New()
	targetRevision, err := claimTarget(ctx, target, volume)
	if err != nil {
		return 0, err
	}
	scanSource := func(span kv.Span, visit func([]kv.Pair) error) error {
		return records.Scan(ctx, source, kv.Query{Span: span}, visit)
	}
	if err := copyRecords(ctx, scanSource, target, targetRevision, progress); err != nil {
		return 0, fmt.Errorf("copy the volume: %w", err)
	}
	actual, err := fsck.Check(ctx, target, nil, fsck.Options{Progress: progress})
	if err := errors.Join(err, actual.Err()); err != nil {
		return 0, fmt.Errorf("check the copy: %w", err)
	} else if actual.Totals != expected.Totals || actual.PendingWork != expected.PendingWork {
		return 0, fmt.Errorf("the copy has %+v, but the source had %+v", actual, expected)
	}
	var retirement kv.Operation
	retirement.RequireRevision(meta.ClassVolume.Key(), sourceRevision)
	retirement.Put(meta.ClassVolume.Key(), volume.Encode())
	return targetRevision, offline.Commit(ctx, &retirement)
}

// claimTarget writes the volume record, which no disk matches, and returns its revision.
func claimTarget(ctx context.Context, target *kv.Client, volume meta.Volume) (int64, error) {
	var operation kv.Operation
	operation.RequireEmpty(allKeys)
	operation.Put(meta.ClassVolume.Key(), volume.Encode())
	if _, err := target.Apply(ctx, &operation); err != nil && !errors.Is(err, kv.ErrConflict) {
		return 0, err
	}
	stored, revision, err := meta.ReadVolume(ctx, target)
	if (err == nil && stored.UUID != volume.UUID) || errors.Is(err, meta.ErrNoVolume) {
		err = errors.New("the target store already has keys of a volume of this name; use an empty store or another --to-volume")
	}
	return revision, err
}
