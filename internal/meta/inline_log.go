package meta

import (
	"encoding/binary"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
)

// The first field of an entry of an inline log.
const (
	entryAllocation = 1 + iota
	entryOrphan
)

const maxEntryBytes = 1 + 2*binary.MaxVarintLen64

// InlineLog is the content of ClassSequence values. A spill moves it to ClassAllocationLog and ClassOrphanLog.
//
// An entry is spilled before its incarnation's read horizon reaches the entry's revision, before the area of its
// run is released, and at the latest in the transaction that records the departure. So merges of the space logs
// need not read it.
type InlineLog struct {
	Allocations []Run
	Orphans     []uint64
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

// AddEntries decodes entries into the log.
func (l *InlineLog) AddEntries(entries []byte) error {
	d := decoder{data: entries}
	for len(d.data) > 0 {
		if run, orphan := d.readLogEntry(); d.failed {
			break
		} else if orphan != 0 {
			l.Orphans = append(l.Orphans, orphan)
		} else {
			l.Allocations = append(l.Allocations, run)
		}
	}
	return d.finish()
}

func (d *decoder) readLogEntry() (allocation Run, orphan uint64) {
	kind := d.readUint()
	if kind == entryAllocation {
		return d.readRun(new(uint64)), 0
	}
	orphan = d.readUint()
	d.require(kind == entryOrphan && orphan != 0)
	return Run{}, orphan
}

// CheckInlineLog returns ErrCorrupt unless entries decode, and spill to records that decode.
func (v Volume) CheckInlineLog(entries []byte) error {
	d := decoder{data: entries}
	for len(d.data) > 0 {
		run, orphan := d.readLogEntry()
		d.require(orphan != 0 || v.GetArea(run.Block) == v.GetArea(run.GetEnd()-1))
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
