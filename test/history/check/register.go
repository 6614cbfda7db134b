package check

import (
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// checkRegister checks P1 and P2 for a range that is overwritten in place: each read returns one
// whole write, and the reads and writes are linearizable.
func checkRegister(operations []operation) *Violation {
	writes := indexWrites(operations)
	var reads []operation
	for _, read := range selectSuccesses(operations, history.Read) {
		if len(read.Runs) != 1 || read.Runs[0].Length != read.Length {
			return newViolation("a read did not return the data of exactly one write", read)
		}
		if write, isKnown := writes[read.Runs[0].Stamp]; !isKnown || !isUnpublishedFor(write, read) {
			reads = append(reads, read)
		}
	}
	return checkValues(selectOperations(operations, history.Write), reads)
}

// checkValues checks that reads, each of one run, and writes form a linearizable register.
func checkValues(writes, reads []operation) *Violation {
	isRead := map[uint64]bool{}
	for _, read := range reads {
		isRead[read.Runs[0].Stamp] = true
	}
	// A failed write that nothing read constrains nothing, and only enlarges the search.
	writes = slices.DeleteFunc(writes, func(write operation) bool { return write.HasFailed() && !isRead[write.Stamp] })
	return checkLinearizable(append(writes, reads...), uint64(history.InitialStamp), func(stamp uint64, o *operation) (uint64, bool) {
		if o.Action == history.Write {
			return o.Stamp, true
		}
		return stamp, o.Runs[0].Stamp == stamp
	})
}
