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

func TestCleanStopAtTheQuotaOfEtcdMarksNoClosedFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: "etcd", Env: []string{"LEASEFS_ETCD_QUOTA=1MiB"}})
	shell := testfs.StartShell(t, cluster.GetMount(0, "redirected"))
	shellOutput := shell.Execute(`exec 3> "$1"; env printf complete >&3`)
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "empty"), unix.O_CREAT|unix.O_WRONLY)
	var fillErr error
	for index := 0; fillErr == nil; index++ {
		fillErr = os.Symlink(strings.Repeat("x", 4000), cluster.GetMount(0, fmt.Sprint(index)))
	}
	closeErrno := writer.Run(closeCall).Errno
	shellOutput += shell.Execute("exec 3>&-")
	if !errors.Is(fillErr, unix.ENOSPC) || closeErrno != 0 || shellOutput != "" { // A stall of etcd can end the node's lease.
		t.Skipf("no successful close at the quota: %v, errno %d from close, shell output %q", fillErr, closeErrno, shellOutput)
	}
	cluster.GetNode(0).Terminate()
	replica := raiseEtcdQuota(t, cluster)
	waitUntilNoNodeIsAlive(t, cluster)
	cluster.Run("snapshot", "create", "stopped").RequireSuccess(t)
	replica.Terminate()
	cluster.Up(raisedQuotaSetting)
	knownbug.ExpectIntermittentFailure(t, os.Rename(cluster.GetMount(0, "empty"), cluster.GetMount(0, "published")))
	cluster.GetNode(0).Terminate()
	waitUntilNoNodeIsAlive(t, cluster)
	cluster.Run("snapshot", "restore", "stopped").RequireSuccess(t)
	var violation error
	if causes := listLossCauses(t, cluster); len(causes) > 0 {
		violation = fmt.Errorf("lost-writes lists closed files after the restore: %v", causes)
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
