package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
)

var errDamagedData = errors.New("damaged data")

// checkSnapshots compares the holds and segments of each complete snapshot with the totals in its record.
func (c *checker) checkSnapshots(ctx context.Context, volume meta.Volume, report *Report) error {
	before, err := snapshot.List(ctx, c.client)
	if err != nil {
		return err
	}
	heldBytes, lastKeys := map[uint64]uint64{}, map[uint64]string{}
	for pair, err := range c.client.Scan(ctx, meta.ClassSnapshotHold.GetSpan()) {
		if err != nil {
			return err
		}
		id := meta.GetKeyNumber(pair.Key, 1)
		heldBytes[id], lastKeys[id] = heldBytes[id]+volume.AddHolds(nil, []kv.Pair{pair}).CountUsed()*disk.BlockSize, pair.Key
	}
	for id, key := range lastKeys {
		if pairs, err := records.ReadKeys(ctx, c.client, key, meta.ClassSnapshot.Key(id)); err != nil {
			return err
		} else if pairs[0].Exists() && !pairs[1].Exists() {
			c.findings.add(KindSnapshotHold, meta.ClassSnapshot.Key(id), 0, fmt.Sprintf("snapshot %x holds %d bytes, but has no record", id, heldBytes[id]))
		}
	}
	for _, record := range slices.DeleteFunc(before, func(record meta.Snapshot) bool { return !record.IsComplete }) {
		if reader, err := c.openSnapshot(ctx, record); err != nil {
			return err
		} else if reader != nil && heldBytes[record.ID] != record.ReferencedBytes {
			c.findings.add(KindSnapshotHold, meta.ClassSnapshot.Key(record.ID), 0,
				fmt.Sprintf("snapshot %q refers to %d bytes, but holds %d", record.Name, record.ReferencedBytes, heldBytes[record.ID]))
		}
		report.SnapshotCount++
	}
	return nil
}

func (c *checker) checkHoldTotals(mergePair kv.Pair, expected meta.MergeState) {
	if state, err := meta.DecodeMergeState(mergePair); err == nil && (state.HoldCount != expected.HoldCount || state.HeldBlocks != expected.HeldBlocks) {
		c.findings.add(KindUsage, meta.ClassMergeState.Key(), 0, fmt.Sprintf("the volume counts %d snapshot holds with %d blocks of their own, but has %d with %d",
			state.HoldCount, state.HeldBlocks, expected.HoldCount, expected.HeldBlocks))
	}
}

// openSnapshot returns nil for a snapshot that has been deleted, or is damaged.
func (c *checker) openSnapshot(ctx context.Context, record meta.Snapshot) (*snapshot.Reader, error) {
	reader, err := snapshot.OpenRecord(ctx, c.client, record)
	if err != nil {
		return nil, c.reportSnapshotDamage(record, err)
	}
	return reader, nil
}

// reportSnapshotDamage returns err unless that shows a damaged or deleted snapshot.
func (c *checker) reportSnapshotDamage(record meta.Snapshot, err error) error {
	if errors.Is(err, meta.ErrCorrupt) || errors.Is(err, errDamagedData) {
		c.findings.add(KindDamagedSnapshot, meta.ClassSnapshot.Key(record.ID), 0, fmt.Sprintf("snapshot %q: %v", record.Name, err))
	} else if !errors.Is(err, snapshot.ErrNotFound) {
		return err
	}
	return nil
}

// verifySnapshots verifies all records, and once the data that the scrub of the current files has not found intact.
func (c *checker) verifySnapshots(ctx context.Context, device chunkio.Disk, failedRuns []meta.Run, report *Report) error {
	snapshots, err := snapshot.List(ctx, c.client)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	space, err := startSpacePass(ctx, c, nil)
	if err != nil {
		return err
	}
	for _, run := range failedRuns {
		if isValidRun(space.volume, run) {
			space.unreferenced.setRun(run, false)
		}
	}
	for _, record := range snapshots {
		reader, err := c.openSnapshot(ctx, record)
		if reader != nil {
			if err = reader.VerifyRecords(ctx, meta.CheckRecord); err == nil {
				err = c.verifySnapshotData(ctx, reader, device, space.unreferenced, report)
			}
			err = c.reportSnapshotDamage(record, cmp.Or(reader.CheckExists(ctx), err))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// verifySnapshotData skips the chunks in verified, and adds the others.
func (c *checker) verifySnapshotData(ctx context.Context, reader *snapshot.Reader, device chunkio.Disk, verified blockSet, report *Report) error {
	for _, class := range []meta.Class{meta.ClassInode, meta.ClassExtentBlock, meta.ClassAppend} {
		for pair, err := range reader.Scan(ctx, class.GetSpan()) {
			if err != nil {
				return err
			}
			chunks, _ := records.DecodeChunks(pair) // VerifyRecords has decoded it.
			chunks = slices.DeleteFunc(chunks, func(chunk meta.Chunk) bool { return chunk.IsHole() || verified.countInRun(chunk.Runs[0]) > 0 })
			if len(chunks) == 0 {
				continue
			}
			contents, err := chunkio.Read(device, chunks)
			if err != nil {
				return cmp.Or(checkDiskReachable(device, err), fmt.Errorf("inode %d has %w: %w", meta.GetKeyNumber(pair.Key, 0), errDamagedData, err))
			}
			contents.Release()
			for _, chunk := range chunks {
				verified.setRun(chunk.Runs[0], true)
				report.VerifiedBytes += uint64(chunk.Length)
				c.options.Progress(DataPhase, int(chunk.Length))
			}
		}
	}
	return nil
}
