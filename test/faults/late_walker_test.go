package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// findThreadInStatx returns a thread of pid that is blocked in statx, or 0.
func findThreadInStatx(t *testing.T, pid int) (foundThread int) {
	require.NoError(t, forEachThread(pid, func(thread int) error {
		if call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread)); strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_STATX, " ")) {
			foundThread = thread
		}
		return nil
	}))
	return foundThread
}

// starveThread keeps thread from running until endStarvation, or for 5 s. It shares a CPU and a real-time priority
// with a busy loop, so this has no effect without CAP_SYS_NICE.
func starveThread(t *testing.T, thread int) (endStarvation func()) {
	var allowed, chosen unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 1023; chosen.Count() == 0; cpu-- { // startStarvableCall usually takes the lowest CPU.
		if allowed.IsSet(cpu) {
			chosen.Set(cpu)
		}
	}
	pinThread := func(thread int) error {
		err := unix.SchedSetaffinity(thread, &chosen)
		_ = unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
		return err
	}
	loop := exec.CommandContext(t.Context(), "sh", "-c", "ulimit -t 5; while :; do :; done")
	require.NoError(t, loop.Start())
	require.NoError(t, errors.Join(pinThread(loop.Process.Pid), pinThread(thread)))
	return func() { _, _ = loop.Process.Kill(), loop.Wait() }
}

// The kernel starts a reply's timeout when the walker next runs. Here that is after the time lease of its stopped node has expired.
func TestLateWalkerOfAStoppedNodeCachesNoStaleAttributes(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2})
	writer, holder := c.nodes[0], c.nodes[1]
	w := &timeWatcher{name: newFileName()}
	testfs.MakeDirectory(t, writer.getPath(w.name))
	directory := testfs.OpenFile(t, holder.getPath(w.name), unix.O_PATH)
	sendReply, err := c.setHook(holder, hook.BeforeCachingReply, blockCaller)
	require.NoError(t, err)
	var status unix.Stat_t
	readStatus := func() error { return unix.Fstat(int(directory.Fd()), &status) }
	pid, walker := holder.getProcess().PID, 0
	// waitForPause would sleep past the reply's deadline. And a later fstat would make the kernel discard that reply.
	markerPath := filepath.Join(c.hookDirectory, fmt.Sprintf("%d.%s.reached", pid, hook.BeforeCachingReply))
	for deadline := time.Now().Add(20 * time.Second); walker == 0; time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			knownbug.ExpectIntermittentFailure(t, nil) // Only frequent calls start a walk.
			sendReply()
			return
		} else if os.Remove(markerPath) != nil {
			require.NoError(t, readStatus())
		} else if walker = findThreadInStatx(t, pid); walker == 0 { // The hook has blocked the reply to a LOOKUP.
			sendReply()
			sendReply, err = c.setHook(holder, hook.BeforeCachingReply, blockCaller)
			require.NoError(t, err)
		}
	}

	endStarvation := starveThread(t, walker)
	sendReply()
	require.NoError(t, holder.pause())
	w.createEntry(t, writer)
	endStarvation()
	time.Sleep(20 * time.Millisecond) // The walker applies its reply.
	stat := startCall(readStatus)
	var violation error
	if stat.hasReturned(200*time.Millisecond) && stat.wait() == nil && status.Mtim.Nano() < w.minModifyTime.Load() {
		violation = fmt.Errorf("fstat returned mtime %d after another node saw %d", status.Mtim.Nano(), w.minModifyTime.Load())
	}
	require.NoError(t, holder.resume())
	if err := stat.wait(); !errors.Is(err, unix.EIO) { // The pause can end the node's lease.
		require.NoError(t, err)
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
