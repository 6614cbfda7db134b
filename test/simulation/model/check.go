// Package model is the reference file system that simulated histories are checked against. It shares
// no logic with the product.
//
// The namespace is one linearizable object, and so is the content of each file. A buffered write
// takes effect between its call and the return of the next sync; until then only its own node may
// see it. An operation with an unknown outcome takes effect within its interval or never.
package model

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

// maxStepCount bounds the search, which is exponential in the number of concurrent operations.
const maxStepCount = 500_000

// ErrInconclusive means that the search reached maxStepCount before it found a valid order.
var ErrInconclusive = errors.New("the linearizability check is inconclusive")

type budget struct{ stepCount int }

// spend reports whether the search may continue.
func (b *budget) spend(stepCount int) bool {
	b.stepCount += stepCount
	return b.stepCount <= maxStepCount
}

func mixHash(hash uint64, values ...uint64) uint64 {
	for _, value := range values {
		hash = (bits.RotateLeft64(hash, 23) ^ value) * 0x9e3779b97f4a7c15
	}
	return hash
}

// Interval is the logical time of an operation.
type Interval struct {
	Call, Return int64
	// IsUnknown means that the operation may or may not have taken effect.
	IsUnknown bool
}

func (i *Interval) getInterval() *Interval { return i }

type state[State any] interface {
	isEqual(State) bool
	computeHash() uint64
	fmt.Stringer
}

type operation[State any] interface {
	getInterval() *Interval
	// step returns the states that can follow, or none if the recorded result is impossible.
	step(State) []State
	fmt.Stringer
}

// checkLinearizable describes the end of the longest valid order if there is no complete one.
func checkLinearizable[State state[State], Operation operation[State]](initial State, operations []Operation, budget *budget) error {
	history := make([]porcupine.Operation, len(operations))
	for index, o := range operations {
		history[index] = porcupine.Operation{Input: o, Call: o.getInterval().Call, Return: o.getInterval().Return}
	}
	specification := (&porcupine.NondeterministicModel{
		Init:  func() []any { return []any{initial} },
		Equal: func(x, y any) bool { return budget.spend(1) && x.(State).isEqual(y.(State)) },
		Hash:  func(current any) uint64 { return current.(State).computeHash() },
		Step: func(current, input, _ any) (successors []any) {
			if !budget.spend(1) {
				return nil
			}
			for _, next := range input.(Operation).step(current.(State)) {
				successors = append(successors, next)
			}
			// Porcupine compares each pair of possible states.
			if len(successors) > 1 {
				budget.spend(50)
			}
			return successors
		},
	}).ToModel()
	if porcupine.CheckOperations(specification, history) {
		return nil
	} else if !budget.spend(0) {
		return ErrInconclusive
	}
	budget.stepCount = -maxStepCount
	_, info := porcupine.CheckOperationsVerbose(specification, history, 0)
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
