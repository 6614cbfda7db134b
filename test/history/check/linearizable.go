package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/leasefs/leasefs/test/history"
)

const searchTimeout = time.Minute

// checkLinearizable checks operations against a specification with Porcupine.
//
// The search is exponential in the number of failed operations that may still take effect. So it
// first assumes that each took effect, if at all, by its return, and then widens that window. A
// linearization found under a narrow window is valid under the unbounded one.
func checkLinearizable[State comparable](operations []operation, s specification[State]) *Violation {
	violation := newViolation(fmt.Sprintf("the linearizability check of %d operations timed out", len(operations)))
	for _, window := range []int64{0, int64(recoveryTimeout), history.Never} {
		events := s.listEvents(operations, window)
		switch result, info := porcupine.CheckOperationsVerbose(s.newModel(operations), events, searchTimeout); result {
		case porcupine.Ok:
			return nil
		case porcupine.Illegal:
			violation = explainIllegal(operations, findLongestOrder(events, info))
		case porcupine.Unknown:
			violation.Message += fmt.Sprintf(" (undecided if failed calls take effect up to %v late)", time.Duration(window))
			return violation
		}
	}
	return violation
}

// findLongestOrder returns the indexes of the operations that the longest legal order of events completes.
func findLongestOrder(events []porcupine.Operation, info porcupine.LinearizationInfo) (order []int) {
	var longest []int
	for _, candidate := range info.PartialLinearizations()[0] {
		if len(candidate) > len(longest) {
			longest = candidate
		}
	}
	for _, index := range longest {
		if e := events[index].Input.(event); e.kind != queryCall {
			order = append(order, e.index)
		}
	}
	return order
}

// explainIllegal returns the end of the longest legal order, and the operations that could have
// come next.
func explainIllegal(operations []operation, order []int) *Violation {
	const prefixLength = 14
	isOrdered := make([]bool, len(operations))
	var evidence, remaining []operation
	for position, index := range order {
		isOrdered[index] = true
		if position >= len(order)-prefixLength {
			evidence = append(evidence, operations[index])
		}
	}
	for index, o := range operations {
		if !isOrdered[index] && !o.HasFailed() {
			remaining = append(remaining, o)
		}
	}
	blocked := slices.MinFunc(remaining, func(a, b operation) int { return cmp.Compare(a.Return, b.Return) })
	message := fmt.Sprintf("not linearizable: after the first %d operations below, no order admits %v", len(evidence), blocked)
	for _, o := range remaining {
		if o.Call <= blocked.Return {
			evidence = append(evidence, o)
		}
	}
	return newViolation(message, evidence...)
}
