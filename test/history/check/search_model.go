package check

import (
	"encoding/binary"
	"slices"

	"github.com/anishathalye/porcupine"
)

// specification is the sequential behavior of an object.
type specification[State comparable] struct {
	initial State
	// apply returns the state after o, and whether the result of o is possible in state. For a failed
	// operation it returns the effect of a success.
	apply func(state State, o *operation) (State, bool)
	// isQuery may report true only for a successful operation that never changes the state.
	isQuery func(o *operation) bool
}

// Porcupine would try every subset of the queries that wait behind one stall. But a query needs only one
// instant at which its result is possible. So it enters the search as two events without duration: its call
// makes it pending, the first state that admits it ends that, and at its return it must not be pending.

type eventKind int

const (
	wholeOperation eventKind = iota
	queryCall
	queryReturn
)

// event is a step of the search for the operation at index.
type event struct {
	kind  eventKind
	index int
}

type searchState[State comparable] struct {
	object State
	// pendingQueries holds indexes in ascending order, four bytes each.
	pendingQueries string
}

// listEvents lets each failed operation take effect up to window nanoseconds after its return.
func (s specification[State]) listEvents(operations []operation, window int64) (events []porcupine.Operation) {
	for index, o := range operations {
		addEvent := func(kind eventKind, start, end int64) {
			events = append(events, porcupine.Operation{Input: event{kind, index}, Call: start, Return: end})
		}
		switch {
		case o.HasFailed():
			addEvent(wholeOperation, o.Call, o.Return+window)
		case s.isQuery(&o) && o.Call < o.Return:
			addEvent(queryCall, o.Call, o.Call)
			addEvent(queryReturn, o.Return, o.Return)
		default:
			addEvent(wholeOperation, o.Call, o.Return)
		}
	}
	return events
}

func (s specification[State]) newModel(operations []operation) porcupine.Model {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{searchState[State]{object: s.initial}} },
		Step: func(current, input, _ any) (states []any) {
			state, e := current.(searchState[State]), input.(event)
			pending := decodeIndexes(state.pendingQueries)
			switch e.kind {
			case queryCall:
				states = append(states, s.resolveQueries(state.object, append(pending, e.index), operations))
			case queryReturn:
				if !slices.Contains(pending, e.index) {
					states = append(states, state)
				}
			case wholeOperation:
				if operations[e.index].HasFailed() {
					states = append(states, state)
				}
				if next, isPossible := s.apply(state.object, &operations[e.index]); isPossible {
					states = append(states, s.resolveQueries(next, pending, operations))
				}
			}
			return states
		},
		Equal: func(a, b any) bool { return a == b },
	}
	return model.ToModel()
}

// resolveQueries keeps those of pending whose results are not possible in object.
func (s specification[State]) resolveQueries(object State, pending []int, operations []operation) searchState[State] {
	slices.Sort(pending)
	var encoded []byte
	for _, index := range pending {
		if _, isPossible := s.apply(object, &operations[index]); !isPossible {
			encoded = binary.BigEndian.AppendUint32(encoded, uint32(index))
		}
	}
	return searchState[State]{object, string(encoded)}
}

func decodeIndexes(encoded string) (indexes []int) {
	for word := range slices.Chunk([]byte(encoded), 4) {
		indexes = append(indexes, int(binary.BigEndian.Uint32(word)))
	}
	return indexes
}
