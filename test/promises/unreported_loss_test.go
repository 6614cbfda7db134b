package promises

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// resumeUntilReleased resumes node 0, and waits until the store keeps nothing for its fenced incarnation.
func resumeUntilReleased(t *testing.T, cluster *harness.Cluster, mount string) {
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, mount)
	require.Eventually(t, func() bool {
		var status admin.Status
		require.NoError(t, json.Unmarshal([]byte(cluster.Run("status", "--json").RequireSuccess(t)), &status))
		return len(status.Volume.Retainers) == 0
	}, 30*time.Second, 100*time.Millisecond)
}

// ext4 reports a failed writeback that nobody has seen to the next fsync, through any descriptor, but not after a crash.
func TestFirstSyncReportsAnUnseenLossWhileItsProcessRuns(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	writers := map[string]*testfs.Process{}
	for _, name := range []string{"/paused", "/written", "/unlocked-journal", "/resumed", "/local", "/seen"} {
		testfs.WriteFile(t, a+name, "old")
		writers[name] = testfs.OpenInProcess(t, a+name, unix.O_RDWR)
	}
	// This writer's entry is that of a lock holder until its last write.
	writers["/unlocked"] = testfs.OpenInProcess(t, a+"/target", unix.O_RDWR)
	writers["/unlocked"].Require(testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 0, 0))
	writers["/unlocked"].Require(newWriteCall([]byte("locked")))
	writers["/unlocked"].Require(testfs.NewLockCall(unix.F_SETLK, unix.F_UNLCK, 0, 0))
	for _, writer := range writers {
		writer.Require(newWriteCall([]byte("buffered")))
	}
	requireOneFailure := func(path string) {
		t.Helper()
		require.ErrorIs(t, testfs.OpenFile(t, path, unix.O_RDWR).Sync(), unix.EIO, path)
		require.NoError(t, testfs.OpenFile(t, path, unix.O_RDWR).Sync(), path)
	}
	cluster.GetNode(0).Pause()
	for _, name := range []string{"/paused", "/unlocked-journal", "/target"} {
		requireOneFailure(b + name)
	}
	rewriter := testfs.OpenFile(t, b+"/written", unix.O_WRONLY)
	_, err := rewriter.WriteString("new")
	require.NoError(t, err)
	require.ErrorIs(t, rewriter.Sync(), unix.EIO)
	require.NoError(t, rewriter.Sync())

	resumeUntilReleased(t, cluster, a)
	requireOneFailure(b + "/resumed")
	requireOneFailure(a + "/local")
	writers["/seen"].RequireErrno(unix.EIO, fsyncCall)
	for _, name := range []string{"/paused", "/seen"} {
		require.NoError(t, testfs.OpenFile(t, b+name, unix.O_RDWR).Sync(), name)
	}
	cluster.Fsck()
}

func TestCrashFailsNoReaderOfALogThatNodesAppendToInTurn(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	testfs.WriteFile(t, a+"/log", "")
	testfs.Append(t, a+"/log", "a")
	testfs.Append(t, b+"/log", "b")
	// An output whose header comes from another node is no log.
	testfs.WriteFile(t, a+"/output", "")
	testfs.Append(t, b+"/output", "header")
	testfs.Append(t, a+"/output", "body")
	for _, name := range []string{"/log", "/output"} {
		testfs.OpenInProcess(t, a+name, unix.O_WRONLY|unix.O_APPEND).Require(newWriteCall([]byte("lost")))
	}
	cluster.GetNode(0).Kill()
	require.Equal(t, unix.EIO, unix.Rename(b+"/log", b+"/target"))
	testfs.Append(t, b+"/log", "b")
	testfs.RequireContent(t, b+"/log", "abb")
	_, err := os.ReadFile(b + "/output")
	require.ErrorIs(t, err, unix.EIO)
}
