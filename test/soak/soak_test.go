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
	roundsPerNewVolume      = 8
	// faultDuration exceeds a node's lease.
	faultDuration = 9 * time.Second
)

var (
	durationFlag = flag.Duration("soak.duration", 0, "time in which TestSoak starts rounds; 0 skips it")
	rateFlag     = flag.Int("soak.rate", 1500, "files per second")
	seedFlag     = flag.Uint64("soak.seed", 1, "seed of the faults")
)

// TestSoak ages one volume with runs of 'bench publish' under faults. Between those, it measures that volume and a
// new one, so that a change in the machine's speed affects both.
func TestSoak(t *testing.T) {
	if *durationFlag == 0 {
		t.Skip("needs -soak.duration")
	}
	aged := startCluster(t)
	initialFreeBytes := testfs.GetFreeBytes(t, aged.GetMount(0))
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	var samples []sample
	var writtenBytes float64
	for start := time.Now(); time.Since(start) < *durationFlag; {
		t.Run("new_volume", func(t *testing.T) {
			baseline := startCluster(t)
			for round := 0; round < roundsPerNewVolume && time.Since(start) < *durationFlag; round++ {
				measureSteal := startStealMeasurement(t)
				alternating, concurrent := measureAlternately(t, aged, baseline, round%2 == 0), measureConcurrently(t, aged, baseline)
				samples = append(samples, takeSample(t, aged, time.Since(start), alternating, concurrent, measureSteal()))
				t.Logf("round %d: %v", len(samples), samples[len(samples)-1])

				for _, writes := range []*bench.Operation{alternating.aged, concurrent.aged, writeDuringFaults(t, aged, random)} {
					writtenBytes += writes.BytesPerSecond * writes.Seconds
				}
				emptyVolume(t, aged)
			}
		})
	}
	t.Logf("%d faults, %.0f GiB written outside the warm-ups", faultsPerRound*len(samples), writtenBytes/(1<<30))
	assert.Greater(t, writtenBytes, 10.0*diskBytes, "bytes written")
	checkSamples(t, samples)
	testfs.WaitForFreeBytes(t, aged.GetMount(0), initialFreeBytes)
	aged.Fsck("--checksums")
}

func startCluster(t *testing.T) *harness.Cluster {
	return harness.StartCluster(t, harness.Options{
		Nodes: nodeCount, Replicas: replicaCount, DiskSize: diskBytes, Store: "builtin", UpArguments: []string{"--preallocate"},
	})
}

// comparison has the writes of the same load on the aged volume and on a new one.
type comparison struct{ aged, baseline *bench.Operation }

func (c comparison) computeRatio(percentile float64) float64 {
	return getMilliseconds(c.aged, percentile) / getMilliseconds(c.baseline, percentile)
}

func getMilliseconds(writes *bench.Operation, percentile float64) float64 {
	return writes.Latency.GetPercentile(percentile).Seconds() * 1000
}

// measureAlternately keeps a costlier volume from slowing the other one.
func measureAlternately(t *testing.T, aged, baseline *harness.Cluster, isAgedFirst bool) (result comparison) {
	if isAgedFirst {
		result.aged, result.baseline = startMeasurement(t, aged)(), startMeasurement(t, baseline)()
	} else {
		result.baseline, result.aged = startMeasurement(t, baseline)(), startMeasurement(t, aged)()
	}
	return result
}

// measureConcurrently also cancels noise that changes within seconds.
func measureConcurrently(t *testing.T, aged, baseline *harness.Cluster) comparison {
	waitForAged, waitForBaseline := startMeasurement(t, aged), startMeasurement(t, baseline)
	return comparison{waitForAged(), waitForBaseline()}
}

// startMeasurement returns a function that waits for the end of a run without faults.
func startMeasurement(t *testing.T, cluster *harness.Cluster) func() *bench.Operation {
	waitForReport := startLoad(t, cluster, "10s")
	return func() *bench.Operation {
		report := waitForReport()
		assert.NoError(t, report.CheckFailures(), "without a fault: %q", report.Results[0].Failures)
		return getWrites(report)
	}
}

func writeDuringFaults(t *testing.T, cluster *harness.Cluster, random *rand.Rand) *bench.Operation {
	waitForReport := startLoad(t, cluster, "20s")
	for range faultsPerRound {
		time.Sleep(2 * time.Second)
		injectFault(t, cluster, random)
	}
	report := waitForReport()
	_, wrongAnswerCount := report.Results[0].CountFailures()
	assert.Zero(t, wrongAnswerCount, "wrong answers during faults: %q", report.Results[0].Failures)
	return getWrites(report)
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
