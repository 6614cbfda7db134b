package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/test/history"
)

// truncatedLog holds the changes of a log that is also truncated. The Return of a failed one is its settlement time.
type truncatedLog struct {
	appends     map[uint64]operation
	truncations []operation
}

// checkMixed checks a word of the header as a register, and the rest of the file as a log.
func checkMixed(operations []operation) *Violation {
	if strings.Contains(operations[0].Object, "#") {
		return checkRegister(operations)
	}
	log := truncatedLog{indexWrites(operations), selectOperations(operations, history.Truncate)}
	for index, truncation := range log.truncations {
		if truncation.HasFailed() {
			log.truncations[index].Return = findSettlementTime(truncation, operations)
		}
	}
	for _, read := range selectReads(operations) {
		check := log.checkRecords
		if read.Action == history.Stat {
			check = log.checkSize
		}
		if violation := check(read); violation != nil {
			return violation
		}
	}
	return nil
}

// mustContain reports whether write was acknowledged before read, and no truncation can lie between them.
func (l truncatedLog) mustContain(read, write operation) bool {
	return !write.HasFailed() && write.Return < read.Call && !slices.ContainsFunc(l.truncations, func(truncation operation) bool {
		return write.Call <= truncation.Return && truncation.Call <= read.Return
	})
}

// mayContain reports whether write began in time for read, and no truncation must lie between them.
func (l truncatedLog) mayContain(read, write operation) bool {
	return write.Call <= read.Return && !slices.ContainsFunc(l.truncations, func(truncation operation) bool {
		return !truncation.HasFailed() && write.Return < truncation.Call && truncation.Return < read.Call
	})
}

func (l truncatedLog) checkSize(read operation) *Violation {
	size, optionalSizes := read.Size-history.MixedHeaderLength, map[int64]bool{0: true}
	var optional []operation
	for _, write := range l.appends {
		if l.mustContain(read, write) {
			size -= write.Length
		} else if l.mayContain(read, write) {
			optional = append(optional, write)
		}
	}
	for _, write := range optional {
		for sum := size; sum >= write.Length; sum -= history.WordSize {
			optionalSizes[sum] = optionalSizes[sum] || optionalSizes[sum-write.Length]
		}
	}
	if !optionalSizes[size] {
		return newViolation(fmt.Sprintf("the size differs by %d from that of the acknowledged records, which no other %d records explain", size, len(optional)), read)
	}
	return nil
}

func (l truncatedLog) checkRecords(read operation) *Violation {
	if read.Name == "sendfile" && l.mayChangeDuring(read) {
		return nil
	}
	isPresent := map[uint64]bool{}
	var latest operation // The record with the latest call so far.
	for _, run := range read.Runs {
		write, isKnown := l.appends[run.Stamp]
		switch {
		case !isKnown || isPresent[run.Stamp] || run.Length != write.Length:
			return newViolation(fmt.Sprintf("the record %#x of %d bytes is unknown, repeated or not whole", run.Stamp, run.Length), read)
		case !l.mayContain(read, write):
			return newViolation("a read returned a record that was truncated or not yet written", write, read)
		case write.Return < latest.Call:
			return newViolation("a record follows one that was appended after it had been acknowledged", write, latest, read)
		case write.Call > latest.Call:
			latest = write
		}
		isPresent[run.Stamp] = true
	}
	for _, write := range l.appends {
		if !isPresent[write.Stamp] && l.mustContain(read, write) {
			return newViolation("a read lacks an acknowledged record", write, read)
		}
	}
	return nil
}

// mayChangeDuring reports whether bytes that the node of read had already seen may have changed during it. A copy
// through the page cache is then not atomic. The position of a node's own unpublished records is not decided yet.
func (l truncatedLog) mayChangeDuring(read operation) bool {
	for _, write := range l.appends {
		if write.Call <= read.Return && isUnpublishedFor(write, read) {
			return true
		}
	}
	return slices.ContainsFunc(l.truncations, func(o operation) bool { return o.Call <= read.Return && read.Call <= o.Return })
}
