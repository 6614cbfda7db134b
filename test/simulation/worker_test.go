package simulation

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/simulation/scenario"
)

const seedsPerBatch = 20

// seedLimits end a worker that spins without advancing the simulated clock, or that is blocked.
var seedLimits = progressLimits{cpuTime: 5 * time.Minute, realTime: 15 * time.Minute}

var buildDirectory string

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "leasefs-simulation-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

func compileWorker(binary string, buildFlags ...string) (string, error) {
	arguments := slices.Concat([]string{"test", "-c", "-vet=off", "-tags=testhooks", "-o", binary}, buildFlags, []string{"./scenario"})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the worker: %w\n%s", err, output)
	}
	return binary, nil
}

var compileDeterministicWorker = sync.OnceValues(func() (string, error) {
	if *workerPath != "" {
		if _, err := os.Stat(*workerPath); err == nil {
			return *workerPath, nil
		}
	}
	overlay, err := writeOverlay(buildDirectory)
	if err != nil {
		return "", err
	}
	return compileWorker(cmp.Or(*workerPath, filepath.Join(buildDirectory, "deterministic")), "-overlay", overlay)
})

// worker is a command line for scenario's TestWorker, without the seeds.
type worker struct {
	binary      string
	threadCount int
	arguments   []string
}

func getDeterministicWorker(t *testing.T, arguments ...string) worker {
	harness.SkipInShortMode(t)
	binary, err := compileDeterministicWorker()
	require.NoError(t, err)
	return worker{binary, 1, arguments}
}

// seedResults has the result of each seed that finished, and the output of each that failed.
type seedResults struct {
	mutex    sync.Mutex
	finished map[uint64]scenario.Result
	failures map[uint64]string
}

func (r *seedResults) countFailures() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.failures)
}

// runSeeds starts no further seed after maxFailureCount failures.
func (w worker) runSeeds(first, count uint64, maxFailureCount int) *seedResults {
	results := &seedResults{finished: map[uint64]scenario.Result{}, failures: map[uint64]string{}}
	var processes errgroup.Group
	processes.SetLimit(max(*coreCount/w.threadCount, 1))
	batchSize := min(seedsPerBatch, count/uint64(*coreCount)+1)
	for start := first; start < first+count; start += batchSize {
		processes.Go(func() error {
			for next, end := start, min(start+batchSize, first+count); next < end && results.countFailures() < maxFailureCount; {
				next = w.runBatch(next, end, results)
			}
			return nil
		})
	}
	_ = processes.Wait()
	return results
}

// runBatch returns the seed that follows the first failure, or end.
func (w worker) runBatch(next, end uint64, results *seedResults) uint64 {
	command := exec.Command(w.binary, append([]string{fmt.Sprint("-first-seed=", next), fmt.Sprint("-seeds=", end-next)}, w.arguments...)...)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", w.threadCount), "GORACE=halt_on_error=1")
	output, err := seedLimits.runCommand(command)
	results.mutex.Lock()
	defer results.mutex.Unlock()
	var otherOutput strings.Builder
	for line := range strings.Lines(output) {
		var seed uint64
		var result scenario.Result
		if _, err := fmt.Sscanf(line, "finished %d %x %d %d %t",
			&seed, &result.Digest, &result.OperationCount, &result.IncarnationCount, &result.IsUndecided); err == nil {
			results.finished[seed], next = result, seed+1
		} else if *printsTrace {
			fmt.Print(line)
		} else {
			otherOutput.WriteString(line)
		}
	}
	if err != nil || next < end {
		results.failures[next] = fmt.Sprintf("%s%v", otherOutput.String(), err)
	}
	return next + 1
}
