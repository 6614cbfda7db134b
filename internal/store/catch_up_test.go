package store_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

func TestEmptiedReplicaCatchesUpFromTheLogOnDisk(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, append([]string{"LEASEFS_LOG_LEVEL=debug"}, stressEnvironment...)...)
	_, followers := cluster.findRoles()
	receiver, endpoint := followers[0], followers[1]
	putRandomValue := func(key string) {
		value := make([]byte, 256<<10)
		rand.Read(value)
		endpoint.putKey(t, key, string(value))
	}
	receiver.process.Kill()
	require.NoError(t, os.RemoveAll(receiver.directory))
	for index := range 12 {
		putRandomValue(fmt.Sprint("old", index))
	}
	proxy := receiver.proxy
	proxy.configure(func() { proxy.snapshotDelay = 300 * time.Millisecond })
	cluster.startReplica(receiver)
	harness.WaitUntil(t, "the snapshot's files are being sent", func() (isSending bool) {
		proxy.configure(func() { isSending = proxy.snapshotPieceCount > 3 })
		return isSending
	})
	for index := range 80 { // These fill more than two segments.
		putRandomValue(fmt.Sprint("key", index%2))
		endpoint.putKey(t, fmt.Sprint("new", index), "")
	}
	time.Sleep(time.Second) // A checkpoint drops the entries from memory.
	require.NotContains(t, receiver.process.ReadLog(), "snapshot installed")
	proxy.configure(func() { proxy.snapshotDelay = 0 })

	cluster.waitUntilHealthy()
	cluster.requireEqualStates()
	require.Equal(t, 1, strings.Count(receiver.process.ReadLog(), "snapshot installed"))
	leader, _ := cluster.findRoles()
	require.Contains(t, leader.process.ReadLog(), "log read for a follower")
}
