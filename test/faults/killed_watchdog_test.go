package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// readThreadFiles concatenates one /proc file of each thread of a process.
func readThreadFiles(pid int, name string) (text string) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/%s", pid, name))
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A thread can exit.
		text += string(content) + " "
	}
	return text
}

func TestKnownBugNodeKilledWithItsWatchdogIsFencedButHangs(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	node := cluster.GetNode(0)
	testfs.WriteFile(t, cluster.GetMount(0, "file"), make([]byte, 4<<20))
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	// Each stat on node 1 makes node 0 invalidate the pages to which the first script stores.
	for index, script := range []string{
		fmt.Sprintf(`open(F, "+<", shift) and open(Z, "<", "/dev/zero") or die; $address = syscall(%d, 0, 4 << 20, 3, 1, fileno(F), 0);
			1 while syscall(%d, fileno(Z), $address, 4 << 20) > 0`, unix.SYS_MMAP, unix.SYS_READ),
		`select(undef, undef, undef, 0.05) while stat $ARGV[0]`,
	} {
		load := exec.CommandContext(ctx, "perl", "-e", script, cluster.GetMount(index, "file"))
		require.NoError(t, load.Start())
		go func() { _ = load.Wait() }() // It ends with an error or a signal.
	}
	var stacks string
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(37 * time.Millisecond) {
		require.NoError(t, node.Signal(unix.SIGSTOP))
		time.Sleep(50 * time.Millisecond)
		if stacks = readThreadFiles(node.PID, "stack"); strings.Contains(stacks, "fuse_reverse_inval") {
			break
		}
		node.Resume()
		require.True(t, time.Now().Before(deadline), "the node was never stopped in an invalidation")
	}
	for child := range strings.FieldsSeq(readThreadFiles(node.PID, "children")) {
		pid, err := strconv.Atoi(child)
		require.NoError(t, err)
		if err := unix.Kill(pid, unix.SIGKILL); !errors.Is(err, unix.ESRCH) { // A child that makes one system call can have exited.
			require.NoError(t, err)
		}
	}
	require.NoError(t, node.Signal(unix.SIGKILL))
	defer node.Kill()

	harness.WaitUntil(t, "the fence is recorded", func() bool { return strings.Contains(cluster.GetNode(1).ReadLog(), "fenced a member") })
	testfs.WriteFile(t, cluster.GetMount(1, "file"), "new")
	var violation error
	if node.IsAlive() {
		violation = errors.New("the killed node has a thread in the kernel, so its mount hangs until umount -f")
	}
	if strings.Contains(stacks, "_killable") { // Some vendors' kernels let SIGKILL end the wait for a page.
		require.NoError(t, violation)
	} else {
		knownbug.ExpectViolation(t, "E10", "has a thread in the kernel", violation)
	}
}
