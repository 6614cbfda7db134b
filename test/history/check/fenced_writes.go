package check

import (
	"maps"
	"slices"
	"time"

	"github.com/leasefs/leasefs/test/history"
)

// The fence of a node with an unfinished descriptor or a writable page fails one fsync of that file, so a write that is running at
// the fence explains one report. A write that has returned explains none.

// ReportAfterClose is the reason of a violation in which a node has probably not withdrawn its announcement of a descriptor
// before the return of its close.
const ReportAfterClose = "although the fenced node had closed the file"

// withdrawalTimeout is the time after the return of a write in which its node must have withdrawn the announcement, if it can commit.
const withdrawalTimeout = time.Second

// Fence is the revocation of one incarnation of a node. Time precedes its commit, on the clock of the history.
type Fence struct {
	Node int
	Time int64
}

// listFencedWrites returns one write, at the time of the fence, for each fence and each file that its node may still have
// announced. It omits a file with a failed write, which already stands for that loss, and closed omits the files in running.
func listFencedWrites(operations []operation, fences []Fence) (running, closed []operation) {
	writes := slices.DeleteFunc(selectOperations(operations, history.Write), func(o operation) bool { return o.Workload != history.Mixed })
	for _, fence := range fences {
		start := findStartOfAnnouncedWrites(writes, fence, fences)
		writesByFile := map[string][]operation{}
		for _, write := range writes {
			if write.Node == fence.Node && write.Call <= fence.Time && start <= write.Return {
				writesByFile[getFileName(write)] = append(writesByFile[getFileName(write)], write)
			}
		}
		for _, file := range slices.Sorted(maps.Keys(writesByFile)) {
			fencedWrite := operation{Node: fence.Node, Object: file, Call: fence.Time, Return: fence.Time}
			switch fileWrites := writesByFile[file]; {
			case slices.ContainsFunc(fileWrites, func(o operation) bool { return o.HasFailed() }):
			case slices.ContainsFunc(fileWrites, func(o operation) bool { return fence.Time <= o.Return }):
				running = append(running, fencedWrite)
			case slices.ContainsFunc(fileWrites, closesDescriptor):
				closed = append(closed, fencedWrite)
			}
		}
	}
	return running, closed
}

// closesDescriptor is false for a synced append, whose descriptor the Mixed workload retains.
func closesDescriptor(write operation) bool {
	return !write.IsSynced || write.Object != getFileName(write)
}

// findStartOfAnnouncedWrites returns the earliest Return of a write that the incarnation of fence may not have withdrawn.
// A successful write proves that its node could commit after its Call.
func findStartOfAnnouncedWrites(writes []operation, fence Fence, fences []Fence) (start int64) {
	for _, earlier := range fences {
		if earlier.Node == fence.Node && earlier.Time < fence.Time {
			start = max(start, earlier.Time)
		}
	}
	for _, write := range writes {
		if write.Node == fence.Node && !write.HasFailed() && write.Return < fence.Time {
			start = max(start, write.Call-int64(withdrawalTimeout))
		}
	}
	return start
}
