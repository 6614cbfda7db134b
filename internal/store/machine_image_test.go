package store_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/test/harness"
)

// copyImage makes target equal to source. It leaves the anchor file alone, whose inode a block-level image preserves.
func copyImage(t *testing.T, source, target string) {
	require.NoError(t, os.MkdirAll(target, 0o700))
	staleEntries, err := os.ReadDir(target)
	require.NoError(t, err)
	for _, entry := range staleEntries {
		if entry.Name() != "anchor" {
			require.NoError(t, os.RemoveAll(filepath.Join(target, entry.Name())))
		}
	}
	entries, err := os.ReadDir(source)
	require.NoError(t, err)
	for _, entry := range entries {
		if from, to := filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name()); entry.IsDir() {
			copyDirectory(t, from, to)
		} else if entry.Name() != "anchor" {
			content, err := os.ReadFile(from)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(to, content, 0o600))
		}
	}
}

// revertFollower commits the value "new" on the leader and on reverted, and then stops that and returns its data and runtime
// directories to an image with the value "old". lagging has been down since that image.
func revertFollower(t *testing.T, cluster *testCluster, afterWrite func(leader *testReplica)) (leader, reverted, lagging *testReplica) {
	leader, followers := cluster.findRoles()
	reverted, lagging = followers[0], followers[1]
	leader.putKey(t, "key", "old")
	cluster.requireEqualStates()
	lagging.process.Kill()
	reverted.process.Kill()
	dataImage, runtimeImage := t.TempDir(), t.TempDir()
	copyImage(t, reverted.directory, dataImage)
	copyImage(t, reverted.runtimeDirectory, runtimeImage)
	cluster.startReplica(reverted)
	leader.putKey(t, "key", "new")
	afterWrite(leader)
	reverted.process.Kill()
	copyImage(t, dataImage, reverted.directory)
	copyImage(t, runtimeImage, reverted.runtimeDirectory)
	return leader, reverted, lagging
}

// Once the resumed replica has reached a voter that has the write, it waits for all voters.
func TestWriteSurvivesTheResumeOfAMachineImage(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, reverted, lagging := revertFollower(t, cluster, func(*testReplica) {})
	cluster.startReplica(reverted)
	harness.WaitUntil(t, "the replica has noticed its loss or caught up", func() bool {
		if strings.Contains(reverted.process.ReadLog(), "restarting in recovery mode") {
			return true
		}
		value, _ := reverted.readValueWithin(t, 100*time.Millisecond)
		return value == "new"
	})
	leader.process.Kill()
	cluster.startReplica(lagging)
	if value, err := lagging.readValueWithin(t, 30*time.Second); err == nil {
		require.Equal(t, "new", value)
	}
	cluster.startReplica(leader)
	lagging.requireValue(t, "key", "new")
}

// This is the limit that docs/consistency.md assumes away. The two replicas have the bytes that they would have had if the
// leader had died before the write, so they must serve. Only a client that has seen the write can tell.
func TestClientDetectsAMachineImageThatNoLiveVoterCan(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.listEndpoints()})
	require.NoError(t, err)
	defer client.Close()
	_, reverted, lagging := revertFollower(t, cluster, func(leader *testReplica) {
		_, err := client.ReadKey(t.Context(), "any")
		require.NoError(t, err)
		leader.process.Kill()
	})
	cluster.startReplica(reverted)
	cluster.startReplica(lagging)
	lagging.requireValue(t, "key", "old")
	_, err = client.ReadKey(t.Context(), "any")
	require.ErrorIs(t, err, kv.ErrStoreRolledBack)
}
