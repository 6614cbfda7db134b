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
	"github.com/leasefs/leasefs/internal/migrate"
	"github.com/leasefs/leasefs/internal/volume"
)

// Migrate moves a volume without members from the store of source to that of target, which must be empty
// or hold an unfinished copy of that volume.
//
// Two stores must never both serve one disk. A node mounts only a store whose volume record has the
// disk's UUID, so the copy gets a random UUID, then the source gets the same, and only then the copy
// gets the disk's. If a run is interrupted between the last two steps, the next run completes it.
func Migrate(ctx context.Context, source, target *kv.Client, device *disk.Device, progress func(phase string, count int)) error {
	superblock, err := device.ReadSuperblock()
	if err != nil {
		return err
	}
	record, _, err := meta.ReadVolume(ctx, source)
	var revision int64
	if errors.Is(err, meta.ErrRetired) {
		record, revision, err = findCompleteCopy(ctx, target, record, superblock.UUID)
	} else if err != nil {
		err = fmt.Errorf("source: %w", err)
	} else {
		record, revision, err = copyAndRetire(ctx, source, target, device, progress)
	}
	if err != nil {
		return err
	}
	record.UUID, record.MigrationRole, record.DiskUUID = superblock.UUID, "", uuid.Nil
	var operation kv.Operation
	operation.RequireRevision(meta.ClassVolume.Key(), revision)
	operation.Put(meta.ClassVolume.Key(), record.Encode())
	if _, err := target.Apply(ctx, &operation); err != nil && !errors.Is(err, kv.ErrConflict) {
		return err
	}
	_, err = volume.Load(ctx, target, device) // Resolves the outcome after a conflict, which a retry can also cause.
	return err
}

// findCompleteCopy returns the target's volume record and its revision, if retired was retired in favor of that record.
func findCompleteCopy(ctx context.Context, target *kv.Client, retired meta.Volume, diskUUID uuid.UUID) (meta.Volume, int64, error) {
	pair, err := target.ReadKey(ctx, meta.ClassVolume.Key())
	copied, _ := meta.DecodeVolume(pair)
	if err == nil && (copied.UUID != retired.UUID || !isUnfinishedCopy(copied, diskUUID)) {
		err = fmt.Errorf("source: %w", meta.ErrRetired)
	}
	return copied, pair.ModRevision, err
}

func isUnfinishedCopy(volume meta.Volume, diskUUID uuid.UUID) bool {
	return volume.MigrationRole == meta.MigrationTarget && volume.DiskUUID == diskUUID
}

// copyAndRetire returns the target's volume record and its revision.
func copyAndRetire(ctx context.Context, source, target *kv.Client, device *disk.Device, progress func(string, int)) (meta.Volume, int64, error) {
	// The first check keeps a run with the wrong disk from taking the lock.
	if err := CheckNotRestored(ctx, source, device); err != nil {
		return meta.Volume{}, 0, fmt.Errorf("source: %w", err)
	}
	offline, err := records.StartOffline(ctx, source, "migrate")
	if err != nil {
		return meta.Volume{}, 0, err
	}
	defer offline.Close(ctx)
	if err := CheckNotRestored(ctx, source, device); err != nil {
		return meta.Volume{}, 0, fmt.Errorf("source: %w", err)
	}
	copied := offline.Volume
	copied.UUID, copied.MigrationRole, copied.DiskUUID = uuid.New(), meta.MigrationTarget, copied.UUID
	copied.FormatVersion = meta.FormatVersion // Older programs could not decode the copied inodes, and would ignore the role.
	startRevision := source.GetRevision()
	targetRevision, err := copyAndCheck(ctx, source, target, offline, copied, progress)
	if err != nil {
		return meta.Volume{}, 0, err
	} else if err := convertCopy(ctx, target, offline, targetRevision); err != nil {
		return meta.Volume{}, 0, fmt.Errorf("convert the copy from format version %d: %w", offline.Volume.FormatVersion, err)
	}
	offline.Volume = copied
	offline.Volume.MigrationRole = meta.MigrationSource
	offline.Volume.MovedTo = &meta.StoreLocation{Endpoints: target.GetConfig().Endpoints, Volume: target.GetConfig().Volume}
	var operation kv.Operation
	operation.RequireNoneNewer(meta.ClassMarkRequest.GetSpan(), startRevision) // The mount of a stopped node disregards the offline lock.
	return copied, targetRevision, offline.CommitVolume(ctx, &operation)
}

