package promises

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// startBufferedWriter returns a process that has written "buffered" to a new file.
func startBufferedWriter(t *testing.T, path string) *testfs.Process {
	writer := testfs.OpenInProcess(t, path, unix.O_CREAT|unix.O_RDWR)
	writer.Require(newWriteCall([]byte("buffered")))
	return writer
}

// listLossCauses returns the cause for each path that "leasefs lost-writes" lists.
func listLossCauses(t *testing.T, cluster *harness.Cluster) map[string]string {
	var files []admin.IncompleteFile
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("lost-writes", "--json").RequireSuccess(t)), &files))
	causes := map[string]string{}
	for _, file := range files {
		for _, path := range file.Paths {
			causes[path] = file.Cause
		}
	}
	return causes
}

// requireIncompleteContent checks that a reader of path gets saved and then EIO, and after an accept gets published.
func requireIncompleteContent(t *testing.T, path, saved, published string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.ErrorIs(t, err, unix.EIO)
	require.Equal(t, saved, string(content))
	harness.Run(t, "lost-writes", "accept", path).RequireSuccess(t)
	testfs.RequireContent(t, path, published)
}

// syncAsReader returns the error of the open or of the fsync.
func syncAsReader(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// requireUnpublishable checks on every mount that the file name gets no other name, and fails a reader's fsync.
func requireUnpublishable(t *testing.T, cluster *harness.Cluster, name string) {
	t.Helper()
	target := cluster.GetMount(0, "target")
	expectedInode := testfs.GetStat(t, target).Ino
	for _, mount := range []string{cluster.GetMount(1), cluster.GetMount(0)} {
		require.ErrorIs(t, syncAsReader(mount+name), unix.EIO)
		require.Equal(t, unix.EIO, unix.Rename(mount+name, mount+"/target"))
		require.Equal(t, unix.EIO, unix.Rename(mount+name, mount+"/absent"))
		require.Equal(t, unix.EIO, unix.Link(mount+name, mount+"/absent"))
		require.Equal(t, unix.EIO, unix.Renameat2(unix.AT_FDCWD, mount+"/target", unix.AT_FDCWD, mount+name, unix.RENAME_EXCHANGE))
		reader := testfs.OpenFile(t, mount+name, unix.O_RDWR)
		for _, how := range []int{unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN} {
			require.NoError(t, unix.Flock(int(reader.Fd()), how|unix.LOCK_NB))
		}
		_, err := reader.Seek(0, unix.SEEK_DATA)
		require.NotErrorIs(t, err, unix.EIO)
		require.NoError(t, os.Chmod(mount+name, 0o600), "a change of attributes, which must keep the mark")
	}
	require.Equal(t, expectedInode, testfs.GetStat(t, target).Ino)
}

func startClusterWithTarget(t *testing.T) (cluster *harness.Cluster, a, b string) {
	cluster = harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 256 * testfs.MiB})
	testfs.WriteFile(t, cluster.GetMount(0, "target"), "old")
	return cluster, cluster.GetMount(0), cluster.GetMount(1)
}

func TestLostWritesOnAFullVolume(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	for index, size := 0, 16*testfs.MiB; size >= 4096; index++ {
		if err := os.WriteFile(fmt.Sprint(a, "/filler", index), make([]byte, size), 0o644); err != nil {
			require.ErrorIs(t, err, unix.ENOSPC)
			size /= 64
		}
	}
	writer := testfs.OpenInProcess(t, a+"/target-journal", unix.O_CREAT|unix.O_RDWR)
	writer.RequireErrno(unix.ENOSPC, newWriteCall(make([]byte, testfs.MiB)))
	require.Equal(t, unix.EIO, unix.Rename(b+"/target-journal", b+"/target"), "the rename that precedes the close")
	requireUnpublishable(t, cluster, "/target-journal")
	writer.RequireErrno(unix.ENOSPC, closeCall)
	testfs.RunScript(t, a, "rm filler*")
	require.NoError(t, testfs.OpenFile(t, b+"/target-journal", unix.O_RDWR).Sync(), "a database syncs its journal before it recovers")
	requireUnpublishable(t, cluster, "/target-journal")
	require.Equal(t, map[string]string{"/target-journal": "writes-lost"}, listLossCauses(t, cluster))

	testfs.WriteFile(t, b+"/target-journal", "rewritten")
	require.NoError(t, os.Rename(a+"/target-journal", a+"/target"))
	testfs.RequireContent(t, b+"/target", "rewritten")
	require.Empty(t, listLossCauses(t, cluster))
}

