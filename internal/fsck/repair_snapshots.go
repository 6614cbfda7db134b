package fsck

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
)

// Rebuild derives the space records and the usage from files that offline has just replaced, calls complete, and then continues as Repair.
func Rebuild(ctx context.Context, client *kv.Client, device chunkio.Disk, offline *records.Offline, options Options, complete func() error) (Report, error) {
	r := newRepairer(client, device, offline, options)
	volume, _, err := meta.ReadVolume(ctx, r.client)
	if err != nil {
		return Report{}, err
	}
	used := newBlockSet(volume)
	if _, err := r.scanReferences(ctx, used, newBlockSet(volume)); err != nil {
		return Report{}, err
	} else if err := r.rewriteBitmaps(ctx, used); err != nil {
		return Report{}, err
	} else if err := r.issueIncarnation(ctx); err != nil {
		return Report{}, err
	} else if err := r.recountUsage(ctx, nil); err != nil {
		return Report{}, err
	} else if err := complete(); err != nil {
		return Report{}, err
	}
	return r.repairAll(ctx)
}

// repairHolds derives the holds of each snapshot from its segments. It leaves the usage counts to repairSpace.
func (r *repairer) repairHolds(ctx context.Context, violations []Violation) error {
	volume, _, err := meta.ReadVolume(ctx, r.client)
	if err != nil {
		return err
	}
	for _, violation := range violations {
		bitmaps, err := r.findSnapshotBlocks(ctx, volume, violation.Key)
		if errors.Is(err, meta.ErrCorrupt) {
			continue // The holds of a damaged snapshot stay until it is deleted.
		} else if err != nil {
			return err
		}
		operation := &kv.Operation{}
		for area := range volume.AreaCount {
			if key := meta.ClassSnapshotHold.Key(area, meta.GetKeyNumber(violation.Key, 0)); bitmaps[area] == nil {
				operation.Delete(key)
			} else {
				operation.Put(key, meta.EncodeHold(bitmaps[area]))
			}
			if operation.GetWidth() == kv.MaxWidth-2 || area == volume.AreaCount-1 {
				if err := r.offline.Commit(ctx, operation); err != nil {
					return err
				}
				operation = &kv.Operation{}
			}
		}
	}
	return nil
}

// restoreSnapshotRecord returns the record at key, which it first derives from the segments if it is absent.
func (r *repairer) restoreSnapshotRecord(ctx context.Context, key string) (meta.Snapshot, error) {
	pair, err := r.client.ReadKey(ctx, key)
	if err != nil {
		return meta.Snapshot{}, err
	} else if pair.Exists() {
		return meta.DecodeSnapshot(pair)
	}
	record, err := snapshot.RebuildRecord(ctx, r.client, meta.GetKeyNumber(key, 0))
	if err != nil {
		return record, err
	}
	var operation kv.Operation
	operation.Put(key, record.Encode())
	return record, r.offline.Commit(ctx, &operation)
}

// findSnapshotBlocks returns no blocks if the snapshot at key has neither a record nor its files.
func (r *repairer) findSnapshotBlocks(ctx context.Context, volume meta.Volume, key string) (map[uint64]meta.Bitmap, error) {
	record, err := r.restoreSnapshotRecord(ctx, key)
	if errors.Is(err, snapshot.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	reader, err := snapshot.OpenRecord(ctx, r.client, record)
	if err != nil {
		return nil, err
	}
	references, err := snapshot.FindReferences(ctx, reader, volume)
	if err != nil {
		return nil, err
	}
	return references.Bitmaps, nil
}
