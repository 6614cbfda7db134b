package faults

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/membership"
)

func TestTakeoverBesideALeaderFailure(t *testing.T) {
	if !runInOwnProcess(t) {
		require.NoError(t, checkTakeoverDuration(t, "builtin"))
	}
}

// A new leader of etcd does not know when its predecessor last renewed a lease, so it grants each one its full time again.
func TestTakeoverBesideALeaderFailureOfEtcd(t *testing.T) {
	if !runInOwnProcess(t) {
		require.NoError(t, checkTakeoverDuration(t, "etcd"))
	}
}

func checkTakeoverDuration(t *testing.T, store string) error {
	const promisedDuration, leaderFailureDelay = 10 * time.Second, 3500 * time.Millisecond
	c := startCluster(t, clusterOptions{nodeCount: 2, store: store, grace: membership.DefaultGrace})
	dead, survivor := c.nodes[0], c.nodes[1]
	holder := exec.CommandContext(t.Context(), "sh", "-ec", `cd "$0"; exec 3>locked; flock 3; : > ready; exec sleep 1000`, dead.mount)
	require.NoError(t, holder.Start())
	require.NoError(t, waitUntil("the lock of "+dead.name, waitTimeout, func() bool {
		_, err := os.Stat(survivor.getPath("ready"))
		return err == nil
	}))
	leader, err := c.findLeader()
	require.NoError(t, err)

	killedAt := time.Now()
	require.NoError(t, dead.kill())
	takeover := startScript(t.Context(), survivor, "flock locked true")
	time.Sleep(time.Until(killedAt.Add(leaderFailureDelay)))
	require.NoError(t, c.replicas[leader].kill())
	require.NoError(t, takeover.wait())

	duration := time.Since(killedAt)
	if t.Logf("the lock passed on after %v", duration); duration > promisedDuration {
		return fmt.Errorf("the lock passed on after %v, expected at most %v", duration, promisedDuration)
	}
	return nil
}