func TestLostWritesAfterAFence(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	savedWriter := startBufferedWriter(t, a+"/saved")
	savedWriter.Require(fsyncCall)
	unwrittenWriter := testfs.OpenInProcess(t, a+"/unwritten", unix.O_CREAT|unix.O_WRONLY)
	continuedWriter := startBufferedWriter(t, a+"/continued")
	continuedWriter.Require(fsyncCall)
	continuedWriter.Require(newWriteCall([]byte("after the fsync")))
	startBufferedWriter(t, a+"/source")
	reader := testfs.OpenInProcess(t, a+"/source", unix.O_RDONLY)
	cluster.GetNode(0).Pause()
	require.Equal(t, unix.EIO, unix.Rename(b+"/source", b+"/target"), "the rename that waits for the fence")
	require.NoError(t, os.Chmod(b+"/saved", 0o600))
	require.Equal(t, map[string]string{"/unwritten": "writer-died", "/continued": "writer-died", "/source": "writer-died"}, listLossCauses(t, cluster))
	testfs.RequireContent(t, b+"/saved", "buffered") // Only a file that has lost nothing may be unmarked.
	testfs.RequireContent(t, b+"/continued", "buffered")

	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, a)
	unwrittenWriter.RequireErrno(unix.EIO, newWriteCall([]byte("late")))
	requireIncompleteContent(t, a+"/unwritten", "", "")
	reader.RequireErrno(unix.EIO, fsyncCall)
	continuedWriter.RequireErrno(unix.EIO, fsyncCall)
	requireUnpublishable(t, cluster, "/continued")
	require.NoError(t, os.Remove(b+"/continued"))
	testfs.Append(t, b+"/source", "suffix")
	requireUnpublishable(t, cluster, "/source")
	savedWriter.Require(fsyncCall)
	require.NoError(t, os.Rename(b+"/saved", b+"/source"))
	testfs.RequireContent(t, a+"/source", "buffered")
	require.Empty(t, listLossCauses(t, cluster))
	cluster.Fsck()
}

// startClusterWithFencedWriters returns two mounts on which each name has lost the write of a descriptor with its flags.
func startClusterWithFencedWriters(t *testing.T, flagsByName map[string]int) (a, b string) {
	cluster, a, b := startClusterWithTarget(t)
	for name, flags := range flagsByName {
		testfs.OpenInProcess(t, a+name, unix.O_CREAT|flags).Require(newWriteCall([]byte("buffered")))
	}
	cluster.GetNode(0).Pause()
	for name := range flagsByName {
		renamed := make(chan error)
		go func() {
			runtime.LockOSThread() // The thread ends here, because its next open of the target would fail as the fallback of a move.
			renamed <- unix.Rename(b+name, b+"/target")
		}()
		require.Equal(t, unix.EIO, <-renamed, "the rename that waits for the fence")
	}
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, a)
	return a, b
}

func TestWritableDescriptorReportsTheLossOfAnOutput(t *testing.T) {
	t.Parallel()
	a, b := startClusterWithFencedWriters(t, map[string]int{"/source": unix.O_WRONLY})
	requireFailingSync := func() {
		for _, mount := range []string{b, a, b} {
			require.ErrorIs(t, testfs.OpenFile(t, mount+"/source", unix.O_RDWR).Sync(), unix.EIO)
		}
	}
	requireFailingSync()
	writer := testfs.OpenFile(t, b+"/source", unix.O_WRONLY|unix.O_APPEND)
	_, err := writer.WriteString("suffix")
	require.NoError(t, errors.Join(err, writer.Sync(), writer.Close()))
	requireFailingSync()
	requireIncompleteContent(t, a+"/source", "suffix", "suffix")
}

