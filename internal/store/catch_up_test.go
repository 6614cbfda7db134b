package store_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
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
	for index := range 48 { // The transfer of these outlasts the later writes, also on a slow machine.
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

// The leader's checkpoints drop the missed entries from its memory, and so do those of its successor.
func TestReplicaThatWasDownCatchesUpFromTheLogOnDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		retainedLog                string
		killsLeader, needsSnapshot bool
	}{
		"follower":         {retainedLog: "1MiB"},
		"leader":           {retainedLog: "1MiB", killsLeader: true},
		"beyond the limit": {retainedLog: "64KiB", killsLeader: true, needsSnapshot: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, 3, "LEASEFS_CHECKPOINT_INTERVAL=100ms", "LEASEFS_RETAINED_LOG="+test.retainedLog)
			leader, followers := cluster.findRoles()
			victim, endpoint := followers[0], followers[1]
			if test.killsLeader {
				victim = leader
			}
			victim.process.Kill()
			time.Sleep(2 * time.Second) // It no longer counts as responsive.
			for index := range 80 {     // These fill more than two segments.
				value := make([]byte, 256<<10)
				rand.Read(value)
				endpoint.putKey(t, fmt.Sprint("key", index%2), string(value))
			}
			for index := range 10 {
				time.Sleep(100 * time.Millisecond)
				endpoint.putKey(t, fmt.Sprint("new", index), "")
			}
			cluster.startReplica(victim)
			cluster.waitUntilHealthy()
			cluster.requireEqualStates()
			require.Equal(t, test.needsSnapshot, strings.Contains(victim.process.ReadLog(), "snapshot installed"))
		})
	}
}

func TestLogIsReleasedWhileNoReplicaIsDown(t *testing.T) {
	t.Parallel()
	for _, replicaCount := range []int{1, 3} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, replicaCount, "LEASEFS_CHECKPOINT_INTERVAL=100ms")
			leader, _ := cluster.findRoles()
			value, writtenBytes := strings.Repeat("x", 1<<20), 0
			for _, replica := range cluster.replicas {
				for ; ; writtenBytes += len(value) {
					if _, err := os.Stat(filepath.Join(replica.directory, "log", "0000000000000001.log")); errors.Is(err, os.ErrNotExist) {
						break
					}
					require.Less(t, writtenBytes, 400<<20, "%s keeps its first segment", replica.name)
					leader.putKey(t, "key", value)
					time.Sleep(20 * time.Millisecond)
				}
			}
		})
	}
}

// The leader learns of the end of the transfer before it gets the follower's response to the snapshot.
func TestLateResponseToASnapshotStartsNoSecondTransfer(t *testing.T) {
	t.Parallel()
	harness.SkipInShortMode(t)
	const maxAttemptCount = 4
	for attempt, isChecked := 0, false; !isChecked && !t.Failed(); attempt++ {
		require.Less(t, attempt, maxAttemptCount, "an election has interrupted each transfer")
		t.Run(fmt.Sprint(attempt), func(t *testing.T) { isChecked = tryCheckLateResponse(t) })
	}
}

// tryCheckLateResponse reports false after an election, whose winner sends a snapshot of its own.
func tryCheckLateResponse(t *testing.T) bool {
	cluster := startCluster(t, 3, stressEnvironment...)
	_, followers := cluster.findRoles()
	receiver, endpoint := followers[0], followers[1]
	receiver.process.Kill()
	require.NoError(t, os.RemoveAll(receiver.directory))
	for index := range 12 {
		value := make([]byte, 256<<10)
		rand.Read(value)
		endpoint.putKey(t, fmt.Sprint("key", index), string(value))
	}
	receiver.proxy.configure(func() { receiver.proxy.snapshotDelay = 300 * time.Millisecond })
	cluster.startReplica(receiver)
	countPieces := func() (count int) {
		receiver.proxy.configure(func() { count = receiver.proxy.snapshotPieceCount })
		return count
	}
	harness.WaitUntil(t, "the snapshot's files are being sent", func() bool { return countPieces() > 3 })
	leader, _ := cluster.findRoles()
	countLines := func(text string) int { return strings.Count(leader.process.ReadLog(), text) }
	initialChangeCount := countLines("leader changed")
	hasNewTerm := func() bool { return countLines("leader changed") > initialChangeCount }
	endpoint.putKey(t, "during", "")
	time.Sleep(time.Second) // A checkpoint drops the entries before the snapshot.
	receiver.proxy.appendResponses.Lock()
	resumeResponses := sync.OnceFunc(receiver.proxy.appendResponses.Unlock)
	defer resumeResponses()
	receiver.proxy.configure(func() { receiver.proxy.snapshotDelay = 0 })
	harness.WaitUntil(t, "the end of the transfer", func() bool { return countLines("snapshot sent") > 0 || hasNewTerm() })
	time.Sleep(time.Second) // The responses to heartbeats make the leader probe.
	resumeResponses()

	cluster.waitUntilHealthy()
	cluster.requireEqualStates()
	transferCount := countLines("snapshot sent")
	if hasNewTerm() {
		return false
	}
	require.Equal(t, 1, transferCount)
	return true
}
