package watchdog

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
)

// A user that has got SIGSTOP stays stopped unless the freeze ends before the process.
func TestExitEndsAFreezeWhoseDropIsUnfinished(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a node needs root")
	}
	state, err := mountstate.Create(t.TempDir(), 1)
	require.NoError(t, err)
	defer state.Discard()
	c, dirtyFiles := &child{state: state, exiting: make(chan struct{})}, new(backlog)
	dirtyFiles.add(2, 1)
	go c.freezeUsers(dirtyFiles, nil)
	require.Eventually(t, state.IsFreezing, time.Minute, 10*time.Millisecond)
	c.resumeUsers()
	require.False(t, state.IsFreezing())
}
