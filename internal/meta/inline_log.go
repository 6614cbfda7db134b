package meta

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
)

// The first field of an entry of an inline log.
const (
	entryAllocation = 1 + iota
	entryOrphan
	entryUsage
)

const maxEntryBytes = 1 + 7*binary.MaxVarintLen64

// InlineLog is the content of ClassSequence values. A spill moves it to ClassAllocationLog, ClassOrphanLog and ClassUsageLog.
//
// An entry is spilled before its incarnation's read horizon reaches the entry's revision, before the area of its
// run is released, and at the latest in the transaction that records the tombstone. So merges of the space logs
// need not read it.
type InlineLog struct {
	Allocations  []Run
	Orphans      []uint64
	UsageChanges []UsageChange
}

// LogAllocationInline adds an entry for a run that the operation makes referenced.
func LogAllocationInline(operation *kv.Operation, run Run) {
	entry := append(make([]byte, 0, maxEntryBytes), entryAllocation)
	operation.AppendInlineLog(binary.AppendUvarint(binary.AppendVarint(entry, int64(run.Block)), run.Count))
}

// LogOrphanInline adds an entry for an inode whose last link the operation removes.
func LogOrphanInline(operation *kv.Operation, number uint64) {
	operation.AppendInlineLog(binary.AppendUvarint(append(make([]byte, 0, maxEntryBytes), entryOrphan), number))
}

// LogUsageInline adds an entry for a change of usage that the operation makes.
func LogUsageInline(operation *kv.Operation, change UsageChange) {
	operation.AppendInlineLog(change.appendTo(append(make([]byte, 0, maxEntryBytes), entryUsage)))
}

// CombineInlineLogs adds entries to log, which is empty or a result of this function. It sums the usage changes of
// each owner in one entry at the start, so that they cause no spills.
func CombineInlineLogs(log, entries []byte) []byte {
	for d := (decoder{data: entries}); len(d.data) > 0; entries = d.data {
		if entry := d.readLogEntry(); entry.kind == entryUsage {
			log = addUsageChange(log, entry.usage)
		} else {
			log = append(log, entries[:len(entries)-len(d.data)]...)
		}
	}
	return log
}

func addUsageChange(log []byte, change UsageChange) []byte {
	var start, end int
	for d := (decoder{data: log}); len(d.data) > 0 && d.data[0] == entryUsage; {
		offset := len(log) - len(d.data)
		if other := d.readLogEntry().usage; other.Owner == change.Owner && other.Inode == change.Inode {
			change.Delta, start, end = change.Delta.Add(other.Delta), offset, len(log)-len(d.data)
			break
		}
	}
	return slices.Replace(log, start, end, change.appendTo(append(make([]byte, 0, maxEntryBytes), entryUsage))...)
}

// AddEntries decodes entries into the log.
func (l *InlineLog) AddEntries(entries []byte) error {
	d := decoder{data: entries}
	for len(d.data) > 0 {
		switch entry := d.readLogEntry(); {
		case d.failed:
		case entry.kind == entryAllocation:
			l.Allocations = append(l.Allocations, entry.allocation)
		case entry.kind == entryOrphan:
			l.Orphans = append(l.Orphans, entry.orphan)
		default:
			l.UsageChanges = append(l.UsageChanges, entry.usage)
		}
	}
	return d.finish()
}

// logEntry has the one field that kind selects.
type logEntry struct {
	kind       uint64
	allocation Run
	orphan     uint64
	usage      UsageChange
}

func (d *decoder) readLogEntry() (entry logEntry) {
	switch entry.kind = d.readUint(); entry.kind {
	case entryAllocation:
		entry.allocation = d.readRun(new(uint64))
	case entryUsage:
		entry.usage = d.readUsageChange()
	default:
		entry.orphan = d.readUint()
		d.require(entry.kind == entryOrphan && entry.orphan != 0)
	}
	return entry
}

// CheckInlineLog returns ErrCorrupt unless entries decode, and spill to records that decode.
func (v Volume) CheckInlineLog(entries []byte) error {
	d := decoder{data: entries}
	for len(d.data) > 0 {
		entry := d.readLogEntry()
		d.require(entry.kind != entryAllocation || v.GetArea(entry.allocation.Block) == v.GetArea(entry.allocation.GetEnd()-1))
	}
	return d.finish()
}

// DecodeInlineLogs decodes the pairs of ClassSequence from one atomic read. It also returns the sequence keys
// whose values do not decode.
func DecodeInlineLogs(pairs []kv.Pair) (log InlineLog, corruptKeys []string) {
	for _, lane := range kv.SplitLanes(pairs) {
		if entries, err := kv.DecodeInlineLog(lane); err != nil || log.AddEntries(entries) != nil {
			corruptKeys = append(corruptKeys, lane[0].Key)
		}
	}
	return log, corruptKeys
}

// PlanSpill adds the writes of the log's records. getKey returns a new key of a class.
func (l *InlineLog) PlanSpill(operation *kv.Operation, getKey func(Class) string) {
	if len(l.Allocations) > 0 {
		operation.Put(getKey(ClassAllocationLog), EncodeRuns(l.Allocations))
	}
	if len(l.Orphans) > 0 {
		e := make(encoder, 0, 8*len(l.Orphans))
		for _, number := range l.Orphans {
			e.writeUint(number)
		}
		operation.Put(getKey(ClassOrphanLog), e)
	}
	if len(l.UsageChanges) > 0 {
		operation.Put(getKey(ClassUsageLog), EncodeUsageLog(l.UsageChanges))
	}
}

// DecodeOrphanLog returns the inode numbers in a pair of ClassOrphanLog.
func DecodeOrphanLog(pair kv.Pair) (numbers []uint64, err error) {
	d := decoder{data: pair.Value}
	for len(d.data) > 0 {
		numbers = append(numbers, d.readUint())
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("orphan log record %q: %w", pair.Key, err)
	}
	return numbers, nil
}
