package snapshot

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// contentTotals count the records in the segments that decode.
type contentTotals struct {
	inodeCount, linkCount, entryCount, referencedBytes, metadataBytes uint64
	// isExact means that every segment decodes.
	isExact bool
}

// OpenForSalvage is Open that also accepts missing segments, for which it reads all others. Each scan that might
// then omit a name or data fails with meta.ErrCorrupt. Inodes and directory times may be absent.
func OpenForSalvage(ctx context.Context, client *kv.Client, name string) (*Reader, error) {
	record, err := findRecord(ctx, client, name)
	if err != nil {
		return nil, err
	}
	r, err := listSegments(ctx, client, record)
	if err != nil {
		return nil, err
	}
	damage := r.checkSegmentCount(ctx)
	if !errors.Is(damage, meta.ErrCorrupt) {
		return r, damage
	}
	slog.Warn("the snapshot is damaged, so some calls will fail", "error", damage)
	totals, err := r.countContent(ctx)
	hasAllInodes := totals.inodeCount == record.InodeCount
	if !hasAllInodes && totals.isExact && len(r.segmentKeys) == record.SegmentCount-1 {
		return r, err // A segment has records of one class.
	}
	if !hasAllInodes || totals.entryCount+1 != totals.linkCount { // The root has no entry.
		r.incompleteClasses = append(r.incompleteClasses, meta.ClassEntry)
	}
	if totals.referencedBytes != record.ReferencedBytes {
		r.incompleteClasses = append(r.incompleteClasses, meta.ClassExtentBlock, meta.ClassAppend)
	}
	return r, err
}

func (r *Reader) countContent(ctx context.Context) (totals contentTotals, err error) {
	totals.isExact = true
	for _, key := range r.segmentKeys {
		stored, err := readStoredKey(ctx, r.client, key)
		if err != nil {
			return totals, err
		}
		pairs, err := meta.DecodeSegment(stored)
		totals.isExact, totals.metadataBytes = totals.isExact && err == nil, totals.metadataBytes+uint64(len(stored.Value))
		for _, pair := range pairs {
			totals.addPair(pair)
		}
	}
	return totals, nil
}

// addPair skips a record that does not decode.
func (t *contentTotals) addPair(pair kv.Pair) {
	var chunks []meta.Chunk
	switch records.GetClass(pair.Key) {
	case meta.ClassEntry:
		t.entryCount++
	case meta.ClassInode:
		if inode, err := meta.DecodeInode(pair); err == nil && inode != nil {
			t.inodeCount, t.linkCount, chunks = t.inodeCount+1, t.linkCount+uint64(inode.Links), inode.FirstExtentBlock
		}
	case meta.ClassExtentBlock, meta.ClassAppend:
		chunks, _ = records.DecodeChunks(pair)
	}
	for _, chunk := range chunks {
		t.referencedBytes += chunk.CountBlocks() * disk.BlockSize
	}
}

// checkGap returns meta.ErrCorrupt if a missing segment could have a key of span. That segment would lie just before
// the one at index, whose first key is firstKey.
func (r *Reader) checkGap(span kv.Span, index int, firstKey string) error {
	if !slices.Contains(r.incompleteClasses, records.GetClass(span.Start)) {
		return nil
	}
	start := span.Start
	if index > 0 {
		start = max(start, r.segmentKeys[index-1][len(meta.ClassSnapshotSegment.Key(r.Record.ID)):]+"\x00")
	}
	if start < min(span.End, firstKey) {
		return fmt.Errorf("snapshot %q lacks a segment, which may have the keys from %q: %w", r.Record.Name, start, meta.ErrCorrupt)
	}
	return nil
}

// RebuildRecord derives the lost record of a snapshot from its segments. It returns ErrNotFound if they lack
// directory times, which follow all inodes, entries and extents.
func RebuildRecord(ctx context.Context, client *kv.Client, id uint64) (meta.Snapshot, error) {
	r, err := listSegments(ctx, client, meta.Snapshot{ID: id, Name: fmt.Sprintf("recovered-%x", id), IsComplete: true})
	if err != nil {
		return meta.Snapshot{}, err
	}
	if len(r.segmentKeys) == 0 || r.segmentKeys[len(r.segmentKeys)-1] < meta.ClassSnapshotSegment.Key(id)+meta.ClassDirectoryTime.Key() {
		return meta.Snapshot{}, ErrNotFound
	}
	totals, err := r.countContent(ctx)
	r.Record.InodeCount, r.Record.ReferencedBytes, r.Record.MetadataBytes = totals.inodeCount, totals.referencedBytes, totals.metadataBytes
	r.Record.SegmentCount = len(r.segmentKeys)
	return r.Record, err
}
