package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/harness"
)

func requireNoMounts(t *testing.T, directory string) {
	t.Helper()
	mounts, err := mountpoint.ListUnder(directory)
	require.NoError(t, err)
	require.Empty(t, mounts)
}

func startForegroundUp(t *testing.T, directory string, arguments ...string) *harness.Process {
	t.Helper()
	up := harness.StartProcess(t, nil, append([]string{"up", "--dir", directory}, arguments...)...)
	harness.WaitUntil(t, "the output of up", func() bool { return strings.Contains(up.ReadLog(), "Ctrl-C") || !up.IsAlive() })
	require.True(t, up.IsAlive(), up.ReadLog())
	return up
}

func TestForegroundUpWithDefaults(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t)
	up := startForegroundUp(t, cluster.Directory)

	var contract struct {
		Disk      string   `json:"disk"`
		Endpoints []string `json:"endpoints"`
		Replicas  []struct {
			PID           int    `json:"pid"`
			DataDirectory string `json:"data_dir"`
		} `json:"replicas"`
		Nodes []struct {
			PID   int    `json:"pid"`
			Mount string `json:"mount"`
		} `json:"nodes"`
	}
	statePath := filepath.Join(cluster.Directory, "cluster.json")
	require.NoError(t, json.Unmarshal([]byte(readFile(t, statePath)), &contract))
	require.Len(t, contract.Endpoints, 3)
	pids := map[int]bool{up.PID: true}
	for index, replica := range contract.Replicas {
		require.Regexp(t, `^127\.0\.0\.1:\d+$`, contract.Endpoints[index])
		requirePrivate(t, filepath.Dir(replica.DataDirectory))
		require.DirExists(t, replica.DataDirectory)
		require.NoError(t, syscall.Kill(replica.PID, 0))
		pids[replica.PID] = true
	}
	for index, node := range contract.Nodes {
		require.Equal(t, filepath.Join(cluster.Directory, "mnt", fmt.Sprint(index)), node.Mount)
		require.Contains(t, up.ReadLog(), node.Mount)
		var statistics unix.Statfs_t
		require.NoError(t, unix.Statfs(node.Mount, &statistics))
		require.EqualValues(t, unix.ST_NOSUID|unix.ST_NODEV, statistics.Flags&(unix.ST_NOSUID|unix.ST_NODEV))
		require.NoError(t, syscall.Kill(node.PID, 0))
		pids[node.PID] = true
	}
	require.Len(t, pids, 7, "up, 3 replicas and 3 nodes are separate processes")
	requirePrivate(t, contract.Disk, statePath)
	info, err := os.Stat(contract.Disk)
	require.NoError(t, err)
	require.EqualValues(t, 16<<30, info.Size())

	_, example, _ := strings.Cut(up.ReadLog(), "Try:\n")
	example, _, _ = strings.Cut(example, "Press")
	require.Equal(t, "hello\n", harness.RunProgram(t, nil, "sh", "-ec", example).RequireSuccess(t))

	state := cluster.GetState()
	require.NoError(t, up.Signal(syscall.SIGINT))
	up.WaitForExit()
	require.False(t, state.IsRunning())
	requireNoMounts(t, cluster.Directory)

	up = startForegroundUp(t, cluster.Directory)
	require.Equal(t, "hello\n", readFile(t, cluster.GetMount(2, "hello")))
	cluster.Down()
	up.WaitForExit()
}

