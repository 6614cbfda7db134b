package model

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"slices"
)

// prefix is the result of a valid order of some operations.
type prefix[State any] struct {
	state State
	// isOrdered has an element for each operation that is pending at the prefix's level.
	isOrdered []bool
	// deviation is the sum of computeDeviation for its changes.
	levelIndex, deviation int
}

// prefixHeap starts with the prefix of the highest level, less deviationCost levels for each unit of deviation.
type prefixHeap[State any] struct {
	prefixes      []*prefix[State]
	deviationCost int
}

func (h *prefixHeap[State]) Len() int { return len(h.prefixes) }

func (h *prefixHeap[State]) Less(i, j int) bool {
	a, b := h.prefixes[i], h.prefixes[j]
	return a.levelIndex-b.levelIndex > (a.deviation-b.deviation)*h.deviationCost
}

func (h *prefixHeap[State]) Swap(i, j int) {
	h.prefixes[i], h.prefixes[j] = h.prefixes[j], h.prefixes[i]
}

func (h *prefixHeap[State]) Push(p any) { h.prefixes = append(h.prefixes, p.(*prefix[State])) }

func (h *prefixHeap[State]) Pop() any {
	last := h.prefixes[len(h.prefixes)-1]
	h.prefixes = h.prefixes[:len(h.prefixes)-1]
	return last
}

// level belongs to one operation. Its prefixes lack that one, and have all that returned earlier.
type level[State any] struct {
	// pending has the indexes of the operations that overlap the operation's return. The first is its own.
	pending []int
	// latestChangeCall is the last start of a successful change of a lower level.
	latestChangeCall int64
	visited          map[uint64][]*prefix[State]
}

// search looks for a linearization. It orders a query as soon as its result matches, which excludes no valid order.
// It tries the orders first that are closest to the expected one, but rejects a history only after it has tried all.
type search[State state[State], Operation operation[State]] struct {
	// operations and levels are in the order of returns.
	operations []Operation
	levels     []level[State]
	queue      prefixHeap[State]
	// highestIndex is the highest level that was reached, and highestState its first state.
	highestIndex int
	highestState State
}

// checkLinearizable alternates between searches that revise recent and early choices first, with growing budgets.
func checkLinearizable[State state[State], Operation operation[State]](initial State, operations []Operation, budget *budget) (err error) {
	for stepCount := minStepCount; stepCount <= maxStepCount && len(operations) > 0; stepCount *= 10 {
		for _, deviationCost := range []int{4, 1, 32} {
			s := newSearch(initial, operations)
			s.queue.deviationCost, budget.stepCount = deviationCost, stepCount
			if err = s.findOrder(initial, budget); !errors.Is(err, ErrInconclusive) {
				return err
			}
		}
	}
	return err
}

func (s *search[State, Operation]) findOrder(initial State, budget *budget) error {
	for s.addPrefix(&prefix[State]{state: initial, isOrdered: make([]bool, len(s.levels[0].pending))}); s.highestIndex < len(s.levels); {
		if !budget.spend(1) {
			return fmt.Errorf("%w at %s", ErrInconclusive, s.operations[s.highestIndex])
		} else if s.queue.Len() == 0 {
			return s.describeViolation()
		}
		p := heap.Pop(&s.queue).(*prefix[State])
		budget.spend(len(p.isOrdered))
		s.extendPrefix(p)
	}
	return nil
}

func newSearch[State state[State], Operation operation[State]](initial State, operations []Operation) *search[State, Operation] {
	s := &search[State, Operation]{operations: slices.Clone(operations), levels: make([]level[State], len(operations)), highestState: initial}
	slices.SortStableFunc(s.operations, func(a, b Operation) int { return cmp.Compare(a.getInterval().Return, b.getInterval().Return) })
	var latestChangeCall int64
	for index, o := range s.operations {
		if s.levels[index].latestChangeCall = latestChangeCall; !o.isQuery() && !o.getInterval().IsUnknown {
			latestChangeCall = max(latestChangeCall, o.getInterval().Call)
		}
		s.levels[index].visited = map[uint64][]*prefix[State]{}
		for earlier := index; earlier >= 0 && s.operations[earlier].getInterval().Return >= o.getInterval().Call; earlier-- {
			s.levels[earlier].pending = append(s.levels[earlier].pending, index)
		}
	}
	return s
}

