package fsck

import (
	"context"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
)

// Rebuild derives the space records from files that offline has just replaced, and then continues as Repair.
func Rebuild(ctx context.Context, client *kv.Client, device WritableDisk, offline *records.Offline, options Options) (Report, error) {
	r := newRepairer(client, device, offline)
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
	}
	return r.repairAll(ctx, options)
}

// repairHolds derives the holds of each snapshot from its segments. It leaves the usage counts to repairSpace.
func (r *repairer) repairHolds(ctx context.Context, violations []Violation) error {
	volume, _, err := meta.ReadVolume(ctx, r.client)
	if err != nil {
		return err
	}
	for _, violation := range violations {
		bitmaps, err := r.findSnapshotBlocks(ctx, volume, violation.Key)
		if err != nil {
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

// findSnapshotBlocks returns no blocks if the record at key is absent.
func (r *repairer) findSnapshotBlocks(ctx context.Context, volume meta.Volume, key string) (map[uint64]meta.Bitmap, error) {
	pair, err := r.client.ReadKey(ctx, key)
	if err != nil || !pair.Exists() {
		return nil, err
	}
	record, _ := meta.DecodeSnapshot(pair) // An earlier stage has removed the records that do not decode.
	reader, err := snapshot.Open(ctx, r.client, record.Name)
	if err != nil {
		return nil, err
	}
	references, err := snapshot.FindReferences(ctx, reader, volume)
	if err != nil {
		return nil, err
	}
	return references.Bitmaps, nil
}
