//go:build testhooks

package scenario_test

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/scenario"
)

var (
	firstSeed        = flag.Uint64("first-seed", 1, "the first seed to run")
	seedCount        = flag.Uint64("seeds", 1, "the number of seeds to run")
	printsTrace      = flag.Bool("trace", false, "print every event")
	removedMechanism = flag.String("remove", "", "a hook switch that removes a safety mechanism")
)

// memoryLimit is far above what a seed allocates, unless it livelocks.
const memoryLimit = 2 << 30

type hookSource struct{ seed uint64 }

func (hookSource) Pause(point hook.Name)   { scenario.EnterHook(string(point)) }
func (hookSource) Trace(hook.Name, uint64) {}

// The clients seldom leave a directory quiet, so a third of the seeds take children locks regardless.
func (s hookSource) GetValue(name hook.Name) (string, bool) {
	return "", string(name) == *removedMechanism || (name == hook.LockChildrenEagerly && s.seed%3 == 0)
}

// TestWorker is the process that the tests of the parent directory start for each batch of seeds.
func TestWorker(t *testing.T) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	model.GetData(0, 0)
	var traceOutput io.Writer
	if *printsTrace {
		traceOutput = os.Stdout
	}
	// A collection reorders the run queue, so it happens only between seeds. Two empty every sync.Pool.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(memoryLimit)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		hook.Install(hookSource{seed})
		runtime.GC()
		runtime.GC()
		result := scenario.Run(t, seed, traceOutput)
		fmt.Printf("finished %d %x %d %d %t\n", seed, result.Digest, result.OperationCount, result.IncarnationCount, result.IsUndecided)
	}
}
