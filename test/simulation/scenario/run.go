package scenario

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/leasefs/leasefs/test/simulation/statement"
)

// running is the simulation that the process-wide hooks and pause points belong to.
var running atomic.Pointer[simulation]

func init() {
	statement.Handler = func(index int, location string) {
		if s := running.Load(); s != nil {
			s.enterStatement(index, location)
		}
	}
}

// EnterHook may pause the caller at the named hook point of the running simulation.
func EnterHook(name string) {
	if s := running.Load(); s != nil {
		s.enterHook(name)
	}
}

// Result summarizes a run without a violation.
type Result struct {
	// Digest is equal for two runs with the same events at the same simulated times.
	Digest                           uint64
	OperationCount, IncarnationCount int
	// IsUndecided means that the check of an object returned model.ErrInconclusive.
	IsUndecided bool
}

// Run simulates one seed, and writes its events to traceOutput unless that is nil. A violation ends
// the process, because the goroutines of a hung node cannot be stopped. Runs must not overlap.
func Run(t *testing.T, seed uint64, traceOutput io.Writer) Result {
	for _, counter := range statement.Counters {
		counter.Store(0)
	}
	s := newSimulation(seed)
	printTrace := func() {
		if traceOutput != nil {
			s.print(traceOutput)
		}
	}
	s.reportViolation = func(message string) {
		running.Store(nil)
		printTrace()
		fmt.Printf("violation in seed %d: %s\n", seed, message)
		os.Exit(1)
	}
	running.Store(s)
	synctest.Test(t, func(*testing.T) { s.run() })
	running.Store(nil)
	isUndecided := s.checkHistory()
	printTrace()
	result := Result{Digest: s.computeDigest(), OperationCount: len(s.nameOperations), IncarnationCount: len(s.isMember), IsUndecided: isUndecided}
	for _, operations := range s.fileOperations {
		result.OperationCount += len(operations)
	}
	return result
}
