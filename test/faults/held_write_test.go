package faults

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// In these tests the node is killed without a quorum, while it waits for a kernel lock behind a write that needs a mark.

// The Perl code writes 4 KiB from $address to F, and dies with the error. The watchdog cannot stop the caller of io_submit.
var (
	plainWriteSource     = fmt.Sprintf(`syscall(%d, fileno(F), $address, 4096) > 0 or die "failed: $!"`, unix.SYS_WRITE)
	submittedWriteSource = fmt.Sprintf(`$context = pack("Q", 0); syscall(%d, 1, $context) == 0 or die; $context = unpack("Q", $context);
		$block = pack("QQSSLQQQQQ", 0, 0, 1, 0, fileno(F), $address, 4096, 0, 0, 0); $blocks = pack("P", $block); $event = "\0" x 32;
		syscall(%d, $context, 1, $blocks) == 1 and syscall(%d, $context, 1, 1, $event, 0) == 1 or die;
		$! = -(unpack("QQq", $event))[2]; die "failed: $!"`, unix.SYS_IO_SETUP, unix.SYS_IO_SUBMIT, unix.SYS_IO_GETEVENTS)
)

// startStoppedWriter starts a process that opens path, maps the new file bufferPath, and stops before writeSource.
func startStoppedWriter(t *testing.T, path, bufferPath, writeSource string) *harness.Process {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "perl")
	testfs.WriteFile(t, bufferPath, make([]byte, 4096))
	writer := harness.StartProgram(t, []string{"LC_ALL=C"}, "perl", "-e", fmt.Sprintf(`open(F, "+<", shift) and open(B, "<", shift) or die;
		$address = syscall(%d, 0, 4096, 1, %d, fileno(B), 0); kill("STOP", $$); %s`, unix.SYS_MMAP, unix.MAP_PRIVATE, writeSource), path, bufferPath)
	waitForThreadFile(t, writer.PID, "status", "(stopped)")
	return writer
}

func waitForThreadFile(t *testing.T, pid int, name, expectedText string) {
	t.Helper()
	harness.WaitUntil(t, expectedText+" in the file "+name, func() bool { return strings.Contains(readThreadFiles(pid, name), expectedText) })
}

// readStacksWithChildren returns the kernel stacks of process pid and of its children.
func readStacksWithChildren(pid int) string {
	stacks := readThreadFiles(pid, "stack")
	for field := range strings.FieldsSeq(readThreadFiles(pid, "children")) {
		child, _ := strconv.Atoi(field)
		stacks += readThreadFiles(child, "stack")
	}
	return stacks
}

func waitForKernelFunction(t *testing.T, node *harness.Process, name string) {
	t.Helper()
	harness.WaitUntil(t, "a call of the node in "+name, func() bool { return strings.Contains(readStacksWithChildren(node.PID), name) })
}

func requireExitOfKilledNode(t *testing.T, node *harness.Process) {
	t.Helper()
	require.True(t, waitUntilOrTimeout(10*time.Second, func() bool { return !node.IsAlive() }), "the killed node cannot exit: %s", readThreadFiles(node.PID, "stack"))
}

// requireFailureAfterMark requires that writer gets no result until it resumes the store, and that name then has its mark.
func requireFailureAfterMark(t *testing.T, cluster *harness.Cluster, writer *harness.Process, name string) {
	t.Helper()
	require.False(t, waitUntilOrTimeout(time.Second, func() bool { return !writer.IsAlive() }), "the write has returned without a quorum: %s", writer.ReadLog())
	cluster.GetReplica(0).Resume()
	writer.WaitForExit()
	require.Contains(t, writer.ReadLog(), "failed: Transport endpoint is not connected")
	require.ErrorIs(t, unix.Rename(cluster.GetMount(1, name), cluster.GetMount(1, "published")), unix.EIO)
}

func TestKilledNodeExitsWhileItProbesTheLockOfAHeldWrite(t *testing.T) {
	t.Parallel()
	for name, writeSource := range map[string]string{"write": plainWriteSource, "io_submit": submittedWriteSource} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hookDirectory := t.TempDir()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
			node, path := cluster.GetNode(0), cluster.GetMount(0, "file")
			testfs.WriteFile(t, cluster.GetMount(1, "file"), "old")
			writer := startStoppedWriter(t, path, filepath.Join(t.TempDir(), "buffer"), writeSource)
			peer := testfs.OpenInProcess(t, cluster.GetMount(1, "file"), unix.O_WRONLY|unix.O_SYNC)
			defer cluster.GetReplica(0).Resume()

			// The node probes the lock for the first refresh of the kernel's size after a chmod.
			require.NoError(t, os.Chmod(path, 0o600))
			hookPath := filepath.Join(testfs.MakeDirectory(t, filepath.Join(hookDirectory, strconv.Itoa(node.PID))), string(hook.BeforeInodeLockProbe))
			testfs.WriteFile(t, hookPath, "block")
			isSet, err := harness.WaitForHooks(hookDirectory, &node.Process, testfs.Timeout)
			require.True(t, isSet, err)
			peer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("longer")})
			harness.WaitUntil(t, "the start of a probe", func() bool {
				_, err := os.Stat(filepath.Join(hookDirectory, fmt.Sprintf("%d.%s.reached", node.PID, hook.BeforeInodeLockProbe)))
				return err == nil
			})
			cluster.GetReplica(0).Pause()
			writer.Resume()
			waitForThreadFile(t, writer.PID, "stack", "fuse_direct_io")
			require.NoError(t, os.Remove(hookPath))
			waitForKernelFunction(t, node, "vfs_setxattr")

			require.NoError(t, node.Signal(unix.SIGKILL))
			requireExitOfKilledNode(t, node)
			requireFailureAfterMark(t, cluster, writer, "file")
		})
	}
}

// The node waits for the lock of a directory. An unlink has that lock, and waits for the lock of the written file.
func TestKilledNodeExitsBehindTheRemovalOfAFileWithAHeldWrite(t *testing.T) {
	t.Parallel()
	cluster, source := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	node := cluster.GetNode(0)
	testfs.WriteFile(t, filepath.Join(testfs.MakeDirectory(t, cluster.GetMount(1, "parent")), "file"), "old")
	testfs.MakeDirectory(t, cluster.GetMount(1, "moved"))
	testfs.OpenInProcess(t, cluster.GetMount(0, "moved"), unix.O_RDONLY)
	writer := startStoppedWriter(t, cluster.GetMount(0, "parent", "file"), source.GetMount(0, "buffer"), plainWriteSource)

	// The page fault delays the request of the write, so the node does not know that the file is locked.
	source.GetNode(0).Pause()
	defer source.GetNode(0).Resume()
	writer.Resume()
	waitForThreadFile(t, writer.PID, "stack", "filemap_fault")
	remover := harness.StartProgram(t, nil, "perl", "-e", "unlink(shift)", cluster.GetMount(0, "parent", "file"))
	waitForThreadFile(t, remover.PID, "stack", "vfs_unlink")
	harness.StartProgram(t, nil, "perl", "-e", "rename(shift, shift)", cluster.GetMount(1, "moved"), cluster.GetMount(1, "parent", "moved"))
	waitForKernelFunction(t, node, "lookup_slow")
	cluster.GetReplica(0).Pause()
	defer cluster.GetReplica(0).Resume()
	require.NoError(t, node.Signal(unix.SIGKILL))
	source.GetNode(0).Resume()
	requireExitOfKilledNode(t, node)
	requireFailureAfterMark(t, cluster, writer, "parent/file")
}
