package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

func TestDetachedNodeReloadsThroughAChangedLink(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	mount, link := harness.CreateDirectory(t), t.TempDir()+"/leasefs"
	require.NoError(t, os.Symlink(harness.GetBinary(t), link))
	logPath := fmt.Sprint(cluster.Directory, "/log/detached.log")
	harness.RunProgram(t, nil, link, "mount", mount, "--dir", cluster.Directory, "--detach", "--log-file", logPath).RequireSuccess(t)
	var pid int
	_, err := fmt.Sscanf(harness.Run(t, "reload", mount).RequireSuccess(t), "serving: process %d", &pid)
	require.NoError(t, err)
	cluster.GetNode(0).FollowSuccessor(pid) // It is killed at the end of the test.
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink("/bin/false", link))
	harness.Run(t, "reload", mount).RequireFailure(t, link)
}

func TestNodesOfUpAndOfTheMountHelperReloadThroughAChangedLink(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	mount, link := harness.CreateDirectory(t), t.TempDir()+"/release"
	helper := filepath.Join(filepath.Dir(link), "mount.leasefs")
	require.NoError(t, os.Symlink(harness.GetBinary(t), link))
	require.NoError(t, os.Symlink("release", helper))
	cluster.GetNode(0).Terminate()
	harness.RunProgram(t, nil, link, "up", "--dir", cluster.Directory, "--detach").RequireSuccess(t)
	state := cluster.GetState()
	options := fmt.Sprintf("endpoints=%s,log_file=%s/log/helper.log", state.Endpoints[0], cluster.Directory)
	harness.RunProgram(t, nil, helper, state.Disk, mount, "-o", options).RequireSuccess(t)
	var pid int
	_, err := fmt.Sscanf(harness.Run(t, "reload", mount).RequireSuccess(t), "serving: process %d", &pid)
	require.NoError(t, err)
	cluster.GetNode(0).FollowSuccessor(pid) // It is killed at the end of the test.
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink("/bin/false", link))
	harness.Run(t, "reload", mount).RequireFailure(t, link)
	harness.Run(t, "reload", cluster.GetMount(0)).RequireFailure(t, link)
}