func TestUpAgainKeepsSettingsAndStartsOnlyMissingNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 256 << 20, UpArguments: []string{"--preallocate"}})
	before := cluster.GetState()
	var diskStatus unix.Stat_t
	require.NoError(t, unix.Stat(before.Disk, &diskStatus))
	require.GreaterOrEqual(t, diskStatus.Blocks*512, int64(256<<20))
	writeFile(t, cluster.GetMount(0, "file"), "content")

	// No wait for the exit: up must notice a process that is still dying.
	require.NoError(t, cluster.GetNode(0).Signal(syscall.SIGKILL))
	result := cluster.Run("up", "--detach", "--nodes", "5")
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, "ignored_flag=--nodes")
	after := cluster.GetState()
	require.Len(t, after.Nodes, 2)
	require.NotEqual(t, before.Nodes[0].PID, after.Nodes[0].PID)
	require.Equal(t, before.Nodes[1], after.Nodes[1])
	require.Equal(t, before.Replicas, after.Replicas)
	require.Equal(t, "content", readFile(t, cluster.GetMount(0, "file")))
	mounts, err := mountpoint.ListUnder(cluster.Directory)
	require.NoError(t, err)
	require.ElementsMatch(t, after.ListMounts(), mounts)
}

func TestDownWithStoppedProcessesAndOpenFiles(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	state := cluster.GetState()
	writeFile(t, cluster.GetMount(0, "file"), "content")
	// A raw descriptor of the directory: closing a file in a forked child would block on the stopped node.
	descriptor, err := unix.Open(cluster.GetMount(1), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	cluster.GetNode(0).Pause()
	cluster.GetNode(2).Kill()
	cluster.GetReplica(0).Pause()

	cluster.Down()
	require.False(t, state.IsRunning())
	requireNoMounts(t, cluster.Directory)
	cluster.Down()
	cluster.Up()
	require.Equal(t, "content", readFile(t, cluster.GetMount(1, "file")))
}

func TestDownWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	state := cluster.GetState()
	cluster.GetReplica(0).Kill()
	blockedWrite := make(chan error)
	go func() { blockedWrite <- os.Mkdir(cluster.GetMount(0, "directory"), 0o755) }()

	cluster.Run("down", "--shutdown-timeout", "1s").RequireSuccess(t)
	require.False(t, state.IsRunning())
	requireNoMounts(t, cluster.Directory)
	if err := <-blockedWrite; err == nil {
		require.DirExists(t, cluster.GetMount(0, "directory"), "only a mkdir that started after the unmount can succeed")
	}
}

func TestStoppedClusterCanBeMoved(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	writeFile(t, cluster.GetMount(0, "file"), "content")
	cluster.Down()
	moved := harness.NewCluster(t)
	moved.Directory = filepath.Join(moved.Directory, `it's a "directory", moved`)
	require.NoError(t, os.Rename(cluster.Directory, moved.Directory))

	moved.Up()
	require.Equal(t, "content", readFile(t, moved.GetMount(0, "file")))
	moved.GetNode(0).Kill()
	moved.Down()
	requireNoMounts(t, moved.Directory)
}

func TestUpRejectsBadInput(t *testing.T) {
	t.Parallel()
	cluster := harness.NewCluster(t)
	for expected, arguments := range map[string][]string{
		"--nodes is -1":       {"--nodes", "-1"},
		"--replicas is 2":     {"--replicas", "2"},
		`--store is "redis"`:  {"--store", "redis"},
		"expected a size":     {"--disk-size", "large"},
		"--store builtin":     {"--store", "etcd", "--max-txn-rate", "10"},
		"unknown flag: --nod": {"--nod", "3"},
	} {
		cluster.Run(append([]string{"up"}, arguments...)...).RequireFailure(t, expected)
	}
	harness.Run(t, "up").RequireFailure(t, `"dir"`)
	cluster.Run("down").RequireFailure(t, "no local cluster")

	foreignFile := filepath.Join(cluster.Directory, "disk")
	writeFile(t, foreignFile, "irreplaceable")
	cluster.Run("up").RequireFailure(t, foreignFile, "cluster.json")
	require.Equal(t, "irreplaceable", readFile(t, foreignFile))
	require.NoError(t, os.Remove(foreignFile))

	cluster.Run("up", "--replicas", "1", "--disk-size", "8KiB").RequireFailure(t, "8192")
	require.False(t, cluster.GetState().IsRunning())
	cluster.Run("up", "--detach", "--replicas", "1", "--nodes", "1", "--disk-size", "1GB").RequireSuccess(t)
	writeFile(t, cluster.GetMount(0, "file"), "content")
}
