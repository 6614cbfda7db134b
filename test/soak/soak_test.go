package soak

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/bench"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const (
	nodeCount, replicaCount = 8, 3
	diskBytes               = 2 << 30
	faultsPerRound          = 2
	// faultDuration exceeds a node's lease.
	faultDuration = 9 * time.Second
)

var (
	durationFlag = flag.Duration("soak.duration", 0, "time in which TestSoak starts rounds; 0 skips it")
	rateFlag     = flag.Int("soak.rate", 1500, "files per second")
	seedFlag     = flag.Uint64("soak.seed", 1, "seed of the faults")
)

// TestSoak alternates between a measured run of 'bench publish' and one with faults.
func TestSoak(t *testing.T) {
	if *durationFlag == 0 {
		t.Skip("needs -soak.duration")
	}
	cluster := harness.StartCluster(t, harness.Options{
		Nodes: nodeCount, Replicas: replicaCount, DiskSize: diskBytes, Store: "builtin", UpArguments: []string{"--preallocate"},
	})
	initialFreeBytes := testfs.GetFreeBytes(t, cluster.GetMount(0))
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	var samples []sample
	var writtenBytes float64
	for start := time.Now(); time.Since(start) < *durationFlag; {
		measureSteal := startStealMeasurement(t)
		steady := startLoad(t, cluster, "15s")()
		assert.NoError(t, steady.CheckFailures(), "without a fault: %q", steady.Results[0].Failures)
		samples = append(samples, takeSample(t, cluster, time.Since(start), getWrites(steady), measureSteal()))
		t.Logf("round %d: %v", len(samples), samples[len(samples)-1])

		waitForReport := startLoad(t, cluster, "20s")
		for range faultsPerRound {
			time.Sleep(2 * time.Second)
			injectFault(t, cluster, random)
		}
		faulty := waitForReport()
		_, wrongAnswerCount := faulty.Results[0].CountFailures()
		assert.Zero(t, wrongAnswerCount, "wrong answers during faults: %q", faulty.Results[0].Failures)
		for _, report := range []*bench.Report{steady, faulty} {
			writtenBytes += getWrites(report).BytesPerSecond * getWrites(report).Seconds
		}
		emptyVolume(t, cluster)
	}
	t.Logf("%d faults, %.0f GiB written outside the warm-ups", faultsPerRound*len(samples), writtenBytes/(1<<30))
	assert.Greater(t, writtenBytes, 10.0*diskBytes, "bytes written")
	checkSamples(t, samples)
	testfs.WaitForFreeBytes(t, cluster.GetMount(0), initialFreeBytes)
	cluster.Fsck("--checksums")
}

func getWrites(report *bench.Report) *bench.Operation { return report.Results[0].GetOperation("write") }

// startLoad returns a function that waits for the end of the run.
func startLoad(t *testing.T, cluster *harness.Cluster, duration string) func() *bench.Report {
	results := make(chan harness.Result, 1)
	go func() {
		defer close(results)
		results <- harness.Run(t, "bench", "publish", "--dir", cluster.Directory, "--json",
			"--rate", strconv.Itoa(*rateFlag), "--retention", "5s", "--warmup", "5s", "--duration", duration)
	}()
	return func() *bench.Report {
		result, report := <-results, &bench.Report{}
		require.NoError(t, json.Unmarshal([]byte(result.Stdout), report), result.Stderr)
		require.Len(t, report.Results, 1, result.Stderr)
		return report
	}
}

// injectFault pauses or kills a node or a replica. It never kills the first of each, whose memory is sampled.
func injectFault(t *testing.T, cluster *harness.Cluster, random *rand.Rand) {
	getProcess, processCount := cluster.GetNode, nodeCount
	if random.IntN(2) == 0 {
		getProcess, processCount = cluster.GetReplica, replicaCount
	}
	index := random.IntN(processCount)
	process := getProcess(index)
	if index == 0 || random.IntN(2) == 0 {
		t.Logf("pausing %s", process.Name)
		process.Pause()
		defer process.Resume()
	} else {
		t.Logf("killing %s", process.Name)
		process.Kill()
		defer cluster.Up()
	}
	time.Sleep(faultDuration)
}

// emptyVolume waits until all mounts serve, and removes the files that a run with faults has left.
func emptyVolume(t *testing.T, cluster *harness.Cluster) {
	for _, mount := range cluster.ListMounts() {
		testfs.WaitForService(t, mount)
	}
	for _, name := range testfs.ListNames(t, cluster.GetMount(0)) {
		require.NoError(t, os.RemoveAll(cluster.GetMount(0, name)))
	}
}
