package check

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/test/history"
)

// possibleLoss is a write that failed during a fault of its node, or a result of listFencedWrites. An fsync of its file on any node may report it.
type possibleLoss struct {
	operation
	// deadline is the latest Call of that fsync.
	deadline int64
}

// possibleLosses is in order of the initial deadlines.
type possibleLosses []possibleLoss

func getFileName(o operation) string {
	name, _, _ := strings.Cut(o.Object, "#")
	return name
}

func listFailedWrites(operations []operation) []operation {
	return slices.DeleteFunc(selectOperations(operations, history.Write, history.Commit), func(o operation) bool {
		return !mayHaveFailedDescriptor(o)
	})
}

// listPossibleLosses ends the loss of each of writes with the first successful fsync that began after its node had recovered.
func listPossibleLosses(writes, operations, faults []operation, options Options) (losses possibleLosses) {
	syncsByFile := map[string][]*operation{}
	for index, o := range operations {
		if o.IsSynced && !o.HasFailed() {
			syncsByFile[getFileName(o)] = append(syncsByFile[getFileName(o)], &operations[index])
		}
	}
	for _, o := range writes {
		var recoveredAt int64
		if options.HasUnrecordedFaults {
			recoveredAt = history.Never
		}
		for _, fault := range faults {
			if end := fault.Return + int64(recoveryTimeout); affectsNode(fault, o.Node) && fault.Action != QuotaLimit && fault.Call <= o.Return && o.GetStart() <= end {
				recoveredAt = max(recoveredAt, end, o.Return)
			}
		}
		if recoveredAt == 0 {
			continue
		}
		loss := possibleLoss{o, history.Never}
		for _, success := range syncsByFile[getFileName(o)] {
			if success.Call > recoveredAt {
				loss.deadline = min(loss.deadline, success.Return)
			}
		}
		losses = append(losses, loss)
	}
	slices.SortStableFunc(losses, func(x, y possibleLoss) int { return cmp.Compare(x.deadline, y.deadline) })
	return losses
}

// takeReportedLoss reports whether a loss explains failure. That loss, and the earlier ones of its node and file, then
// explain only concurrent calls. Another node can still confirm its own loss later.
func (losses possibleLosses) takeReportedLoss(failure operation) bool {
	isCandidate := func(loss possibleLoss) bool {
		return getFileName(loss.operation) == getFileName(failure) && loss.Call <= failure.Return && failure.Call <= loss.deadline
	}
	first := slices.IndexFunc(losses, isCandidate)
	if !failure.IsSynced || failure.Error != "EIO" || first < 0 {
		return false
	}
	for index, loss := range losses {
		if index == first || (isCandidate(loss) && loss.Node == losses[first].Node && loss.Return < failure.Call) {
			losses[index].deadline = min(loss.deadline, failure.Return)
		}
	}
	return true
}
