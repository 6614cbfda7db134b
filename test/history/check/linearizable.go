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

// applyFunc is a sequential specification. It returns the state after o, and whether the result
// of o is possible in state. For a failed operation it returns the effect of a success.
type applyFunc[State comparable] func(state State, o *operation) (State, bool)

// checkLinearizable checks operations against a specification with Porcupine.
//
// The search is exponential in the number of failed operations that may still take effect. So it
// first assumes that each took effect, if at all, by its return, and then widens that window. A
// linearization found under a narrow window is valid under the unbounded one.
func checkLinearizable[State comparable](operations []operation, initial State, apply applyFunc[State]) *Violation {
	specification := porcupine.NondeterministicModel{
		Init: func() []any { return []any{initial} },
		Step: func(state, input, _ any) []any {
			var states []any
			o := input.(*operation)
			if o.HasFailed() {
				states = append(states, state)
			}
			if next, isPossible := apply(state.(State), o); isPossible {
				states = append(states, next)
			}
			return states
		},
		Equal: func(a, b any) bool { return a == b },
	}
	model := specification.ToModel()
	violation := newViolation(fmt.Sprintf("the linearizability check of %d operations timed out", len(operations)))
	for _, window := range []int64{0, int64(recoveryTimeout), history.Never} {
		events := make([]porcupine.Operation, len(operations))
		for index := range operations {
			o := &operations[index]
			events[index] = porcupine.Operation{Input: o, Call: o.Call, Return: o.Return}
			if o.HasFailed() {
				events[index].Return += window
			}
		}
		switch result, info := porcupine.CheckOperationsVerbose(model, events, searchTimeout); result {
		case porcupine.Ok:
			return nil
		case porcupine.Illegal:
			violation = explainIllegal(operations, info)
		case porcupine.Unknown:
			violation.Message += fmt.Sprintf(" (undecided if failed calls take effect up to %v late)", time.Duration(window))
			return violation
		}
	}
	return violation
}

// explainIllegal returns the end of the longest legal order, and the operations that could have
// come next.
func explainIllegal(operations []operation, info porcupine.LinearizationInfo) *Violation {
	const prefixLength = 14
	var order []int
	for _, candidate := range info.PartialLinearizations()[0] {
		if len(candidate) > len(order) {
			order = candidate
		}
	}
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
