package faults

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
	"github.com/leasefs/leasefs/test/testfs"
)

// checkHistoryWithFault runs all workloads beside one fault, which may fail calls only on the node affectedIndex.
func (c *cluster) checkHistoryWithFault(name history.Action, affectedIndex int, inject func() error) {
	r := c.startRound(c.selectUser(c.buildHistoryCommand(), *seedFlag), string(name), *seedFlag)
	r.waitForEveryWorkload()
	require.NoError(c.t, r.injector.recordFault(name, affectedIndex, inject))
	time.Sleep(2 * time.Second)
	r.requireCleanEnd(c.nodes[0])
}

func countLogText(t *testing.T, d *daemon, text string) int {
	log, err := os.ReadFile(d.logPath)
	require.NoError(t, err)
	return strings.Count(string(log), text)
}

func (c *cluster) requireNoRejoin() {
	for _, n := range c.nodes {
		require.Equal(c.t, 1, countLogText(c.t, n.daemon, "joined the volume"), n.name)
	}
}

func TestStallOfTheDiskFailsNoCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "/sbin/mkfs.ext4", "/sbin/fsfreeze")
	directory := harness.CreateDirectory(t)
	testfs.RunScript(t, directory, "truncate -s 512M image && /sbin/mkfs.ext4 -q image && mkdir ext4")
	fileSystem := directory + "/ext4"
	harness.MountImage(t, directory+"/image", fileSystem)
	t.Cleanup(func() { harness.RunProgram(t, nil, "umount", "--lazy", fileSystem).RequireSuccess(t) })
	c := startCluster(t, clusterOptions{nodeCount: 3, diskSize: 256 << 20, diskDirectory: fileSystem})
	c.checkHistoryWithFault(check.DiskStall, history.NoNode, func() error {
		harness.RunProgram(t, nil, "/sbin/fsfreeze", "--freeze", fileSystem).RequireSuccess(t)
		defer func() { harness.RunProgram(t, nil, "/sbin/fsfreeze", "--unfreeze", fileSystem).RequireSuccess(t) }()
		time.Sleep(40 * time.Second) // This exceeds the deadline of a recall.
		_, err := monitoring.Fetch(t.Context(), c.nodes[0].metricsAddress, "/health")
		require.ErrorContains(t, err, "stalled or failing")
		return nil
	})
	c.requireNoRejoin()
}

func TestBriefDiskErrorsFailNoCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 3, diskSize: 256 << 20})
	c.checkHistoryWithFault("fail_all_disk_writes", history.NoNode, func() error {
		unset, err := c.setHook(nil, hook.DiskWriteError, "")
		defer unset()
		time.Sleep(5 * time.Second)
		return err
	})
	require.Positive(t, countLogText(t, c.nodes[0].daemon, "repeating a failed disk request"))
	c.requireNoRejoin()
}

func TestHandoverOfASlowLeaderFailsNoCall(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 3, diskSize: 256 << 20, store: localcluster.StoreBuiltin})
	c.checkHistoryWithFault("throttle_leader", history.NoNode, func() error {
		index, err := c.findLeader()
		if err != nil {
			return err
		}
		leader := c.replicas[index]
		return waitUntil("the handover", waitTimeout, func() bool {
			require.NoError(t, leader.pause())
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, leader.resume())
			time.Sleep(40 * time.Millisecond)
			return countLogText(t, leader, "leadership transferred") > 0
		})
	})
	c.requireNoRejoin()
}

func TestHistoryWithAFlappingNode(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 3, diskSize: 256 << 20})
	flapping := c.nodes[2]
	c.checkHistoryWithFault("flap_node", flapping.index, func() (err error) {
		countFences := func() int {
			return countLogText(t, c.nodes[0].daemon, "fenced a member") + countLogText(t, c.nodes[1].daemon, "fenced a member")
		}
		for cycle := 1; cycle <= 3 && err == nil; cycle++ {
			previousCount := countFences()
			err = errors.Join(flapping.pause(), waitUntil(fmt.Sprint("fence ", cycle), waitTimeout, func() bool { return countFences() > previousCount }), flapping.resume())
			err = errors.Join(err, waitUntil(fmt.Sprint("rejoin ", cycle), waitTimeout, func() bool {
				return countLogText(t, flapping.daemon, "joined the volume") > cycle
			}))
			time.Sleep(2 * time.Second)
		}
		return err
	})
	require.Equal(t, 1, countLogText(t, flapping.daemon, "keeps losing its lease"))
}
