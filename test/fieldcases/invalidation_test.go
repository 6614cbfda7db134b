package fieldcases

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// loadPage reads the first page of file into the page cache. The fault occurs in write(2), so it raises no signal.
func loadPage(t *testing.T, file *os.File) error {
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(t.TempDir()+"/sink", mapping, 0o600), unix.Munmap(mapping))
}

// waitForBlockedInvalidation waits until a thread of node sleeps in writev(2), in which only a notification can.
func waitForBlockedInvalidation(t *testing.T, node *harness.Process) {
	harness.WaitUntil(t, "a blocked invalidation", func() bool {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", node.PID))
		require.NoError(t, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			call, err := os.ReadFile(path)
			return errors.Is(err, os.ErrPermission) || strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_WRITEV, " "))
		})
	})
}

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
	slowWriter.Require(testfs.Call{Operation: testfs.Open, Path: a + "/slow", Flags: unix.O_WRONLY})
	require.NoError(t, loadPage(t, other))

	hookPath := cluster.setHook(node, hook.BeforeDiskRead, "block")
	loaded := make(chan error, 1)
	go func() { loaded <- loadPage(t, slow) }()
	cluster.waitForPausePoint(node, hook.BeforeDiskRead)
	slowWriter.Start(testfs.Call{Operation: testfs.Write, Data: []byte("2")})
	slowWriter.RequireBlocked(time.Second)
	waitForBlockedInvalidation(t, node)
	otherWriter.Require(testfs.Call{Operation: testfs.Open, Path: a + "/other", Flags: unix.O_WRONLY | unix.O_TRUNC})
	slowWriter.RequireBlocked(100 * time.Millisecond) // The node has not lost its lease for ignoring a recall.

	require.NoError(t, os.Remove(hookPath))
	require.NoError(t, <-loaded)
	require.Zero(t, slowWriter.WaitResult().Errno)
}

// For SEEK_END a node may stat its own mount. That thread cannot be killed while it waits for the reply.
func TestNodeThatWaitsForItsOwnReplyCanBeKilled(t *testing.T) {
	t.Parallel()
	cluster := startHookedCluster(t, 2)
	node := cluster.GetNode(1)
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "1")
	file, err := os.Open(cluster.GetMount(1, "f"))
	require.NoError(t, err)
	defer file.Close()
	testfs.Append(t, cluster.GetMount(0, "f"), "2")
	cluster.setHook(node, hook.BeforeReply, "block")
	returned := make(chan error, 1)
	go func() {
		_, err := file.Seek(0, io.SeekEnd)
		returned <- err
	}()
	cluster.waitForPausePoint(node, hook.BeforeReply)
	require.NoError(t, node.Signal(unix.SIGKILL)) // Kill would abort a mount that hangs.
	select {
	case err := <-returned:
		require.Error(t, err)
	case <-time.After(testfs.Timeout):
		node.Kill()
		t.Fatal("the mount of the killed node hangs")
	}
}

// The thread that waits for the page cannot be killed, and would keep the node's mount and disk open.
func TestNodeThatIsKilledDuringAnInvalidationExits(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t) // Another user needs fusectl mounted.
	cluster := startHookedCluster(t, 2)
	a, b, node := cluster.GetMount(0), cluster.GetMount(1), cluster.GetNode(1)
	testfs.WriteFile(t, a+"/file", "old")
	file, writer := testfs.OpenFile(t, b+"/file", unix.O_RDONLY), testfs.StartProcess(t)
	t.Cleanup(func() { require.NoError(t, mountpoint.DetachUnder(b)) }) // After a failure, closing file would hang.
	cluster.setHook(node, hook.BeforeDiskRead, "block")
	loaded := make(chan error, 1)
	go func() { loaded <- loadPage(t, file) }()
	cluster.waitForPausePoint(node, hook.BeforeDiskRead)
	writer.Start(testfs.Call{Operation: testfs.Open, Path: a + "/file", Flags: unix.O_WRONLY | unix.O_TRUNC})
	writer.RequireBlocked(time.Second)
	waitForBlockedInvalidation(t, node)

	require.NoError(t, node.Signal(unix.SIGKILL))
	node.WaitForExit()
	require.Error(t, <-loaded)
	require.Zero(t, writer.WaitResult().Errno)
	cluster.Up()
	testfs.RequireContent(t, b+"/file", "")
}
