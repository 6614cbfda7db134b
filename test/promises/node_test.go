package promises

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// P4: a writer that is stopped with buffered data loses its lock, and none of that data ever lands.
func TestStoppedWriterIsFenced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	paths := testfs.JoinEach(cluster.ListMounts(), "f")
	saved, buffered, successor := testfs.GenerateBytes(1, 10000), testfs.GenerateBytes(2, 100000), testfs.GenerateBytes(3, 5000)
	writer := testfs.OpenInProcess(t, paths[0], unix.O_CREAT|unix.O_RDWR)
	writer.Require(newWriteCall(saved))
	writer.Require(fsyncCall)
	writer.Require(newWriteCall(buffered))
	node := cluster.GetNode(0)
	node.Pause()
	pauseTime := time.Now()
	writer.Start(fsyncCall)

	testfs.RequireContent(t, paths[2], saved)
	testfs.Overwrite(t, paths[1], 0, successor)
	takeoverTime := time.Since(pauseTime)
	t.Logf("another node wrote the file %v after the pause", takeoverTime)
	require.Less(t, takeoverTime, takeoverLimit)

	time.Sleep(30*time.Second - takeoverTime)
	node.Resume()
	require.Equal(t, unix.EIO, writer.WaitResult().Errno, "the pending fsync")
	writer.RequireErrno(unix.EIO, newWriteCall(buffered))
	testfs.WaitForService(t, cluster.GetMount(0))
	writer.RequireErrno(unix.EIO, newWriteCall(buffered))
	writer.RequireErrno(unix.EIO, fsyncCall)
	writer.RequireErrno(unix.EIO, closeCall)
	require.Equal(t, node.PID, cluster.GetNode(0).PID, "the node must rejoin in the same process")

	expected := slices.Concat(successor, saved[len(successor):], []byte("rejoined"))
	testfs.Append(t, paths[0], "rejoined")
	for _, path := range paths {
		testfs.RequireContent(t, path, expected)
	}
	cluster.Fsck(testfs.ChecksumFlag)
	cluster.Down()
	require.NotEqual(t, -1, findOnDisk(t, cluster, successor[:64]))
	require.Equal(t, -1, findOnDisk(t, cluster, buffered[:64]), "disk offset of the fenced writer's data")
}

// P2: a reader that was stopped past its lease never answers from its old cache.
func TestStoppedReaderDropsItsCaches(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	testfs.WriteFile(t, a+"/f", "old")
	testfs.WriteFile(t, testfs.MakeDirectory(t, a+"/d")+"/g", "")
	reader, inspector := testfs.OpenInProcess(t, b+"/f", unix.O_RDONLY), testfs.StartProcess(t)
	statCall := testfs.Call{Operation: testfs.Stat, Path: b + "/d/g"}
	reader.FillCache(readCall)
	inspector.FillCache(statCall)
	cluster.GetNode(1).Pause()
	testfs.WriteFile(t, a+"/f", "new")
	require.NoError(t, os.Rename(a+"/d", a+"/e"))
	reader.Start(readCall)
	inspector.Start(statCall)
	cluster.GetNode(1).Resume()
	if result := reader.WaitResult(); result.Errno != unix.EIO {
		require.Equal(t, testfs.Result{Data: []byte("new")}, result)
	}
	require.Contains(t, []unix.Errno{unix.ENOENT, unix.EIO}, inspector.WaitResult().Errno)
	testfs.WaitForService(t, b)
	require.Equal(t, "new", string(reader.Require(readCall).Data), "a descriptor that lost nothing stays usable")
	inspector.RequireErrno(unix.ENOENT, statCall)
}

// P1: each way to publish survives the writer's crash, and the crashed node's lock passes on.
func TestPublishedDataSurvivesNodeCrash(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	content := testfs.GenerateBytes(1, 3*testfs.MiB+1)
	startWriter := func(name string, flags int) *testfs.Process {
		writer := testfs.OpenInProcess(t, a+name, unix.O_CREAT|unix.O_WRONLY|flags)
		writer.Require(newWriteCall(content))
		return writer
	}
	startWriter("/timer", 0)
	harness.WaitUntil(t, "publication by the timer", func() bool { return testfs.GetStat(t, b+"/timer").Size == int64(len(content)) })
	startWriter("/fsync", 0).Require(fsyncCall)
	startWriter("/close", 0).Require(closeCall)
	startWriter("/O_SYNC", unix.O_SYNC)
	startWriter("/O_DSYNC", unix.O_DSYNC)
	startWriter("/buffered", 0)
	cluster.GetNode(0).Kill()
	killTime := time.Now()

	testfs.WriteFile(t, b+"/buffered", "successor")
	require.Less(t, time.Since(killTime), takeoverLimit)
	cluster.Up()
	requireIncompleteContent(t, b+"/timer", "", string(content))
	for _, mount := range []string{a, b} {
		for _, name := range []string{"/timer", "/fsync", "/close", "/O_SYNC", "/O_DSYNC"} {
			testfs.RequireContent(t, mount+name, content)
		}
		testfs.RequireContent(t, mount+"/buffered", "successor")
	}
	cluster.Fsck(testfs.ChecksumFlag)
}

// P1 and P3: every acknowledged file survives SIGKILL of all processes under load.
func TestKillEverything(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	for round := range 2 {
		directories := testfs.JoinEach(cluster.ListMounts(), fmt.Sprint(round))
		testfs.MakeDirectory(t, directories[0])
		load := startWorkload(t, directories)
		load.waitForProgress(t)
		var processes []*harness.Process
		for index := range 3 {
			processes = append(processes, cluster.GetReplica(index), cluster.GetNode(index))
		}
		for _, process := range processes {
			require.NoError(t, process.Signal(unix.SIGKILL))
		}
		for _, process := range processes {
			process.Kill()
		}
		_ = load.stop() // The workers fail when their nodes die.
		cluster.Up()
		load.verifyFiles(t, directories)
		cluster.Fsck(testfs.ChecksumFlag)
	}
}

func TestRestartKeepsDataAndMetadata(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.RunScript(t, cluster.GetMount(0), "mkdir -p d/e; seq 100000 > d/f; ln d/f g; ln -s d/f s; mkfifo p; chmod 2750 d")
	const describeTree = `find . -printf '%p %y %i %m %n %s %T@ %l\n' -type f -exec cksum {} + | sort`
	expected := testfs.RunScript(t, cluster.GetMount(0), describeTree)
	cluster.Down()
	cluster.Up()
	require.Equal(t, expected, testfs.RunScript(t, cluster.GetMount(1), describeTree))
}
