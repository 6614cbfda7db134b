package posix

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// A rename between directories holds the kernel's rename mutex, without which no dentry moves to another parent.
func TestRenameBelowAMovedAncestorWaitsForASlowRename(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	environment := skipRenameBroadcasts(t)
	_, hookDirectory, _ := strings.Cut(environment, "=")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{environment}})
	a, b, node := cluster.GetMount(0), cluster.GetMount(1), cluster.GetNode(0)
	testfs.RunScript(t, a, "mkdir -p p/d/e/child q source/directory target")
	inner := int(testfs.OpenFile(t, a+"/p/d/e", unix.O_PATH).Fd())
	require.NoError(t, unix.Rename(b+"/p/d", b+"/q/d"))

	hookPath := testfs.MakeDirectory(t, hookDirectory+"/"+strconv.Itoa(node.PID)) + "/" + string(hook.BeforeCommit)
	testfs.WriteFile(t, hookDirectory+"/hook", "block")
	require.NoError(t, os.Rename(hookDirectory+"/hook", hookPath))
	isSet, err := harness.WaitForHooks(hookDirectory, &node.Process, testfs.Timeout)
	require.True(t, isSet, err)

	var renames errgroup.Group
	renames.Go(func() error { return unix.Rename(a+"/source/directory", a+"/target/directory") })
	time.Sleep(300 * time.Millisecond)
	renames.Go(func() error { return unix.Renameat(inner, "child", unix.AT_FDCWD, a+"/p") })
	time.Sleep(500 * time.Millisecond)
	require.NoError(t, os.Remove(hookPath))
	require.NoError(t, renames.Wait())
	require.FileExists(t, hookDirectory+"/"+strconv.Itoa(node.PID)+"."+string(hook.BeforeCommit)+".reached")
	require.Empty(t, testfs.ListNames(t, b+"/q/d/e"))
}
