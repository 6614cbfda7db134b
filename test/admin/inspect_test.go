package admin

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/harness"
)

func decodeJSON[Result any](t *testing.T, text string) (result Result) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &result), text)
	return result
}

func runJSON[Result any](t *testing.T, cluster *harness.Cluster, arguments ...string) Result {
	t.Helper()
	return decodeJSON[Result](t, cluster.Run(append(arguments, "--json")...).RequireSuccess(t))
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(path, content, 0o644))
}

func requireContent(t *testing.T, path string, expected []byte) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content), "content of %q differs", path)
}

func openFile(t *testing.T, path string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func waitForPendingWork(t *testing.T, cluster *harness.Cluster) (volume *admin.VolumeStatus) {
	t.Helper()
	harness.WaitUntil(t, "no work is pending", func() bool {
		volume = runJSON[admin.Status](t, cluster, "status").Volume
		return volume.PendingWork == fsck.PendingWork{}
	})
	return volume
}

func listReplicaStates(status admin.Status) (states []string) {
	for _, replica := range status.Replicas {
		states = append(states, replica.State)
	}
	return states
}

func TestStatus(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, DiskSize: 69 << 20})
	require.NoError(t, os.Mkdir(cluster.GetMount(0, "directory"), 0o755))
	writeFile(t, cluster.GetMount(0, "directory", "file"), make([]byte, 1<<20))
	volume := waitForPendingWork(t, cluster)
	require.Equal(t, []int64{1, 2, 1 << 20, 64 << 20}, []int64{*volume.FileCount, *volume.DirectoryCount, int64(volume.UsedBytes), int64(volume.TotalBytes)})
	require.Len(t, volume.Members, 1)
	require.Equal(t, []string{"node0", "alive"}, []string{volume.Members[0].NodeName, volume.Members[0].State})
	require.ElementsMatch(t, []string{"leader", "follower", "follower"}, listReplicaStates(runJSON[admin.Status](t, cluster, "status")))
	require.Contains(t, cluster.Run("status").RequireSuccess(t), "1.0 MiB used of 64 MiB")

	cluster.GetNode(0).Kill()
	getMember := func() admin.Member { return runJSON[admin.Status](t, cluster, "status").Volume.Members[0] }
	harness.WaitUntil(t, "node0 no longer renews its lease", func() bool { return getMember().State == "silent" })
	fence := cluster.Run("fence", "node0", "--fence-agent", "/bin/false")
	require.NotZero(t, fence.ExitCode)
	require.Equal(t, "fence-failed", getMember().State, fence.Stderr)
	require.Contains(t, cluster.Run("status").RequireSuccess(t), strconv.Quote(getMember().FenceError))

	cluster.GetReplica(0).Kill()
	cluster.GetReplica(1).Kill()
	time.Sleep(time.Second) // A surviving leader may rightly answer reads until its leader lease ends.
	result := cluster.Run("status", "--json")
	result.RequireFailure(t, "no quorum")
	status := decodeJSON[admin.Status](t, result.Stdout)
	require.Nil(t, status.Volume)
	require.Equal(t, []string{"unreachable", "unreachable"}, listReplicaStates(status)[:2])
}

