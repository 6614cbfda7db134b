// Package check compares a history with the promises of the file system.
//
// A failed call has an unknown outcome: it may take effect at any later time, or never. A checker
// reports a history only if no choice of outcomes explains it.
package check

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/test/history"
)

type operation = history.Operation

// Violation is a part of a history that breaks a promise.
type Violation struct {
	Message string
	// Evidence is the few operations that show the violation.
	Evidence []operation
}

func (v Violation) String() string {
	lines := []string{v.Message}
	for _, evidence := range v.Evidence {
		lines = append(lines, "    "+evidence.String())
	}
	return strings.Join(lines, "\n")
}

func newViolation(message string, evidence ...operation) *Violation {
	return &Violation{Message: message, Evidence: evidence}
}

// Options adjusts the check of errnos.
type Options struct {
	// HasUnrecordedFaults accepts a fault's errno at any time, not only near a recorded fault.
	HasUnrecordedFaults bool
	// Fences has the fences during the history, in any order. Without them, only a failed write explains the report of a loss.
	Fences []Fence
}

// objectCheckers return the first violation among the operations of one object, in call order.
var objectCheckers = map[history.Workload]func([]operation) *Violation{
	history.Names:     checkNames,
	history.Tree:      checkTree,
	history.Registers: checkRegister,
	history.Versions:  checkVersions,
	history.Publish:   checkPublish,
	history.Durable:   checkDurable,
	history.Appends:   checkAppends,
	history.Locks:     checkLocks,
	history.Quiet:     checkRegister,
	history.Archives:  checkArchives,
	history.Owned:     checkUnbufferedRegister,
	history.Mixed:     checkMixed,

	history.Ranges:       checkRanges,
	history.SplitAppends: checkAppends,
}

// CheckHistory returns the violations in operations, which must be in call order.
func CheckHistory(operations []operation, options Options) []Violation {
	objects, faults := map[string][]operation{}, slices.DeleteFunc(slices.Clone(operations), func(o operation) bool { return o.Workload != history.Faults })
	for _, o := range operations {
		// Callers repeat an interrupted call, so a change of names must not have taken effect.
		isRename := o.Workload == history.Publish && o.Action == history.Write
		hadNoEffect := o.Error == interrupted && (o.Workload == history.Names || o.Workload == history.Tree || isRename) ||
			o.Error == quotaExceeded && o.Workload != history.Durable // Its write includes a create.
		if objectCheckers[o.Workload] != nil && o.Object != "" && !hadNoEffect {
			objects[o.Object] = append(objects[o.Object], removeUnreadableByte(o, operations, faults))
		}
	}
	names := slices.Sorted(maps.Keys(objects))
	results := make([]*Violation, len(names))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, name := range names {
		group.Go(func() error {
			results[index] = objectCheckers[objects[name][0].Workload](objects[name])
			return nil
		})
	}
	_ = group.Wait() // No checker returns an error.

	violations := slices.Concat(checkCoverage(operations), checkRingRefusals(operations), checkErrors(operations, options), checkQuorum(operations))
	if !options.HasUnrecordedFaults {
		violations = append(violations, checkDurations(operations)...)
	}
	for index, result := range results {
		if result != nil {
			result.Message = fmt.Sprintf("object %q: %s", names[index], result.Message)
			violations = append(violations, *result)
		}
	}
	return violations
}

// checkCoverage rejects a history that would pass because it holds nothing to check.
func checkCoverage(operations []operation) []Violation {
	set := history.DefaultSet
	for _, candidate := range []history.WorkloadSet{history.MixedSet, history.ExtendedSet} {
		firstWorkload := history.SelectWorkloads(candidate)[0]
		if slices.ContainsFunc(operations, func(o operation) bool { return o.Workload == firstWorkload }) {
			set = candidate
		}
	}
	var violations []Violation
	for _, workload := range history.SelectWorkloads(set) {
		for phase, isAudit := range map[string]bool{"run": false, "audit": true} {
			if !slices.ContainsFunc(operations, func(o operation) bool {
				return o.Workload == workload && o.IsAudit == isAudit && !o.HasFailed()
			}) {
				violations = append(violations, Violation{Message: fmt.Sprintf("workload %s has no successful operation in the %s", workload, phase)})
			}
		}
	}
	return violations
}

// FormatSummary counts the operations, the faults and each error.
func FormatSummary(operations []operation) string {
	faultCount, errorCounts := 0, map[string]int{}
	for _, o := range operations {
		if o.Workload == history.Faults {
			faultCount++
		} else if o.HasFailed() {
			errorCounts[o.Error]++
		}
	}
	return fmt.Sprintf("%d operations, %d faults, errors %v", len(operations)-faultCount, faultCount, errorCounts)
}

// selectOperations returns the operations that have one of actions.
func selectOperations(operations []operation, actions ...history.Action) []operation {
	return slices.DeleteFunc(slices.Clone(operations), func(o operation) bool { return !slices.Contains(actions, o.Action) })
}

// selectSuccesses is selectOperations without the failed operations.
func selectSuccesses(operations []operation, actions ...history.Action) []operation {
	return slices.DeleteFunc(selectOperations(operations, actions...), operation.HasFailed)
}

// selectReads returns the successful reads of a file's data or size, in call order.
func selectReads(operations []operation) []operation {
	return selectSuccesses(operations, history.Read, history.Stat)
}

// indexWrites returns the Write operations by stamp. Each successful one must be durable. A failed one
// gets the time by which its node no longer buffered it as its Return.
func indexWrites(operations []operation) map[uint64]operation {
	writes := map[uint64]operation{}
	for _, write := range selectOperations(operations, history.Write) {
		if write.HasFailed() {
			write.Return = findSettlementTime(write, operations)
		}
		writes[write.Stamp] = write
	}
	return writes
}

// findSettlementTime returns a time by which the failed change was published or discarded: its node
// has made a later write of the object durable, or another node has read its stamp.
func findSettlementTime(failed operation, operations []operation) int64 {
	resolvedAt := history.Never
	for _, o := range operations {
		isLaterWrite := o.Node == failed.Node && o.Action == history.Write && o.Call > failed.Return
		isRemoteRead := o.Node != failed.Node && failed.Action == history.Write && slices.ContainsFunc(o.Runs, func(run history.Run) bool { return run.Stamp == failed.Stamp })
		if !o.HasFailed() && (isLaterWrite || isRemoteRead) {
			resolvedAt = min(resolvedAt, o.Return)
		}
	}
	return max(resolvedAt, failed.Return)
}

// isUnpublishedFor reports whether read may have seen write, a result of indexWrites, in the buffer of their
// common node. Such data is promised to no other node, and may be lost.
func isUnpublishedFor(write, read operation) bool {
	return write.Node == read.Node && !read.IsAudit && read.Call <= write.Return
}
