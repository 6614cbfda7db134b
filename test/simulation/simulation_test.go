package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/simulation/scenario"
)

const seedsPerCore = 150

var (
	coreCount       = flag.Int("cores", runtime.GOMAXPROCS(0), "the number of cores to use")
	firstSeed       = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount       = flag.Uint64("seeds", 0, "the number of seeds; the default grows with -cores")
	maxFailureCount = flag.Int("max-failures", 10, "the number of failed seeds after which TestSeeds stops")
	printsTrace     = flag.Bool("trace", false, "print every event of each seed")
	workerPath      = flag.String("worker", "", "absolute path of a prebuilt deterministic worker; it is built there if absent")
)

func reportResults(t *testing.T, results *seedResults) {
	operationCount, incarnationCount := 0, 0
	var undecided []uint64
	for _, seed := range slices.Sorted(maps.Keys(results.finished)) {
		result := results.finished[seed]
		if result.IsUndecided {
			undecided = append(undecided, seed)
			continue
		}
		operationCount, incarnationCount = operationCount+result.OperationCount, incarnationCount+result.IncarnationCount
	}
	passedCount := len(results.finished) - len(undecided)
	t.Logf("%d seeds passed, with %d checked operations and %d incarnations", passedCount, operationCount, incarnationCount)
	for _, seed := range undecided {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { t.Skip("a history is too concurrent to decide") })
	}
	// A violation can also exhaust the search, so more than the usual share is a failure.
	if limit := 3 + passedCount/500; len(undecided) > limit {
		t.Errorf("%d undecided seeds exceed the limit of %d: %v", len(undecided), limit, undecided)
	}
	for _, seed := range slices.Sorted(maps.Keys(results.failures)) {
		t.Errorf("seed %d failed: %.6000s", seed, results.failures[seed])
	}
}

func TestSeeds(t *testing.T) {
	count := *seedCount
	if count == 0 {
		count = seedsPerCore * uint64(*coreCount)
	}
	reportResults(t, getDeterministicWorker(t, fmt.Sprint("-trace=", *printsTrace)).runSeeds(*firstSeed, count, *maxFailureCount))
}

func TestOverwriteSeeds(t *testing.T) {
	count := cmp.Or(*seedCount, seedsPerCore/5*uint64(*coreCount))
	reportResults(t, getDeterministicWorker(t).runSeeds(scenario.FirstOverwriteSeed+*firstSeed, count, *maxFailureCount))
}

func TestSkipSeeds(t *testing.T) {
	count := cmp.Or(*seedCount, seedsPerCore/15*uint64(*coreCount))
	reportResults(t, getDeterministicWorker(t, fmt.Sprint("-trace=", *printsTrace)).runSeeds(scenario.FirstSkipSeed+*firstSeed, count, *maxFailureCount))
}

// The second run has other batch boundaries, so a seed must not depend on its predecessors either.
func TestSeedsReplay(t *testing.T) {
	w, count := getDeterministicWorker(t), 8*uint64(*coreCount)
	count = max(count, *seedCount)
	first, second := w.runSeeds(1, count+3, 1), w.runSeeds(4, count, 1)
	require.Len(t, second.finished, int(count))
	var divergedSeeds []uint64
	for seed, result := range second.finished {
		if first.finished[seed] != result {
			divergedSeeds = append(divergedSeeds, seed)
		}
	}
	require.Empty(t, divergedSeeds)
}

// This build has the stock runtime and real parallelism, so its seeds do not replay.
func TestSeedsWithRaceDetector(t *testing.T) {
	harness.SkipInShortMode(t)
	binary, err := compileWorker(filepath.Join(buildDirectory, "race"), "-race")
	require.NoError(t, err)
	reportResults(t, worker{binary: binary, threadCount: 2}.runSeeds(1, 4*uint64(*coreCount), *maxFailureCount))
}

func TestRemovedMechanismIsDetected(t *testing.T) {
	const maxSeedCount = 20_000
	for _, name := range []hook.Name{
		hook.SkipFence, hook.SkipIncarnationGuard, hook.SkipRecallWait, hook.SkipReadHorizon, hook.SkipWatchResync, hook.SkipReadLeaseExpiry,
		hook.SkipOutcomeResolution, hook.SkipSync, hook.SkipChildrenLockRecall, hook.SkipTimeLeaseRecall, hook.SkipLostWritesCheck,
		hook.SkipFinalSpill, hook.SkipSubscriberNotification,
		hook.SkipPrefetchLease,
	} {
		t.Run(string(name), func(t *testing.T) {
			results := getDeterministicWorker(t, "-remove="+string(name)).runSeeds(1, maxSeedCount, 1)
			require.NotEmpty(t, results.failures)
			seed := slices.Min(slices.Collect(maps.Keys(results.failures)))
			require.Contains(t, results.failures[seed], "violation in seed")
			require.Empty(t, getDeterministicWorker(t).runSeeds(seed, 1, 1).failures, "seed %d also fails with the mechanism", seed)
			t.Logf("%.200s", results.failures[seed])
		})
	}
}
