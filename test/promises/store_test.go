package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// P1: the loss of any one replica, the leader included, fails no call and loses no file.
func TestReplicaLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	load := startWorkload(t, cluster.ListMounts())
	// The leader keeps its role until it is killed, so one of the three kills hits it.
	for index := range 3 {
		load.waitForProgress(t)
		cluster.GetReplica(index).Kill()
		load.waitForProgress(t)
		cluster.Up()
	}
	require.NoError(t, load.stop())
	load.verifyFiles(t, cluster.ListMounts())
	cluster.Fsck(testfs.ChecksumFlag)
}

// P5: without a quorum no call succeeds, not even from a cache, and service resumes with the quorum.
func TestQuorumLoss(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	testfs.WriteFile(t, a+"/cached", "saved")
	reader := testfs.OpenInProcess(t, b+"/cached", unix.O_RDONLY)
	reader.FillCache(readCall)
	writer := testfs.OpenInProcess(t, a+"/written", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(newWriteCall([]byte("buffered")))
	cluster.GetReplica(0).Kill()
	cluster.GetReplica(1).Kill()

	creator, inspector, prober := testfs.StartProcess(t), testfs.StartProcess(t), testfs.StartProcess(t)
	writer.Start(fsyncCall)
	creator.Start(testfs.Call{Operation: testfs.Mkdir, Path: a + "/d"})
	time.Sleep(4 * time.Second) // Caches stay valid for about 2 s, during which no other node can change them.
	reader.Start(readCall)
	inspector.Start(testfs.Call{Operation: testfs.Stat, Path: b + "/cached"})
	prober.Start(testfs.Call{Operation: testfs.Stat, Path: b + "/missing"})
	time.Sleep(4 * time.Second)
	results := map[*testfs.Process]testfs.Result{}
	processes := []*testfs.Process{writer, creator, reader, inspector, prober}
	for index, process := range processes {
		if result, returned := process.PollResult(time.Millisecond); returned {
			require.Equal(t, unix.EIO, result.Errno, "result of process %d without a quorum", index)
			results[process] = result
		}
	}

	cluster.Up()
	for _, process := range processes {
		if _, returned := results[process]; !returned {
			results[process] = process.WaitResult()
		}
	}
	testfs.WaitForService(t, a)
	testfs.WaitForService(t, b)
	for process, expected := range map[*testfs.Process]unix.Errno{writer: 0, creator: 0, reader: 0, inspector: 0, prober: unix.ENOENT} {
		require.Contains(t, []unix.Errno{expected, unix.EIO}, results[process].Errno)
	}
	if results[writer].Errno == 0 {
		testfs.RequireContent(t, b+"/written", "buffered")
	}
	if results[creator].Errno == 0 {
		require.DirExists(t, b+"/d")
	}
	require.Equal(t, "saved", string(reader.Require(readCall).Data))
	cluster.Fsck(testfs.ChecksumFlag)
}

func TestSignalInterruptsWaitForQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	mount := cluster.GetMount(0)
	testfs.WriteFile(t, mount+"/f", "saved")
	reader := testfs.OpenInProcess(t, mount+"/f", unix.O_RDONLY)
	writer := testfs.OpenInProcess(t, mount+"/g", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(newWriteCall([]byte("buffered")))
	creator, inspector := testfs.StartProcess(t), testfs.StartProcess(t)
	cluster.GetReplica(0).Pause()
	creator.Start(testfs.Call{Operation: testfs.Mkdir, Path: mount + "/d"})
	writer.Start(fsyncCall)
	time.Sleep(3 * time.Second)
	reader.Start(readCall)
	inspector.Start(testfs.Call{Operation: testfs.Stat, Path: mount + "/f"})
	time.Sleep(time.Second)
	for name, process := range map[string]*testfs.Process{"mkdir": creator, "fsync": writer, "read": reader, "stat": inspector} {
		t.Logf("killing the process that waits in %s", name)
		process.Kill()
	}
	cluster.GetReplica(0).Resume()
	testfs.WaitForService(t, mount)
	testfs.RequireContent(t, mount+"/f", "saved")
	cluster.Fsck()
}

// P2: a recall that is issued while a node's watch is disconnected, and is then compacted, still takes effect.
func TestCompactedWatch(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Store: "etcd"})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	testfs.WriteFile(t, a+"/f", "old")
	reader := testfs.OpenInProcess(t, b+"/f", unix.O_RDONLY)
	writer := testfs.OpenInProcess(t, a+"/f", unix.O_WRONLY|unix.O_SYNC)
	reader.FillCache(readCall)

	cluster.GetNode(1).Pause()
	cluster.GetReplica(0).Kill() // This closes the paused node's watch stream.
	cluster.Up()
	writer.Start(newWriteCall([]byte("new")))
	writer.RequireBlocked(time.Second)
	testfs.CompactStore(t, cluster)
	cluster.GetNode(1).Resume()

	require.Zero(t, writer.WaitResult().Errno)
	require.Equal(t, "new", string(reader.Require(readCall).Data))
	for version := range 5 { // Later recalls must arrive too.
		reader.FillCache(readCall)
		testfs.WriteFile(t, a+"/f", fmt.Sprint(version))
		require.Equal(t, fmt.Sprint(version), string(reader.Require(readCall).Data))
	}
	metrics, err := monitoring.Fetch(t.Context(), cluster.GetNode(1).MetricsAddress, "/metrics")
	require.NoError(t, err)
	require.Contains(t, string(metrics), "\nleasefs_incarnations_total 1\n", "the reader must release its lock, not lose it by a fence")
	cluster.Fsck()
}
