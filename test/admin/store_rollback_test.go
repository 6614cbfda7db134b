package admin

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestRecoverFencesANodeThatJoinedAfterTheBackup(t *testing.T) {
	t.Parallel()
	cluster, backup := startSmallCluster(t, localcluster.StoreBuiltin), t.TempDir()+"/backup"
	cluster.GetNode(0).Terminate()
	cluster.Run("store", "backup", backup).RequireSuccess(t)
	startNode := func(name string) *harness.Process {
		node := harness.StartProcess(t, nil, "mount", harness.CreateDirectory(t), "--dir", cluster.Directory, "--node-name", name)
		harness.WaitUntil(t, name+" serves", func() bool { return strings.Contains(node.ReadLog(), "serving") })
		return node
	}
	startNode("stopped").Terminate()
	startNode("paused").Pause()
	cluster.GetReplica(0).Kill()
	defer restoreReplicas(t, cluster.GetState(), backup)()

	result := cluster.Run("recover")
	result.RequireSuccess(t)
	require.Contains(t, result.Stderr, `"fenced a member" node=paused`)
	require.NotContains(t, result.Stderr, "node=stopped")
	require.NotContains(t, cluster.Run("recover").Stderr, "fenced a member")
}

// The disk gets a generation stamp only once a second, so only the replicas can show the loss of later commits.
func TestRollbackOfAllReplicasByLessThanAGenerationIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: localcluster.StoreBuiltin})
	client, node, replica := connectToCluster(t, cluster), cluster.GetNode(0), cluster.GetReplica(0)
	dataDirectory, copyDirectory := cluster.GetState().Replicas[0].DataDirectory, t.TempDir()
	readGeneration := func() string {
		pair, err := client.ReadKey(t.Context(), meta.ClassGeneration.Key())
		require.NoError(t, err)
		return string(pair.Value)
	}
	generation := readGeneration()
	harness.WaitUntil(t, "a new generation", func() bool { return readGeneration() != generation })
	node.Pause()
	replica.Pause()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	replica.Resume()
	node.Resume()
	writeFile(t, cluster.GetMount(0, "confirmed"), []byte("data"))
	node.Kill()
	replica.Kill()
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))

	cluster.Run("up", "--detach").RequireFailure(t, "have started from copies", "leasefs recover")
	cluster.Run("bench", "populate", "--files=1").RequireFailure(t, "have started from copies")
	// The fence removes the last member, which must not pass for a clean stop.
	cluster.Run("fence", node.Name).RequireSuccess(t)
	cluster.Run("up", "--detach").RequireFailure(t, "have started from copies", "leasefs recover")
	cluster.Run("recover", "--checksums").RequireSuccess(t)
	volume, _, err := meta.ReadVolume(t.Context(), client)
	require.NoError(t, err)
	require.True(t, volume.MayHaveReusedBlocks, "a member of the copy has written after it")
	cluster.Up()
	require.NoFileExists(t, cluster.GetMount(0, "confirmed"), "the copy is not older than the file")
}

func TestCopiesOfAllReplicasNeedNoRecoveryIfNoNodeHasCrashed(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 3, Store: localcluster.StoreBuiltin})
	client := connectToCluster(t, cluster)
	moveReplicas := func() {
		for index := range cluster.GetState().Replicas {
			cluster.GetReplica(index).Kill()
		}
		for _, replica := range cluster.GetState().Replicas {
			moved := t.TempDir()
			require.NoError(t, os.CopyFS(moved, os.DirFS(replica.DataDirectory)))
			require.NoError(t, os.RemoveAll(replica.DataDirectory))
			require.NoError(t, os.CopyFS(replica.DataDirectory, os.DirFS(moved)))
		}
	}
	var previousRevision int64
	for _, stoppedCount := range []int{1, 2} {
		writeFile(t, cluster.GetMount(1, "file"), []byte{byte(stoppedCount)})
		for index := range stoppedCount {
			cluster.GetNode(index).Terminate()
		}
		moveReplicas()
		cluster.Up()
		revision, err := client.ReadCopyRevision(t.Context())
		require.NoError(t, err)
		require.Greater(t, revision, previousRevision)
		previousRevision = revision
		content, err := os.ReadFile(cluster.GetMount(0, "file"))
		require.NoError(t, err)
		require.Equal(t, []byte{byte(stoppedCount)}, content)
	}
}

func TestRecoverMarksAFileThatWasBeingWrittenAtTheBackup(t *testing.T) {
	t.Parallel()
	cluster, backup := startSmallCluster(t, localcluster.StoreBuiltin), t.TempDir()+"/backup"
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "partial"), os.O_CREATE|os.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("first half")})
	writer.Require(testfs.Call{Operation: testfs.Fsync})
	cluster.Run("store", "backup", backup).RequireSuccess(t)
	writer.Require(testfs.Call{Operation: testfs.Close})
	cluster.GetNode(0).Terminate()
	cluster.GetReplica(0).Kill()
	defer restoreReplicas(t, cluster.GetState(), backup)()
	cluster.Run("recover").RequireSuccess(t)
	require.Contains(t, cluster.Run("lost-writes").RequireSuccess(t), `"/partial"`)
}
