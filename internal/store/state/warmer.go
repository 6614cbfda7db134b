package state

import (
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/prefetch"
)

// warmedBytes of commands are prepared at a time. What they touch fits a processor's second-level cache.
const warmedBytes = 16 << 10

// search is an unfinished descent to key.
type search struct {
	key  searchKey
	node *node // nil after the leaf
	// bound has the lowest key after node, or is nil.
	bound   *record
	hint    *hint
	isRange bool
	// hasTies means that the records which decide between the slots of node have been prefetched.
	hasTies bool
}

// warmer loads the memory that requests will touch into the processor's cache, and leaves hints for
// their searches. It has no effect on results.
//
// One search waits for each node in turn, for up to 500 ns in a virtual machine. The warmer advances all
// searches by one level at a time, so that their waits overlap. See journal/store-execution.md.
type warmer struct {
	operations []*wire.Operation
	spans      []*wire.Span
	searches   []search
}

// warmCommands requires the parsed request of each command, or nil.
func (current *warmer) warmCommands(target *tree, commands []pendingCommand) {
	for _, command := range commands {
		if command.request != nil {
			prefetch.Object(command.request)
			current.operations = append(current.operations, command.request)
		}
	}
	target.prefetchFreeLeaves(current.collectSpans())
	current.startSearches(target)
	for isActive := true; isActive; {
		isActive = false
		for index := range current.searches {
			if next := &current.searches[index]; next.node != nil {
				next.advance()
				isActive = true
			}
		}
	}
	clear(current.operations)
	clear(current.spans)
	clear(current.searches)
	current.operations, current.spans, current.searches = current.operations[:0], current.spans[:0], current.searches[:0]
}

// collectSpans visits the operations breadth first, because another core may have parsed them. It expects all compares to hold.
func (current *warmer) collectSpans() (writeCount int) {
	for index := 0; index < len(current.operations); index++ {
		operation := current.operations[index]
		if operation.Kind != wire.KindTxn {
			current.spans = append(current.spans, &operation.Span)
			prefetch.String(operation.Value)
			writeCount++
			continue
		}
		prefetch.Slice(operation.Compares)
		prefetch.Slice(operation.Success)
		for position := range operation.Compares {
			current.spans = append(current.spans, &operation.Compares[position].Span)
		}
		for position := range operation.Success {
			current.operations = append(current.operations, &operation.Success[position])
		}
	}
	for _, span := range current.spans {
		prefetch.String(span.Key)
	}
	return writeCount
}

// startSearches starts one for each hint that the keys use.
func (current *warmer) startSearches(target *tree) {
	target.hints = hintTable{}
	for _, span := range current.spans {
		if shared, tag := target.hints.findHint(span.Key); shared.tag == 0 {
			shared.tag, current.searches = tag, append(current.searches, search{node: target.root.node, hint: shared, isRange: span.End != ""})
			current.searches[len(current.searches)-1].key.setText(span.Key)
		}
	}
}

// advance starts the next load.
func (current *search) advance() {
	visited := current.node
	low, high := visited.findTies(&current.key.padded)
	if visited.isLeaf() {
		if low = min(low, high-1); high == visited.getWidth() {
			prefetchRecord(current.bound)
		} else if current.isRange {
			high++
		}
		prefetchRecords(visited.records[low:high])
		current.node = nil
		return
	}
	index := low - 1
	if low < high {
		if current.hasTies = !current.hasTies; current.hasTies {
			prefetchRecords(visited.records[low:high])
			return
		}
		index = visited.resolveTies(current.key.text, low, high)
	}
	if index+1 < visited.getWidth() {
		current.bound = visited.records[index+1]
	}
	current.hint.slots |= uint32(index) << (slotBits * (visited.height - 1))
	current.node = visited.prefetchChild(index)
}