// TestLocks is not parallel, because a process that another test forks would flush its open files.
func TestLocks(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	const name = "locked\nfile"
	holder := openFile(t, cluster.GetMount(0, name), os.O_RDWR|os.O_CREATE)
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	require.NoError(t, unix.FcntlFlock(holder.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: 10, Len: 5}))
	waiter, waited := openFile(t, cluster.GetMount(1, name), os.O_RDONLY), make(chan error, 1)
	go func() { waited <- unix.Flock(int(waiter.Fd()), unix.LOCK_SH) }()

	waitForLocks := func(path string, expected ...string) {
		harness.WaitUntil(t, "locks lists "+strings.Join(expected, ", "), func() bool {
			var actual []string
			for _, lock := range runJSON[admin.FileLocks](t, cluster, "locks", path).Locks {
				actual = append(actual, strings.Join([]string{lock.Holder.NodeName, lock.Kind, lock.Mode, strconv.FormatBool(lock.IsWaiting)}, " "))
			}
			return !slices.ContainsFunc(expected, func(lock string) bool { return !slices.Contains(actual, lock) })
		})
	}
	waitForLocks(cluster.GetMount(1, name), "node0 flock exclusive false", "node0 fcntl shared false", "node1 flock shared true", "node1 pin  false")
	text := cluster.Run("locks", name).RequireSuccess(t)
	require.Contains(t, text, `"/locked\nfile"`)
	require.Regexp(t, `fcntl shared +held +"node0" .* alive +\d+ +10-14`, text)
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_UN))
	require.NoError(t, <-waited)

	// The command answers about a path in a mount whose node is stopped.
	require.NoError(t, holder.Close())
	writer := exec.Command("dd", "bs=1", "of="+cluster.GetMount(0, name))
	input, err := writer.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, writer.Start())
	_, err = input.Write([]byte("buffered"))
	require.NoError(t, err)
	waitForLocks(name, "node0 inode exclusive false")
	cluster.GetNode(0).Pause()
	defer func() {
		cluster.GetNode(0).Resume()
		_ = input.Close()
		_ = writer.Wait() // Its close fails if it has lost buffered writes.
	}()
	truncated := make(chan error, 1)
	go func() { truncated <- os.Truncate(cluster.GetMount(1, name), 0) }()
	waitForLocks(cluster.GetMount(0, name), "node0 inode exclusive false", "node1 inode  true")
	require.NoError(t, <-truncated)
	require.NotContains(t, cluster.Run("locks", name).RequireSuccess(t), "node0", "the locks of a fenced member are revoked")
}

func TestInfoAndScrub(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	content := testvolume.BuildContent("data", meta.ExtentBlockSize+12345)
	require.NoError(t, os.Mkdir(cluster.GetMount(0, "directory"), 0o755))
	file := openFile(t, cluster.GetMount(0, "directory", "file"), os.O_WRONLY|os.O_CREATE)
	_, err := file.WriteAt(content, 1<<30)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	info := runJSON[admin.FileInfo](t, cluster, "info", "/directory/file")
	require.Equal(t, []string{"file", "0644"}, []string{info.Type, info.Mode})
	require.EqualValues(t, 1<<30+len(content), info.Size)
	diskFile, fromDisk := openFile(t, cluster.GetState().Disk, os.O_RDWR), make([]byte, len(content))
	for _, extent := range info.Extents {
		_, err := diskFile.ReadAt(fromDisk[extent.Offset-1<<30:][:extent.Length], int64(extent.DiskOffset))
		require.NoError(t, err)
	}
	require.True(t, bytes.Equal(content, fromDisk), "the extents do not locate the content")
	require.Contains(t, cluster.Run("info", cluster.GetMount(0, "directory", "file")).RequireSuccess(t), strconv.FormatUint(info.Extents[0].DiskOffset, 10))
	require.Equal(t, "directory", runJSON[admin.FileInfo](t, cluster, "info", cluster.GetMount(0)).Type)
	cluster.Run("info", "/directory/absent").RequireFailure(t, `"absent" does not exist`)
	cluster.Run("info", "/directory/file/child").RequireFailure(t, `"file" is a file`)

	start := time.Now()
	require.EqualValues(t, len(content), runJSON[fsck.ScrubReport](t, cluster, "scrub", "--read-rate", "2MiB").VerifiedBytes)
	require.Greater(t, time.Since(start), 1400*time.Millisecond, "4 MiB at 2 MiB/s, less a burst of 1 MiB")

	_, err = diskFile.WriteAt([]byte("damage"), int64(info.Extents[0].DiskOffset))
	require.NoError(t, err)
	require.NoError(t, diskFile.Sync())
	cluster.Fsck()
	for _, arguments := range [][]string{{"scrub"}, {"fsck", "--checksums"}} {
		result := cluster.Run(arguments...)
		result.RequireFailure(t, "1 violations")
		require.Contains(t, result.Stdout, `"/directory/file": at offset 1073741824`)
	}
}
