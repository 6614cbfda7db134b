package promises

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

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
	if !errors.Is(err, unix.ENOSPC) {
		t.Skipf("a stall of etcd has ended the node's lease: %v", err)
	}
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

func TestCleanStopAtTheQuotaOfEtcdMarksNoClosedFile(t *testing.T) {
	t.Parallel()
	cluster := startSmallEtcd(t)
	shell := testfs.StartShell(t, cluster.GetMount(0, "redirected"))
	shellOutput := shell.Execute(`exec 3> "$1"; env printf complete >&3`)
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "empty"), unix.O_CREAT|unix.O_WRONLY)
	fillEtcd(t, cluster)
	closeErrno := writer.Run(closeCall).Errno
	if shellOutput += shell.Execute("exec 3>&-"); shellOutput != "" || closeErrno == unix.EIO {
		t.Skipf("a stall of etcd has ended the node's lease: errno %d from close, shell output %q", closeErrno, shellOutput)
	}
	liveCauses, restoredCauses := stopAndListLosses(t, cluster)
	if closeErrno != 0 { // The close succeeds if the lock has become idle before the quota.
		require.Equal(t, unix.ENOSPC, closeErrno)
		delete(liveCauses, "/empty")
		delete(restoredCauses, "/empty")
	}
	require.Empty(t, liveCauses)
	require.Empty(t, restoredCauses)
}

// The fsync keeps the exclusive lock, whose release needs a put.
func TestRestoreMarksNoSyncedFileThatWasClosedAtTheQuotaOfEtcd(t *testing.T) {
	t.Parallel()
	cluster := startSmallEtcd(t)
	writer := startBufferedWriter(t, cluster.GetMount(0, "synced"))
	writer.Require(fsyncCall)
	fillEtcd(t, cluster)
	if errno := writer.Run(closeCall).Errno; errno != 0 {
		t.Skipf("a stall of etcd has ended the node's lease: errno %d from close", errno)
	}
	liveCauses, restoredCauses := stopAndListLosses(t, cluster)
	require.Empty(t, liveCauses)
	var violation error
	if len(restoredCauses) > 0 {
		violation = fmt.Errorf("lost-writes lists a closed file after the restore: %v", restoredCauses)
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
