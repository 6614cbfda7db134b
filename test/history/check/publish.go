package check

import (
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// checkPublish checks P1 to P3 for publication by rename: each reader gets one whole file, also
// after it has been replaced, and the renames and opens are linearizable.
func checkPublish(operations []operation) *Violation {
	writes := indexWrites(operations)
	for _, read := range selectSuccesses(operations, history.Read, history.ReadReplaced) {
		if len(read.Runs) == 0 || !isWholeFile(read, read.Runs[0].Stamp) {
			return newViolation("a reader did not get the whole file that it had opened", read)
		}
		if _, isKnown := writes[read.Runs[0].Stamp]; !isKnown && read.Runs[0].Stamp != history.InitialStamp {
			return newViolation("a reader got a file that was never published under that name", read)
		}
	}
	return checkValues(selectOperations(operations, history.Write), selectSuccesses(operations, history.Read))
}

// isWholeFile reports whether read returned the size and content of the immutable file stamp.
func isWholeFile(read operation, stamp uint64) bool {
	length := history.GetFileLength(stamp)
	return read.Size == length && slices.Equal(read.Runs, []history.Run{{Stamp: stamp, Length: length}})
}
