package store_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/test/harness"
)

func TestInterruptedRestoreIsRefusedAndRepeatable(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 1)
	source.replicas[0].putKey(t, "key", "saved")
	backup := filepath.Join(t.TempDir(), "backup")
	source.runCommand("backup", backup).RequireSuccess(t)

	target := newCluster(t, 1)
	replica := target.replicas[0]
	staging := filepath.Join(replica.directory, state.RestoreStagingName)
	require.NoError(t, os.MkdirAll(staging, 0o700))
	require.NoError(t, os.WriteFile(staging+"/000001.sst", []byte("partial"), 0o600))
	flags := []string{"--data-dir", replica.directory, "--initial-cluster", target.formatInitialCluster()}
	harness.Run(t, append([]string{
		"store", "serve", "--name", replica.name, "--listen-client", replica.clientAddress, "--listen-peer", replica.listenPeer, "--runtime-dir", replica.runtimeDirectory,
	}, flags...)...).RequireFailure(t, "repeat leasefs store restore")
	harness.Run(t, append([]string{"store", "restore", backup}, flags...)...).RequireSuccess(t)
	target.startAll()
	replica.requireValue(t, "key", "saved")
}
