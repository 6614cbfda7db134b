package check

import (
	"math"

	"github.com/leasefs/leasefs/test/history"
)

// checkRegister checks P1 and P2 for a range that is overwritten in place: each read returns one
// whole write, and the reads and writes are linearizable.
func checkRegister(operations []operation) *Violation {
	writes := indexWrites(operations)
	var reads []operation
	for _, read := range selectSuccesses(operations, history.Read) {
		if len(read.Runs) != 1 || read.Runs[0].Length != read.Length {
			return newViolation("a read did not return the data of exactly one write", read)
		}
		if write, isKnown := writes[read.Runs[0].Stamp]; !isKnown || !isUnpublishedFor(write, read) {
			reads = append(reads, read)
		}
	}
	return checkValues(selectOperations(operations, history.Write), reads)
}

// checkUnbufferedRegister checks a value whose changes are never buffered. So the writer's node may not see
// one earlier than other nodes do.
func checkUnbufferedRegister(operations []operation) *Violation {
	return checkValues(selectOperations(operations, history.Write), selectSuccesses(operations, history.Read))
}

// valueSpan summarizes one write and the reads that returned its stamp. In a linearization they are
// consecutive, because no two writes have the same stamp.
type valueSpan struct {
	write operation
	// firstReturned has the earliest Return, and lastCalled has the latest Call.
	firstReturned, lastCalled operation
}

func (s *valueSpan) mustPrecede(other *valueSpan) bool {
	return s.firstReturned.Return < other.lastCalled.Call
}

// checkValues checks that reads, each of one run, and writes form a linearizable register.
//
// With distinct stamps that needs no search: a history is linearizable unless a read returns before its
// write is called, or two spans must each precede the other. A longer cycle of mustPrecede always contains
// such a pair, formed by the span with the earliest Return and its predecessor in the cycle.
func checkValues(writes, reads []operation) *Violation {
	initial := operation{Action: history.Write, Stamp: history.InitialStamp, Call: math.MinInt64, Return: math.MinInt64}
	var spans []*valueSpan
	spansByStamp := map[uint64]*valueSpan{}
	for _, write := range append([]operation{initial}, writes...) {
		if write.HasFailed() {
			write.Return = math.MaxInt64
		}
		span := &valueSpan{write, write, write}
		spans, spansByStamp[write.Stamp] = append(spans, span), span
	}
	for _, read := range reads {
		span := spansByStamp[read.Runs[0].Stamp]
		if span == nil || read.Return < span.write.Call {
			return newViolation("not linearizable: a read returned a value before any call wrote it", read)
		}
		if read.Return < span.firstReturned.Return {
			span.firstReturned = read
		}
		if read.Call > span.lastCalled.Call {
			span.lastCalled = read
		}
	}
	for index, a := range spans {
		for _, b := range spans[:index] {
			if a.mustPrecede(b) && b.mustPrecede(a) {
				return newViolation("not linearizable: each of two values was seen after the other",
					b.write, b.firstReturned, a.write, a.firstReturned, a.lastCalled, b.lastCalled)
			}
		}
	}
	return nil
}
