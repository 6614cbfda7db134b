package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// appendLog is the final content of a log, as the audit read it.
type appendLog struct {
	runs   []history.Run
	writes map[uint64]operation
	// ends holds the offset after each record.
	ends []int64
}

// checkAppends checks P1 and P2 for concurrent appends. The final log holds each acknowledged
// record once and whole, in an order that agrees with real time, and each reader saw a prefix of
// it that includes all records acknowledged before its call.
func checkAppends(operations []operation) *Violation {
	reads := selectReads(operations)
	auditIndex := slices.IndexFunc(reads, func(o operation) bool { return o.IsAudit })
	if auditIndex < 0 {
		return newViolation("no audit has read the log")
	}
	log := appendLog{runs: reads[auditIndex].Runs, writes: indexWrites(operations)}
	if violation := log.checkRecords(selectSuccesses(operations, history.Write)); violation != nil {
		return violation
	}
	for _, read := range reads {
		if violation := log.checkRead(read); violation != nil {
			return violation
		}
	}
	return nil
}

// checkRecords checks the final log, and fills in l.ends.
func (l *appendLog) checkRecords(acknowledged []operation) *Violation {
	isPresent := map[uint64]bool{}
	var offset int64
	var latest operation // The record with the latest call so far.
	for _, run := range l.runs {
		write, isKnown := l.writes[run.Stamp]
		isFailedPart := write.Workload == history.SplitAppends && write.HasFailed() && run.Length < write.Length
		switch {
		case !isKnown:
			return newViolation(fmt.Sprintf("the log has %d bytes with the unknown stamp %#x at offset %d", run.Length, run.Stamp, offset))
		case isPresent[run.Stamp] || run.Length != write.Length && !isFailedPart:
			return newViolation(fmt.Sprintf("the record at offset %d, of %d bytes, is repeated or not whole", offset, run.Length), write)
		case !write.HasFailed() && write.Return < latest.Call:
			return newViolation("a record follows one that was appended after it had been acknowledged", write, latest)
		case write.Call > latest.Call:
			latest = write
		}
		isPresent[run.Stamp] = true
		offset += run.Length
		l.ends = append(l.ends, offset)
	}
	for _, write := range acknowledged {
		if !isPresent[write.Stamp] {
			return newViolation("an acknowledged record is missing from the log", write)
		}
	}
	return nil
}

func (l *appendLog) checkRead(read operation) *Violation {
	end := read.Size
	if read.Action == history.Read {
		end = read.Offset + history.SumLengths(read.Runs)
		// The order of a node's own unpublished records is not decided yet.
		published := read.Runs
		if index := slices.IndexFunc(published, func(run history.Run) bool {
			write, isKnown := l.writes[run.Stamp]
			return isKnown && isUnpublishedFor(write, read)
		}); index >= 0 {
			published = published[:index]
		}
		if expected := history.SliceRuns(l.runs, read.Offset, history.SumLengths(published)); !slices.Equal(published, expected) {
			return newViolation("a read differs from the final log, which has "+history.FormatRuns(expected), read)
		}
	}
	next, isBoundary := slices.BinarySearch(l.ends, end)
	if isBoundary {
		next++
	} else if end > read.Offset && !l.overlapsSplitAppend(read) && !l.isBoundaryWithUnpublished(read, end) {
		return newViolation(fmt.Sprintf("the log appeared to end at offset %d, which is not the end of a record", end), read)
	}
	for _, run := range l.runs[next:] {
		if write := l.writes[run.Stamp]; !write.HasFailed() && write.Return < read.Call {
			return newViolation(fmt.Sprintf("stale answer: the log appeared to end at offset %d, before an acknowledged record", end), write, read)
		} else if write.Call > read.Return && !write.HasFailed() {
			break // All later records were acknowledged after the read.
		}
	}
	return nil
}

// overlapsSplitAppend reports whether read may have seen only the first requests of an append.
func (l *appendLog) overlapsSplitAppend(read operation) bool {
	for _, write := range l.writes {
		if write.Workload == history.SplitAppends && write.Call <= read.Return && read.Call <= write.Return {
			return true
		}
	}
	return false
}

// isBoundaryWithUnpublished reports whether end is the end of a record of the final log, plus the lengths of
// some records that the node of read may have had in its buffer.
func (l *appendLog) isBoundaryWithUnpublished(read operation, end int64) bool {
	publishedEnds := map[int64]bool{end: true}
	for _, write := range l.writes {
		if write.Call <= read.Return && isUnpublishedFor(write, read) {
			for _, publishedEnd := range slices.Collect(maps.Keys(publishedEnds)) {
				publishedEnds[publishedEnd-write.Length] = true
			}
		}
	}
	return publishedEnds[0] || slices.ContainsFunc(l.ends, func(recordEnd int64) bool { return publishedEnds[recordEnd] })
}
