package faults

import (
	"errors"
	"flag"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
)

var (
	durationFlag  = flag.Duration("faults.duration", time.Minute, "time in which TestRandomFaults starts faults, for each store")
	roundFlag     = flag.Duration("faults.round", time.Minute, "time between two checks of the history")
	mountsFlag    = flag.Int("faults.mounts", 4, "number of mounts")
	seedFlag      = flag.Uint64("faults.seed", 1, "seed of the faults and the workloads")
	storesFlag    = flag.String("faults.stores", "etcd,builtin", "key stores to run on")
	rateFlag      = flag.Float64("faults.rate", 4, "steps per second of each of the 22 clients on a mount")
	kindsFlag     = flag.String("faults.kinds", "", "regular expression that selects the kinds of faults")
	minFaultsFlag = flag.Int("faults.min-count", 1, "number of faults below which the run fails")
	diskSizeFlag  = flag.Int64("faults.disk-mib", 256, "size of the disk in MiB")
)

// TestRandomFaults checks the histories of all workloads under seeded, overlapping faults.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for index, store := range strings.Split(*storesFlag, ",") {
		t.Run(store, func(t *testing.T) {
			if !runInOwnProcess(t) {
				runRandomFaults(t, clusterOptions{store: store}, *seedFlag+uint64(index))
			}
		})
	}
}

func TestMixedCallsUnderRandomFaults(t *testing.T) {
	if !runInOwnProcess(t) {
		*rateFlag *= float64(len(history.Workloads)) // The mounts get the same load from one workload.
		runRandomFaults(t, clusterOptions{workloads: history.MixedSet}, *seedFlag)
	}
}

// The clients use fallocate, io_uring and split appends, while snapshots are taken and a quota is set and removed.
func TestExtendedCallsUnderRandomFaults(t *testing.T) {
	if !runInOwnProcess(t) {
		*rateFlag *= float64(len(history.Workloads)) / float64(len(history.SelectWorkloads(history.ExtendedSet)))
		*diskSizeFlag *= 4 // The snapshots hold overwritten data.
		runRandomFaults(t, clusterOptions{workloads: history.ExtendedSet}, *seedFlag+1)
	}
}

func runRandomFaults(t *testing.T, options clusterOptions, seed uint64) {
	require.GreaterOrEqual(t, *mountsFlag, 3, "-faults.mounts")
	kindPattern, err := regexp.Compile(*kindsFlag)
	require.NoError(t, err, "-faults.kinds")
	options.nodeCount, options.diskSize = *mountsFlag, *diskSizeFlag<<20
	options.grace = []time.Duration{membership.MinGrace, membership.DefaultGrace}[seed%2]
	c := startCluster(t, options)
	if options.afterStart != nil {
		options.afterStart(c)
	}
	t.Logf("-faults.stores %s -faults.seed %d", c.store, seed)
	runRounds(c, newSchedule(c, seed, func(kind faultKind) bool {
		// A snapshot would keep the file that fills the volume, or the damaged one.
		isKeptBySnapshot := kind.name == check.FullVolume || kind.name == "corrupt_blocks"
		return kindPattern.MatchString(string(kind.name)) && (c.workloads != history.ExtendedSet || !isKeptBySnapshot)
	}), seed)
}

func runRounds(c *cluster, s *schedule, seed uint64) {
	command, initialFreeBytes := c.buildHistoryCommand(), getFreeBytes(c.t, c.nodes[0])
	operationCount := 0
	for index := 0; time.Duration(index)**roundFlag < *durationFlag; index++ {
		r := c.startRound(c.selectUser(command, seed+uint64(index)), fmt.Sprint("round", index), seed<<20+uint64(index))
		unsetHook := func() {}
		if index%3 == 1 { // The workloads seldom leave a directory quiet enough for a children lock.
			var err error
			unsetHook, err = c.setHook(nil, hook.LockChildrenEagerly, "")
			require.NoError(c.t, err)
		}
		s.injectFaults(r.injector, time.Now().Add(min(*roundFlag, *durationFlag)))
		unsetHook()
		if index%2 == 0 {
			r.restartEverything(func() error { return nil })
			s.counts[killEverything]++
		}
		r.requireCleanEnd(c.nodes[index%len(c.nodes)])
		operationCount += r.operationCount
	}

	var freeBytes int64
	err := waitUntil("return of all space", waitTimeout, func() bool {
		time.Sleep(200 * time.Millisecond)
		freeBytes = getFreeBytes(c.t, c.nodes[0])
		return freeBytes == initialFreeBytes
	})
	require.NoError(c.t, err, "%d bytes are free, expected %d", freeBytes, initialFreeBytes)
	c.runFsck()
	c.t.Logf("%d operations and %d faults: %v", operationCount, s.countFaults(), s.counts)
	require.GreaterOrEqual(c.t, s.countFaults(), *minFaultsFlag, "number of faults")
}

const killEverything history.Action = "kill_everything"

// restartEverything kills all replicas and nodes under load, calls whileDown, and starts them again.
func (r *round) restartEverything(whileDown func() error) {
	require.NoError(r.t, r.injector.recordFault(killEverything, history.AllNodes, func() error {
		return errors.Join(r.killAll(), whileDown(), r.recoverAll())
	}))
}

func getFreeBytes(t *testing.T, n *node) int64 {
	var stat unix.Statfs_t
	require.NoError(t, unix.Statfs(n.mount, &stat))
	return int64(stat.Bfree) * stat.Frsize
}
