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
)

// These bound the first and the last search, which is exponential in the number of concurrent operations.
const minStepCount, maxStepCount = 20_000, 2_000_000

// ErrInconclusive means that the search reached maxStepCount before it found a valid order.
var ErrInconclusive = errors.New("the linearizability check is inconclusive")

// budget has the remaining steps of a search.
type budget struct{ stepCount int }

// spend reports whether the search may continue.
func (b *budget) spend(stepCount int) bool {
	b.stepCount -= stepCount
	return b.stepCount >= 0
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

func (i *Interval) getExpectedOrder() (time int64, process string) {
	if i.IsUnknown {
		return i.Call, ""
	}
	return i.Return, ""
}

type state[State any] interface {
	isEqual(State) bool
	computeHash() uint64
	fmt.Stringer
}

type operation[State any] interface {
	getInterval() *Interval
	// step returns the state after the operation has taken effect, and whether its result is possible.
	step(State) (State, bool)
	// getExpectedOrder returns the time by which changes are most likely ordered, above all those of one process.
	getExpectedOrder() (time int64, process string)
	// isQuery means that step changes no state.
	isQuery() bool
	fmt.Stringer
}