// extendPrefix adds each prefix that has one more change than p.
func (s *search[State, Operation]) extendPrefix(p *prefix[State]) {
	addSuccessor := func(position int, state State, deviation int) {
		next := &prefix[State]{state, slices.Clone(p.isOrdered), p.levelIndex, p.deviation + deviation}
		next.isOrdered[position] = true
		s.addPrefix(next)
	}
	if s.operations[p.levelIndex].getInterval().IsUnknown {
		addSuccessor(0, p.state, 0)
	}
	for position, index := range s.levels[p.levelIndex].pending {
		if o := s.operations[index]; !p.isOrdered[position] && !o.isQuery() {
			if state, isPossible := o.step(p.state); isPossible {
				addSuccessor(position, state, s.computeDeviation(p, o))
			}
		}
	}
}

// computeDeviation rates how unlikely it is that change directly follows p.
func (s *search[State, Operation]) computeDeviation(p *prefix[State], change Operation) (deviation int) {
	const slight, strong = 1, 3
	expectedTime, process := change.getExpectedOrder()
	for position, index := range s.levels[p.levelIndex].pending {
		if o := s.operations[index]; !p.isOrdered[position] && !o.isQuery() && !o.getInterval().IsUnknown {
			if otherTime, otherProcess := o.getExpectedOrder(); otherTime < expectedTime && otherProcess == process {
				return strong
			} else if otherTime < expectedTime {
				deviation = slight
			}
		}
	}
	if !change.getInterval().IsUnknown {
		return deviation
	} else if s.levels[p.levelIndex].latestChangeCall > expectedTime {
		return strong
	}
	return slight
}

// addPrefix extends p by all matching queries, and queues it unless it was visited.
func (s *search[State, Operation]) addPrefix(p *prefix[State]) {
	index := p.levelIndex
	for {
		for position, pendingIndex := range s.levels[index].pending {
			if o := s.operations[pendingIndex]; !p.isOrdered[position] && o.isQuery() {
				_, p.isOrdered[position] = o.step(p.state)
			}
		}
		if !p.isOrdered[0] {
			break
		} else if index++; index == len(s.levels) {
			s.highestIndex = index
			return
		}
		isOrdered := make([]bool, len(s.levels[index].pending))
		for position, pendingIndex := range s.levels[index].pending {
			previous, wasPending := slices.BinarySearch(s.levels[index-1].pending, pendingIndex)
			isOrdered[position] = wasPending && p.isOrdered[previous]
		}
		p.isOrdered = isOrdered
	}
	if index > s.highestIndex {
		s.highestIndex, s.highestState = index, p.state
	}
	l, hash := &s.levels[index], mixFlags(p.state.computeHash(), p.isOrdered)
	if !slices.ContainsFunc(l.visited[hash], func(other *prefix[State]) bool {
		return slices.Equal(other.isOrdered, p.isOrdered) && other.state.isEqual(p.state)
	}) {
		l.visited[hash], p.levelIndex = append(l.visited[hash], p), index
		heap.Push(&s.queue, p)
	}
}

// describeViolation lists the operations around the first one that no valid order has reached.
func (s *search[State, Operation]) describeViolation() error {
	var report string
	for _, o := range s.operations[max(0, s.highestIndex-8):s.highestIndex] {
		report += fmt.Sprintf("\n  ordered: %s", o)
	}
	report += fmt.Sprintf("\n  state:   %s\n  blocked: %s", s.highestState, s.operations[s.highestIndex])
	for _, index := range s.levels[s.highestIndex].pending[1:] {
		report += fmt.Sprintf("\n  pending: %s", s.operations[index])
	}
	return fmt.Errorf("the history is not linearizable:%s", report)
}

// mixFlags adds the indexes of the true elements of flags to hash.
func mixFlags(hash uint64, flags []bool) uint64 {
	for index, isSet := range flags {
		if isSet {
			hash = mixHash(hash, uint64(index+1))
		}
	}
	return hash
}