// PostgreSQL's recovery syncs each file and logs the errors, rewrites a data file, and has its checkpointer sync that through another
// descriptor. SQLite, whose writer has held a lock, syncs a hot journal before it writes, and tolerates no error.
func TestDatabaseRecoversFromALossInAFenceWithoutAnAccept(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	testfs.OpenInProcess(t, a+"/table", unix.O_CREAT|unix.O_RDWR|unix.O_EXCL).Require(newWriteCall([]byte("buffered")))
	lockHolder := testfs.OpenInProcess(t, a+"/target", unix.O_RDWR)
	lockHolder.Require(testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 0, 0))
	lockHolder.Require(newWriteCall([]byte("buffered")))
	lockHolder.Require(testfs.Call{Operation: testfs.Open, Path: a + "/target-journal", Flags: unix.O_CREAT | unix.O_RDWR})
	lockHolder.Require(newWriteCall([]byte("buffered")))
	cluster.GetNode(0).Pause()
	require.Equal(t, unix.EIO, unix.Rename(b+"/table", b+"/published"), "the rename that waits for the fence")
	require.ErrorIs(t, testfs.OpenFile(t, b+"/table", unix.O_RDWR).Sync(), unix.EIO)
	writer := testfs.OpenFile(t, b+"/table", unix.O_RDWR)
	_, err := writer.WriteAt([]byte("replayed"), 0)
	require.NoError(t, errors.Join(err, writer.Close()))
	requireRecovery := func() {
		for _, name := range []string{"/table", "/target", "/target-journal"} {
			require.NoError(t, testfs.OpenFile(t, b+name, unix.O_RDWR).Sync(), name)
			require.ErrorIs(t, testfs.OpenFile(t, b+name, unix.O_RDONLY).Sync(), unix.EIO, name)
		}
	}
	requireRecovery()
	resumeUntilReleased(t, cluster, a)
	requireRecovery()
	testfs.RequireContent(t, a+"/table", "replayed")
}

func TestLostWritesAfterACrash(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	const name = "/directory/line\nbreak"
	testfs.MakeDirectory(t, a+"/directory")
	testfs.WriteFile(t, a+name, "")
	require.NoError(t, os.Link(a+name, a+"/link"))
	startBufferedWriter(t, a+name)
	testfs.OpenInProcess(t, a+"/never-writable", unix.O_CREAT|unix.O_RDONLY)
	require.Empty(t, listLossCauses(t, cluster), "a file with a live writer")
	cluster.GetNode(0).Kill()
	cluster.Up()
	requireUnpublishable(t, cluster, name)
	require.Equal(t, unix.EIO, unix.Rename(b+"/directory", b+"/published"))
	require.Equal(t, map[string]string{name: "writer-died", "/link": "writer-died"}, listLossCauses(t, cluster))
	require.Contains(t, cluster.Run("lost-writes").RequireSuccess(t), fmt.Sprintf("%q", name))
	require.NoError(t, testfs.OpenFile(t, b+name, unix.O_RDWR).Sync(), "a database syncs its journal before it recovers")
	cluster.Fsck()

	harness.Run(t, "lost-writes", "accept", b+name).RequireSuccess(t)
	harness.Run(t, "lost-writes", "accept", b+name, b+"/absent").RequireFailure(t, "is not a file with lost writes", "no such file")
	require.NoError(t, os.Rename(a+name, a+"/target"))
	require.Empty(t, listLossCauses(t, cluster))
}

// Only one writable descriptor reports the loss of a new file with O_RDWR. Later writes must not hide it from any other check.
func TestLaterWritesHideNoLossOfANewFile(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	startBufferedWriter(t, a+"/source")
	cluster.GetNode(0).Pause()
	require.Equal(t, unix.EIO, unix.Rename(b+"/source", b+"/target"), "the rename that waits for the fence")
	// Beside the rejoined node's commit of its mark, the append could be a shared one, which leaves the report to a later fsync.
	resumeUntilReleased(t, cluster, a)
	writer := testfs.OpenFile(t, b+"/source", unix.O_WRONLY|unix.O_APPEND)
	_, err := writer.WriteString("suffix")
	require.NoError(t, err)
	require.ErrorIs(t, writer.Sync(), unix.EIO, "the first fsync after the loss")
	require.NoError(t, errors.Join(writer.Sync(), writer.Close()))
	for _, mount := range []string{b, a} {
		require.ErrorIs(t, testfs.OpenFile(t, mount+"/source", unix.O_RDONLY).Sync(), unix.EIO)
		require.Equal(t, unix.EIO, unix.Rename(mount+"/source", mount+"/target"))
	}
	requireIncompleteContent(t, a+"/source", "suffix", "suffix")
}
