package fieldcases

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/testfs"
)

// Dropping a file's pages waits in the kernel for a page that a slow disk read has locked. That must not
// delay the recall of another file.
func TestBlockedInvalidationDelaysNoOtherRecall(t *testing.T) {
	t.Parallel()
	cluster := startHookedCluster(t, 2)
	a, b, node := cluster.GetMount(0), cluster.GetMount(1), cluster.GetNode(1)
	testfs.WriteFile(t, a+"/slow", "1")
	testfs.WriteFile(t, a+"/other", "1")
	slow, other := testfs.OpenFile(t, b+"/slow", unix.O_RDONLY), testfs.OpenFile(t, b+"/other", unix.O_RDONLY)
	slowWriter, otherWriter := testfs.StartProcess(t), testfs.StartProcess(t)
	sink := testfs.OpenFile(t, t.TempDir()+"/sink", unix.O_CREAT|unix.O_WRONLY)
	loadPage := func(file *os.File) error {
		_, err := unix.Sendfile(int(sink.Fd()), int(file.Fd()), nil, 1)
		return err
	}
	require.NoError(t, loadPage(other))

	hookPath := cluster.setHook(node, hook.BeforeDiskRead, "block")
	loaded := make(chan error, 1)
	go func() { loaded <- loadPage(slow) }()
	cluster.waitForPausePoint(node, hook.BeforeDiskRead)
	slowWriter.Start(testfs.Call{Operation: testfs.Open, Path: a + "/slow", Flags: unix.O_WRONLY | unix.O_TRUNC})
	slowWriter.RequireBlocked(time.Second)
	otherWriter.Require(testfs.Call{Operation: testfs.Open, Path: a + "/other", Flags: unix.O_WRONLY | unix.O_TRUNC})
	slowWriter.RequireBlocked(100 * time.Millisecond) // The node has not lost its lease for ignoring a recall.

	require.NoError(t, os.Remove(hookPath))
	require.NoError(t, <-loaded)
	require.Zero(t, slowWriter.WaitResult().Errno)
}
