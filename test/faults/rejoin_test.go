package faults

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/hook"
)

// The reply that grants a name to the node's walker arrives after the loss of the lease.
// The rejoin waits for the end of that walk.
func TestRejoinDuringTheRefreshOfAName(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 1})
	n := c.nodes[0]
	require.NoError(t, os.Mkdir(n.getPath("directory"), 0o755))
	startCall(func() error {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = os.Stat(n.getPath("directory")) // It fails with each lease.
		}
		return nil
	})
	for range 6 {
		unblock, err := c.setHook(n, hook.BeforeCachingReply, blockCaller)
		require.NoError(t, err)
		require.NotNil(t, c.waitForPause(hook.BeforeCachingReply, waitTimeout, n))
		if err := revokeLease(&injector{cluster: c, target: n, random: newRandom(1)}); err != nil {
			require.ErrorIs(t, err, errNotInjected)
		}
		unblock()
		require.NoError(t, n.recoverMount())
	}
}
