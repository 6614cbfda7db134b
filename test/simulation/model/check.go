// Package model is the reference file system that simulated histories are checked against. It shares
// no logic with the product.
//
// The namespace is one linearizable object, and so is the content of each file. A buffered write
// takes effect between its call and the return of the next sync; until then only its own node may
// see it. An operation with an unknown outcome takes effect within its interval or never.
package model

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const checkTimeout = 60 * time.Second

// Interval is the logical time of an operation.
type Interval struct {
	Call, Return int64
	// IsUnknown means that the operation may or may not have taken effect.
	IsUnknown bool
}

func (i *Interval) getInterval() *Interval { return i }

type state[State any] interface {
	isEqual(State) bool
	fmt.Stringer
}

type operation[State any] interface {
	getInterval() *Interval
	// step returns the states that can follow, or none if the recorded result is impossible.
	step(State) []State
	fmt.Stringer
}

// checkLinearizable describes the end of the longest valid order if there is no complete one.
func checkLinearizable[State state[State], Operation operation[State]](initial State, operations []Operation) error {
	history := make([]porcupine.Operation, len(operations))
	for index, o := range operations {
		history[index] = porcupine.Operation{Input: o, Call: o.getInterval().Call, Return: o.getInterval().Return}
	}
	specification := (&porcupine.NondeterministicModel{
		Init:  func() []any { return []any{initial} },
		Equal: func(x, y any) bool { return x.(State).isEqual(y.(State)) },
		Step: func(current, input, _ any) (successors []any) {
			for _, next := range input.(Operation).step(current.(State)) {
				successors = append(successors, next)
			}
			return successors
		},
	}).ToModel()
	switch porcupine.CheckOperationsTimeout(specification, history, checkTimeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return fmt.Errorf("the check of %d operations did not finish in %s", len(history), checkTimeout)
	}
	_, info := porcupine.CheckOperationsVerbose(specification, history, checkTimeout)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var report strings.Builder
	states := specification.Init()
	for position, index := range longest {
		if _, states = specification.Step(states, operations[index], nil); position >= len(longest)-8 {
			fmt.Fprintf(&report, "\n  ordered:   %s", operations[index])
		}
	}
	fmt.Fprintf(&report, "\n  states:    %v", states)
	remainingCount := 0
	for index, o := range operations {
		if !slices.Contains(longest, index) && remainingCount < 6 {
			remainingCount++
			fmt.Fprintf(&report, "\n  remaining: %s", o)
		}
	}
	return fmt.Errorf("the history is not linearizable:%s", report.String())
}
