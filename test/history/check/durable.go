package check

import (
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// checkDurable checks P1: the audit finds each closed file whole. A file whose writer failed is
// absent or a prefix of its data, as is one in a snapshot that began before its close.
func checkDurable(operations []operation) *Violation {
	writes := map[string]operation{}
	for _, write := range selectOperations(operations, history.Write) {
		writes[write.Name] = write
	}
	for _, listing := range selectSuccesses(operations, history.List) {
		isListed := map[string]bool{}
		for _, entry := range listing.Entries {
			if _, isKnown := writes[entry.Name]; !isKnown || isListed[entry.Name] {
				return newViolation("a listing has an unknown or repeated name", operation{Object: listing.Object, Action: history.List, Entries: []history.Entry{entry}})
			}
			isListed[entry.Name] = true
		}
		for _, write := range selectSuccesses(operations, history.Write) {
			if !isListed[write.Name] && write.Return < listing.Call {
				return newViolation("a closed file is missing", write, listing)
			}
		}
	}
	for _, read := range selectSuccesses(operations, history.Read) {
		write := writes[read.Name]
		prefix := history.SliceRuns([]history.Run{{Stamp: write.Stamp, Length: write.Length}}, 0, read.Size)
		isPrefix := read.Size <= write.Length && slices.Equal(read.Runs, prefix)
		if !isPrefix || !write.HasFailed() && write.Return < read.Call && !isWholeFile(read, write.Stamp) {
			return newViolation("a file does not hold the data that was written to it", write, read)
		}
	}
	return nil
}
