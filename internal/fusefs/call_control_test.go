package fusefs

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// A LOOKUP whose call is unknown cannot be restarted, so its reply can detach the mounts below a moved directory.
func TestReadCallOutlastsTheRunTimeLimitOnlyForAPendingLookup(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	require.Eventually(t, func() bool {
		_, state := procinfo.Host.PollCall(t.Context(), uint32(command.Process.Pid), maxBlockingRunTime)
		return state == procinfo.StillRunning
	}, time.Minute, time.Millisecond, "the shell has not reached its loop")
	for _, isLookup := range []bool{false, true} {
		const pendingPollCount = 3
		checkCount := 0
		control := callControl{proc: procinfo.Host, thread: uint32(command.Process.Pid), isLookup: isLookup}
		control.isRequestPending = func() bool {
			checkCount++
			return checkCount <= pendingPollCount
		}
		_, isKnown := control.readCall()
		require.False(t, isKnown)
		require.Equal(t, isLookup, checkCount > pendingPollCount, "isLookup=%v, checkCount=%d", isLookup, checkCount)
	}
}
