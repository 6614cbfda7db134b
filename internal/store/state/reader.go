package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// diskReader reads one Pebble snapshot through a reused iterator. The first error is kept in err.
type diskReader struct {
	snapshot     *diskSnapshot
	iterator     *pebble.Iterator
	lower, upper []byte
	err          error
	// isInline makes a disk access, or a visitCount above maxInlineVisits, fail with errWouldBlock.
	isInline   bool
	visitCount int
}

const maxInlineVisits = 1024

var errWouldBlock = errors.New("the read needs Pebble or visits many keys")

// rejectInline fails the read and returns true if it is inline.
func (reader *diskReader) rejectInline() bool {
	if reader.isInline {
		reader.recordError(errWouldBlock)
	}
	return reader.isInline
}

func (reader *diskReader) recordError(err error) {
	if reader.err == nil {
		reader.err = err
	}
}

func (reader *diskReader) closeIterator() {
	if reader.iterator != nil {
		reader.recordError(reader.iterator.Close())
		reader.iterator = nil
	}
}

// getRecord returns the stored record of key, or nil.
func (reader *diskReader) getRecord(key string) *record {
	if reader.rejectInline() {
		return nil
	}
	reader.lower = appendDiskKey(reader.lower[:0], key)
	value, closer, err := reader.snapshot.data.Get(reader.lower)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			reader.recordError(err)
		}
		return nil
	}
	stored, err := decodeDiskRecord(reader.lower, value)
	reader.recordError(errors.Join(err, closer.Close()))
	return stored
}

// scanRecords visits the stored records in [start, end), without an upper bound if end is empty.
// It returns false if visit did, or on an error.
func (reader *diskReader) scanRecords(start, end string, visit func(*record) bool) bool {
	if end != "" && start >= end {
		return true
	}
	if reader.rejectInline() {
		return false
	}
	reader.lower, reader.upper = appendDiskKey(reader.lower[:0], start), appendDiskKey(reader.upper[:0], end)
	if end == "" {
		reader.upper[0]++
	}
	if reader.iterator == nil {
		iterator, err := reader.snapshot.data.NewIter(nil)
		if err != nil {
			reader.recordError(err)
			return false
		}
		reader.iterator = iterator
	}
	reader.iterator.SetBounds(reader.lower, reader.upper)
	for valid := reader.iterator.SeekGE(reader.lower); valid; valid = reader.iterator.Next() {
		stored, err := decodeDiskRecord(reader.iterator.Key(), reader.iterator.Value())
		reader.recordError(err)
		if err != nil || !visit(stored) {
			return false
		}
	}
	reader.recordError(reader.iterator.Error())
	return reader.err == nil
}

// scanMerged visits the existing keys in [start, end): cached records, and stored records in the
// gaps that the cache does not know. It returns the start of the first such gap, or "".
func (reader *diskReader) scanMerged(root snapshot, start, end string, visit func(*record) bool) (firstMiss string) {
	var beforeGap *record // the previous record, if an unknown gap follows it
	scanGap := func(gapEnd string) bool {
		gapStart := max(start, beforeGap.getKey()+"\x00")
		if firstMiss == "" && (gapEnd == "" || gapStart < gapEnd) {
			firstMiss = gapStart
		}
		return reader.scanRecords(gapStart, gapEnd, visit)
	}
	stopped := false
	root.ascendFromFloor(start, func(cached *record) bool {
		if reader.visitCount++; end != "" && cached.getKey() >= end || reader.visitCount > maxInlineVisits && reader.rejectInline() {
			return false
		}
		stopped = beforeGap != nil && !scanGap(cached.getKey()) || cached.exists() && cached.getKey() >= start && !visit(cached)
		if beforeGap = cached; cached.gapKnown {
			beforeGap = nil
		}
		return !stopped
	})
	if !stopped && beforeGap != nil {
		scanGap(end)
	}
	return firstMiss
}
