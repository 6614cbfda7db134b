package promises

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

const raisedQuotaSetting = "LEASEFS_ETCD_QUOTA=1GiB"

// raiseEtcdQuota restarts the only replica with a larger quota and disarms its alarm. Unlike cluster.Up, it starts no node.
func raiseEtcdQuota(t *testing.T, cluster *harness.Cluster) *harness.Process {
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", cluster.GetReplica(0).PID))
	require.NoError(t, err)
	arguments := strings.Split(strings.TrimSuffix(string(commandLine), "\x00"), "\x00")[1:]
	cluster.GetReplica(0).Terminate()
	replica := harness.StartProcess(t, []string{raisedQuotaSetting}, arguments...)
	client, err := clientv3.New(clientv3.Config{Endpoints: cluster.GetState().Endpoints})
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testfs.Timeout)
	defer cancel()
	harness.WaitUntil(t, "etcd has disarmed its alarm", func() bool {
		_, err := client.AlarmDisarm(ctx, &clientv3.AlarmMember{})
		return err == nil
	})
	return replica
}

// startSmallEtcd returns a cluster for fillEtcd.
func startSmallEtcd(t *testing.T) *harness.Cluster {
	return harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: "etcd", Env: []string{"LEASEFS_ETCD_QUOTA=1MiB"}})
}

func fillEtcd(t *testing.T, cluster *harness.Cluster) {
	var err error
	for index := 0; err == nil; index++ {
		err = os.Symlink(strings.Repeat("x", 4000), cluster.GetMount(0, fmt.Sprint(index)))
	}
	require.ErrorIs(t, err, unix.ENOSPC)
}

// stopAndListLosses stops the node at the quota, and returns listLossCauses before and after the restore of a snapshot of that state.
func stopAndListLosses(t *testing.T, cluster *harness.Cluster) (liveCauses, restoredCauses map[string]string) {
	require.NoError(t, unix.Statfs(cluster.GetMount(0), &unix.Statfs_t{})) // The request follows each queued RELEASE.
	cluster.GetNode(0).Terminate()
	replica := raiseEtcdQuota(t, cluster)
	waitUntilNoNodeIsAlive(t, cluster)
	cluster.Run("snapshot", "create", "stopped").RequireSuccess(t)
	replica.Terminate()
	cluster.Up(raisedQuotaSetting)
	liveCauses = listLossCauses(t, cluster)
	cluster.GetNode(0).Terminate()
	waitUntilNoNodeIsAlive(t, cluster)
	cluster.Run("snapshot", "restore", "stopped").RequireSuccess(t)
	return liveCauses, listLossCauses(t, cluster)
}

func TestCloseWaitsAtTheQuotaOfEtcd(t *testing.T) {
	t.Parallel()
	cluster := startSmallEtcd(t)
	empty := testfs.OpenInProcess(t, cluster.GetMount(0, "empty"), unix.O_CREAT|unix.O_WRONLY)
	written := startBufferedWriter(t, cluster.GetMount(0, "written"))
	fillEtcd(t, cluster)
	for _, writer := range []*testfs.Process{empty, written} {
		writer.Start(closeCall)
		writer.RequireBlocked(time.Second)
	}
	raiseEtcdQuota(t, cluster)
	require.Zero(t, empty.WaitResult().Errno)
	require.Zero(t, written.WaitResult().Errno)
	testfs.RequireContent(t, cluster.GetMount(0, "written"), "buffered")
	require.Empty(t, listLossCauses(t, cluster))
}

// The fsync keeps the exclusive lock, whose release needs a put.
func TestRestoreMarksNoSyncedFileThatWasClosedAtTheQuotaOfEtcd(t *testing.T) {
	t.Parallel()
	cluster := startSmallEtcd(t)
	writer := startBufferedWriter(t, cluster.GetMount(0, "synced"))
	writer.Require(fsyncCall)
	fillEtcd(t, cluster)
	writer.Require(closeCall)
	liveCauses, restoredCauses := stopAndListLosses(t, cluster)
	require.Empty(t, liveCauses)
	var violation error
	if len(restoredCauses) > 0 {
		violation = fmt.Errorf("lost-writes lists a closed file after the restore: %v", restoredCauses)
	}
	knownbug.ExpectViolation(t, "E40", "lists a closed file", violation)
}
