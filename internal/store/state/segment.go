package state

import (
	"slices"

	"github.com/leasefs/leasefs/internal/store/wire"
)

// step is one compare or one write of the command that is expected to create revision.
type step struct {
	compare  *wire.Compare
	write    *wire.Operation
	key      string
	revision int64
	// branch tells whether compare is expected to hold, or whether write runs.
	branch
}

// writeRoute is the partition of a write.
type writeRoute struct {
	branch
	partition uint8
}

// writeOutput is the lengths of a stepList's events and responses after one write.
type writeOutput struct{ eventEnd, responseEnd int }

// stepList is the work of one segment for one partition, in log order, and its output.
type stepList struct {
	steps     []step
	events    []event
	responses []byte
	// outputs starts with a zero element. replayedCount of the others have been replayed.
	outputs       []writeOutput
	replayedCount int
}

// executeSteps runs the steps below limit. It lowers limit to the first command that must run serially.
func (list *stepList) executeSteps(partition *writer, limit *revisionLimit) {
	partition.events = list.events
	current := executor{Encoder: wire.Encoder{Buffer: list.responses}, writer: partition, disk: &partition.cache.disk}
	outputs := append(list.outputs[:0], writeOutput{})
	for _, next := range list.steps {
		if next.revision >= limit.Load() {
			break
		}
		if next.compare != nil {
			if current.evaluateCompare(next.compare) != next.isTaken() {
				limit.lowerTo(next.revision)
			}
			continue
		} else if !next.isTaken() {
			continue
		}
		eventStart := len(partition.events)
		current.writeRevision = next.revision
		if current.executeWrite(next.write); slices.ContainsFunc(partition.events[eventStart:], event.detachesLease) {
			limit.lowerTo(next.revision)
		}
		outputs = append(outputs, writeOutput{len(partition.events), len(current.Buffer)})
	}
	list.events, list.responses, list.outputs, partition.events = partition.events, current.Buffer, outputs, nil
}

// segment is consecutive commands of a window. One worker routes their steps, and one builds their responses.
type segment struct {
	commands []pendingCommand
	// firstRevision is the revision that commands[0] is expected to create. Each command adds 1.
	firstRevision             int64
	parser                    wire.Parser
	requests, conditionalPuts []*wire.Operation
	lists                     [partitionCount]stepList
	// routes has the partition of each write, in log order. replayedCount of them have been replayed.
	routes        []writeRoute
	replayedCount int
	events        []event
}

// routeCommands fills the step lists. It lowers limit to the first command that must run serially.
func (current *segment) routeCommands(partitions *partitionSet, limit *revisionLimit) {
	current.parser.Reset()
	for index, command := range current.commands {
		revision, request := current.firstRevision+int64(index), command.getParsedRequest()
		var err error
		if request == nil { // the commands for leases do not parse
			request, err = current.parser.ParseNext(command.Kind, command.Payload)
		}
		if err != nil || !hasPutOnSuccess(request) || !current.routeCompares(partitions, request, revision) || !current.routeWrites(partitions, request, revision) {
			limit.lowerTo(revision)
			return
		}
		current.requests = append(current.requests, request)
	}
}

// hasPutOnSuccess reports whether operation is certain to create a revision if all its compares hold.
func hasPutOnSuccess(operation *wire.Operation) bool {
	for index := len(operation.Success) - 1; index >= 0; index-- {
		if hasPutOnSuccess(&operation.Success[index]) {
			return true
		}
	}
	return operation.Kind == wire.KindPut
}

func (current *segment) routeCompares(partitions *partitionSet, operation *wire.Operation, revision int64) bool {
	if operation.Kind != wire.KindTxn {
		return true
	}
	var expected branch
	if operation.Succeeded = true; isConditionalPut(operation) {
		expected, current.conditionalPuts = branch{operation, true}, append(current.conditionalPuts, operation)
	}
	for index := range operation.Compares {
		compare := &operation.Compares[index]
		route, isContained := partitions.findPartition(compare.Span)
		if !isContained {
			return false
		}
		current.lists[route].steps = append(current.lists[route].steps, step{compare: compare, key: compare.Key, revision: revision, branch: expected})
	}
	for index := range operation.Success {
		if !current.routeCompares(partitions, &operation.Success[index], revision) {
			return false
		}
	}
	return true
}

func (current *segment) routeWrites(partitions *partitionSet, operation *wire.Operation, revision int64) bool {
	if isConditionalPut(operation) {
		return current.routeWrite(partitions, &operation.Success[0], revision, branch{operation, true}) &&
			current.routeWrite(partitions, &operation.Failure[0], revision, branch{operation, false})
	} else if operation.Kind == wire.KindTxn {
		for index := range operation.Success {
			if !current.routeWrites(partitions, &operation.Success[index], revision) {
				return false
			}
		}
		return true
	}
	return current.routeWrite(partitions, operation, revision, branch{})
}

func (current *segment) routeWrite(partitions *partitionSet, operation *wire.Operation, revision int64, condition branch) bool {
	route, isContained := partitions.findPartition(operation.Span)
	if !isContained || operation.Kind == wire.KindRange || operation.Lease != 0 {
		return false
	}
	current.lists[route].steps = append(current.lists[route].steps, step{write: operation, key: operation.Key, revision: revision, branch: condition})
	current.routes = append(current.routes, writeRoute{condition, uint8(route)})
	return true
}

// collectOutputs sets the results of the commands below endRevision, and puts their events in log order.
func (current *segment) collectOutputs(endRevision int64) {
	var discarded Result
	for index, request := range current.requests {
		revision, result := current.firstRevision+int64(index), current.commands[index].result
		if revision >= endRevision {
			return
		}
		replayer := executor{replayed: current, revision: revision - 1, writeRevision: revision, discardResponse: result == nil}
		if result == nil {
			result, discarded.Response = &discarded, discarded.Response[:0]
		}
		replayer.Buffer = result.Response
		result.Err = replayer.executePlannedRequest(request)
		result.Response = replayer.Buffer
	}
}

// replayWrite takes the events of the next write, and returns its response and whether it changed a key.
func (current *segment) replayWrite() (response []byte, hasEvents bool) {
	for !current.routes[current.replayedCount].isTaken() {
		current.replayedCount++
	}
	list := &current.lists[current.routes[current.replayedCount].partition]
	start, end := list.outputs[list.replayedCount], list.outputs[list.replayedCount+1]
	current.replayedCount++
	list.replayedCount++
	current.events = append(current.events, list.events[start.eventEnd:end.eventEnd]...)
	return list.responses[start.responseEnd:end.responseEnd], end.eventEnd > start.eventEnd
}

// resetTo empties the segment and keeps its memory.
func (current *segment) resetTo(commands []pendingCommand, firstRevision int64) {
	current.commands, current.firstRevision, current.replayedCount = commands, firstRevision, 0
	current.requests, current.routes, current.events = current.requests[:0], current.routes[:0], current.events[:0]
	current.conditionalPuts = current.conditionalPuts[:0]
	for index := range current.lists {
		list := &current.lists[index]
		*list = stepList{steps: list.steps[:0], events: list.events[:0], responses: list.responses[:0], outputs: list.outputs}
	}
}
