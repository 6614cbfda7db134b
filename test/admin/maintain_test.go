package admin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/harness"
)

func TestGrow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 21 << 20})
	content := testvolume.BuildContent("grown", 24<<20)
	require.ErrorIs(t, os.WriteFile(cluster.GetMount(0, "file"), content, 0o644), syscall.ENOSPC)

	require.Equal(t, admin.Growth{OldBytes: 16 << 20, NewBytes: 64 << 20}, runJSON[admin.Growth](t, cluster, "grow", "--new-size", "69MiB"))
	writeFile(t, cluster.GetMount(0, "file"), content)
	requireContent(t, cluster.GetMount(1, "file"), content)

	// This size needs a second usage page.
	require.NoError(t, os.Truncate(cluster.GetState().Disk, 517<<20))
	require.Contains(t, cluster.Run("grow").RequireSuccess(t), "is now 512 MiB")
	var usage syscall.Statfs_t
	require.NoError(t, syscall.Statfs(cluster.GetMount(1), &usage))
	require.EqualValues(t, 512<<20, usage.Blocks*uint64(usage.Bsize))

	cluster.Run("grow", "--new-size", "100MiB").RequireFailure(t, "cannot shrink")
	cluster.Run("grow", "--new-size", "1").RequireFailure(t, "cannot shrink")
	require.Equal(t, admin.Growth{OldBytes: 512 << 20, NewBytes: 512 << 20}, runJSON[admin.Growth](t, cluster, "grow"))
	cluster.Fsck("--checksums")
}

func TestPopulateAndRepair(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	cluster.Run("bench", "populate", "--files", "4500", "--data-interval", "50", "--file-size", "25", "--incarnations", "2").RequireSuccess(t)
	report := runJSON[fsck.Report](t, cluster, "fsck", "--checksums")
	require.Equal(t, fsck.Totals{FileCount: 4500, DirectoryCount: 8, ReferencedBlocks: 90}, report.Totals)
	cluster.Run("bench", "populate", "--incarnations", "1").RequireFailure(t, `"populated"`, "file exists")
	cluster.Run("bench", "populate", "--files", "0").RequireFailure(t, "--files")

	const directory = "populated/0000/0000004"
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.GetState().Endpoints})
	require.NoError(t, err)
	defer client.Close()
	var operation kv.Operation
	operation.DeleteSpan(kv.Prefix(meta.EntryKey(runJSON[admin.FileInfo](t, cluster, "info", directory).Inode, "000000405")))
	_, err = client.Apply(t.Context(), &operation)
	require.NoError(t, err)
	cluster.Run("fsck").RequireFailure(t, "10 violations", "unreachable", directory+"/000000405")
	cluster.Run("fsck", "--repair").RequireFailure(t, `"node0"`, "unmount")

	cluster.GetNode(0).Terminate()
	require.Len(t, runJSON[fsck.Report](t, cluster, "fsck", "--repair").Repaired, 10)
	cluster.Up()
	requireContent(t, cluster.GetMount(0, directory, "0000004050"), []byte("0000004050000000405000000"))
	requireContent(t, cluster.GetMount(0, directory, "0000004051"), nil)
	cluster.Fsck()
}

// TestRestore follows the runbook: the store goes back to a backup, while the disk keeps later writes.
func TestRestore(t *testing.T) {
	t.Parallel()
	const fileCount, fileSize = 12, 1 << 20
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, DiskSize: 21 << 20, Store: localcluster.StoreBuiltin})
	getName := func(generation string, index int) string { return fmt.Sprint(generation, index) }
	writeFiles := func(generation string) {
		for index := range fileCount {
			writeFile(t, cluster.GetMount(0, getName(generation, index)), testvolume.BuildContent(getName(generation, index), fileSize))
		}
	}
	writeFile(t, cluster.GetMount(1, "kept"), []byte("kept"))
	writeFiles("old")
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.Run("store", "backup", backup).RequireSuccess(t)

	cluster.GetNode(0).Terminate()
	cluster.Up()
	for index := range fileCount {
		require.NoError(t, os.Remove(cluster.GetMount(0, getName("old", index))))
	}
	writeFiles("new")
	laterInode := runJSON[admin.FileInfo](t, cluster, "info", "new0").Inode
	cluster.Down()

	stopReplicas := restoreReplicas(t, cluster.GetState(), backup)
	for _, arguments := range [][]string{{"mount", t.TempDir()}, {"fsck", "--repair"}, {"grow"}} {
		cluster.Run(arguments...).RequireFailure(t, "records a restore", "leasefs recover")
	}
	result := cluster.Run("recover", "--checksums", "--json")
	result.RequireFailure(t, "damaged-data")
	isDamaged := map[string]bool{}
	for _, violation := range decodeJSON[fsck.Report](t, result.Stdout).Violations {
		require.Equal(t, fsck.KindDamagedData, violation.Kind)
		isDamaged[violation.Paths[0]] = true
	}
	require.Empty(t, runJSON[admin.Status](t, cluster, "status").Volume.Members)
	stopReplicas()
	cluster.Up()

	cluster.Run("recover").RequireFailure(t, "is alive")
	requireContent(t, cluster.GetMount(0, "kept"), []byte("kept"))
	require.NoFileExists(t, cluster.GetMount(0, "new0"))
	for index := range fileCount {
		name := getName("old", index)
		content, err := os.ReadFile(cluster.GetMount(1, name))
		require.Equal(t, isDamaged["/"+name], errors.Is(err, syscall.EIO), "%s: %v", name, err)
		require.True(t, strings.HasPrefix(string(testvolume.BuildContent(name, fileSize)), string(content)), "%s has bytes of another file", name)
		require.True(t, err != nil || len(content) == fileSize)
		require.NoError(t, os.Remove(cluster.GetMount(1, name)))
	}
	writeFile(t, cluster.GetMount(0, "after"), []byte("after"))
	require.Greater(t, runJSON[admin.FileInfo](t, cluster, "info", "after").Inode>>meta.InodeSequenceBits, 100+laterInode>>meta.InodeSequenceBits)
	waitForPendingWork(t, cluster)
	cluster.Fsck("--checksums")
}

// restoreReplicas runs the replicas of a stopped cluster from a backup, without any node.
func restoreReplicas(t *testing.T, state *localcluster.State, backup string) (stop func()) {
	var peers []string
	for _, replica := range state.Replicas {
		peers = append(peers, replica.Name+"="+replica.PeerAddress)
	}
	var processes []*harness.Process
	for index, replica := range state.Replicas {
		require.NoError(t, os.RemoveAll(replica.DataDirectory))
		flags := []string{"--data-dir", replica.DataDirectory, "--initial-cluster", strings.Join(peers, ",")}
		harness.Run(t, append([]string{"store", "restore", backup}, flags...)...).RequireSuccess(t)
		processes = append(processes, harness.StartProcess(t, nil, append([]string{"store", "serve", "--name", replica.Name, "--listen-client", state.Endpoints[index]}, flags...)...))
	}
	return func() {
		for _, process := range processes {
			process.Terminate()
		}
	}
}
