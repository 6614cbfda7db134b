package meta

import (
	"context"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
)

// A preallocation is the union of the ranges in its record and, if HasSpilledRanges, of its ClassSpilledRange keys.
// The spilled ranges are disjoint, and each change of them also rewrites the inode.

// spilledRangesPerRead is small, because a read for one write usually needs one pair.
const spilledRangesPerRead = 64

// DecodeSpilledRange decodes a pair of ClassSpilledRange.
func DecodeSpilledRange(pair kv.Pair) (BlockRange, error) {
	d, end := decoder{data: pair.Value}, GetKeyNumber(pair.Key, 1)
	start := d.readUint()
	d.require(start < end && end <= maxBlock)
	if err := d.finish(); err != nil {
		return BlockRange{}, fmt.Errorf("preallocated range before block %d of inode %d: %w", end, GetKeyNumber(pair.Key, 0), err)
	}
	return BlockRange{start, end}, nil
}

// ReadSpilledRanges returns the whole spilled ranges of record that overlap bounds. It returns kv.ErrConflict if record
// is not the current version.
func ReadSpilledRanges(ctx context.Context, client *kv.Client, record *Inode, bounds BlockRange) (ranges BlockRanges, _ error) {
	remaining := ClassSpilledRange.GetSpan(record.Number).After(ClassSpilledRange.Key(record.Number, bounds.Start))
	for hasMore := record.Preallocation.HasSpilledRanges && bounds.Start < bounds.End; hasMore; {
		snapshot, err := client.Read(ctx, kv.Query{Span: kv.Key(ClassInode.Key(record.Number)), KeysOnly: true}, kv.Query{Span: remaining, Limit: spilledRangesPerRead})
		if err != nil {
			return nil, err
		} else if snapshot.Results[0].GetFirst().ModRevision != record.Revision {
			return nil, kv.ErrConflict
		}
		for _, pair := range snapshot.Results[1].Pairs {
			spilled, err := DecodeSpilledRange(pair)
			if err != nil || spilled.Start >= bounds.End {
				return ranges, err
			}
			ranges, remaining = append(ranges, spilled), remaining.After(pair.Key)
		}
		hasMore = snapshot.Results[1].More
	}
	return ranges, nil
}

// PlanRangeSpill moves the first range of record to a key, which replaces the spilled ranges that it overlaps.
func PlanRangeSpill(ctx context.Context, client *kv.Client, operation *kv.Operation, record *Inode) error {
	preallocation := &record.Preallocation
	overlapping, err := ReadSpilledRanges(ctx, client, record, preallocation.Ranges[0])
	if err != nil {
		return err
	}
	merged := overlapping.Add(preallocation.Ranges[0])[0]
	operation.DeleteSpan(kv.Span{Start: ClassSpilledRange.Key(record.Number, merged.Start) + "\x00", End: ClassSpilledRange.Key(record.Number, merged.End)})
	putSpilledRange(operation, record.Number, merged)
	preallocation.Ranges, preallocation.HasSpilledRanges = preallocation.Ranges[1:], true
	return nil
}

// PlanSpilledRangeRemoval removes released from the spilled ranges of an inode, of which overlapping has all that it overlaps.
func PlanSpilledRangeRemoval(operation *kv.Operation, number uint64, overlapping BlockRanges, released BlockRange) {
	if len(overlapping) == 0 {
		return
	}
	operation.DeleteSpan(kv.Span{Start: ClassSpilledRange.Key(number, released.Start) + "\x00", End: ClassSpilledRange.Key(number, released.End) + "\x00"})
	for _, remainder := range overlapping.Subtract(released) {
		putSpilledRange(operation, number, remainder)
	}
}

func putSpilledRange(operation *kv.Operation, number uint64, spilled BlockRange) {
	operation.Put(ClassSpilledRange.Key(number, spilled.End), EncodeNumber(spilled.Start))
}
