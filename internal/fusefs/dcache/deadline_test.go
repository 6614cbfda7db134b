package dcache

import (
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	stoppedChildVariable = "LEASEFS_TEST_REPLY_DEADLINE"
	grantedTimeouts      = 0x1234_5678_9abc_def0
)

// sentTimeouts keeps the timeouts on the heap.
var sentTimeouts *uint64

// getSentTimeouts returns what a reply would carry if beforeWrite ran just before its write.
func getSentTimeouts(t *testing.T, allowance time.Duration, beforeWrite func()) (sent uint64) {
	require.NoError(t, installDeadlineHandler())
	sentTimeouts = new(uint64(grantedTimeouts))
	runWithDeadline(wait.GetBootTime()+allowance, sentTimeouts, func() {
		beforeWrite()
		sent = atomic.LoadUint64(sentTimeouts)
	})
	return sent
}

func TestReplyKeepsItsTimeoutsOnlyBeforeTheDeadline(t *testing.T) {
	require.EqualValues(t, uint64(grantedTimeouts), getSentTimeouts(t, time.Hour, func() {}))
	require.Zero(t, getSentTimeouts(t, -time.Second, func() {}))
}

// The child stops itself after its last look at the clock, and is resumed after the deadline.
func TestReplyLosesItsTimeoutsUnderSIGSTOP(t *testing.T) {
	const allowance = 500 * time.Millisecond
	if os.Getenv(stoppedChildVariable) != "" {
		require.Zero(t, getSentTimeouts(t, allowance, func() { _ = unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP) }))
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], fmt.Sprintf("-test.run=^%s$", t.Name()))
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), stoppedChildVariable+"=1"), os.Stdout, os.Stderr
	require.NoError(t, child.Start())
	var status syscall.WaitStatus
	_, err := syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.True(t, status.Stopped())
	time.Sleep(2 * allowance)
	require.NoError(t, child.Process.Signal(syscall.SIGCONT))
	require.NoError(t, child.Wait())
}