// convertCopy converts the keys that target has from source. The source keeps its format version until it is retired.
func convertCopy(ctx context.Context, target *kv.Client, source *records.Offline, targetRevision int64) error {
	commit := func(ctx context.Context, operation *kv.Operation) error {
		operation.RequireRevision(meta.ClassVolume.Key(), targetRevision)
		_, err := target.Apply(ctx, operation)
		return err
	}
	if err := migrate.ConvertKeys(ctx, target, source.Volume, commit); err != nil {
		return err
	}
	var operation kv.Operation
	operation.Put(meta.ClassIncarnation.Key(), meta.EncodeCounter(source.LastIncarnation, meta.FormatVersion))
	return commit(ctx, &operation)
}

// copyAndCheck returns the revision at which the target has the volume record copied.
func copyAndCheck(ctx context.Context, source, target *kv.Client, offline *records.Offline, copied meta.Volume, progress func(string, int)) (int64, error) {
	expected, err := fsck.Check(ctx, source, nil, fsck.Options{Progress: progress})
	if err := errors.Join(err, expected.Err()); err != nil {
		return 0, fmt.Errorf("check the source: %w", err)
	}
	if err := clearTarget(ctx, target, offline, copied, progress); err != nil {
		return 0, err
	}
	targetRevision, err := claimTarget(ctx, target, offline, copied)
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
	return targetRevision, nil
}

// clearTarget deletes an unfinished copy under a claim of its own, so that a delayed deletion has no effect after the next claim.
func clearTarget(ctx context.Context, target *kv.Client, source *records.Offline, volume meta.Volume, progress func(string, int)) error {
	volume.UUID = uuid.New()
	revision, err := claimTarget(ctx, target, source, volume)
	if err != nil {
		return err
	}
	for _, span := range []kv.Span{{Start: allKeys.Start, End: meta.ClassVolume.Key()}, allKeys.After(meta.ClassVolume.Key())} {
		if err := deleteKeys(ctx, target, span, revision, func(keyCount int) { progress("delete: keys", keyCount) }); err != nil {
			return fmt.Errorf("delete the unfinished copy: %w", err)
		}
	}
	return nil
}

// claimTarget writes the volume record, which no disk matches, and returns its revision. That stops the writes under an earlier claim.
func claimTarget(ctx context.Context, target *kv.Client, source *records.Offline, volume meta.Volume) (int64, error) {
	previous, previousRevision, err := meta.ReadVolume(ctx, target)
	var operation kv.Operation
	if err == nil && isUnfinishedCopy(previous, volume.DiskUUID) {
		// If another run has overtaken this one, previous may be the only valid copy.
		if err := source.Commit(ctx, &kv.Operation{}); err != nil {
			return 0, err
		}
		operation.RequireRevision(meta.ClassVolume.Key(), previousRevision)
	} else {
		operation.RequireEmpty(allKeys)
	}
	operation.Put(meta.ClassVolume.Key(), volume.Encode())
	if _, err := target.Apply(ctx, &operation); err != nil && !errors.Is(err, kv.ErrConflict) {
		return 0, err
	}
	stored, revision, err := meta.ReadVolume(ctx, target)
	if (err == nil && stored.UUID != volume.UUID) || errors.Is(err, meta.ErrNoVolume) || errors.Is(err, meta.ErrRetired) {
		err = errors.New("the target store already has keys of a volume of this name; use an empty store or another --to-volume")
	}
	return revision, err
}
