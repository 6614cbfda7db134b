package knownissues

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/store"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// checkOutputAfterPause pauses node 1 during action, and returns the error of an output that is open there.
func (c cluster) checkOutputAfterPause(action func()) error {
	writer := startWriter(c.t, testfs.MakeDirectory(c.t, c.GetMount(1, "paused"))+"/output", os.O_TRUNC, "content")
	time.Sleep(3 * time.Second) // The node's leases of the root directory expire.
	c.GetNode(1).Pause()
	action()
	c.GetNode(1).Resume()
	return checkCall(writer, testfs.Call{Operation: testfs.Fsync})
}

func TestRenameOfAnUnrelatedDirectoryFencesNoPausedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	directory := testfs.MakeDirectory(t, c.GetMount(0, "running"))
	require.NoError(t, c.checkOutputAfterPause(func() {
		require.NoError(t, os.Rename(testfs.MakeDirectory(t, directory+"/tmp"), directory+"/done"))
	}))
}

func TestRenameOfADirectoryOfAnEarlierLeaderFencesNoPausedNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	source := testfs.MakeDirectory(t, c.GetMount(0, "running", "tmp"))
	c.GetReplica(0).Terminate()
	c.Up()
	require.NoError(t, c.checkOutputAfterPause(func() {
		require.NoError(t, os.Rename(source, source+".done"))
	}))
}

func TestRestartOfTheLeaderFencesNoPausedNode(t *testing.T) {
	t.Parallel()
	c := startClusterWithReplicas(t, 2, 3)
	path, endpoints := testfs.MakeDirectory(t, c.GetMount(0, "running"))+"/log", c.GetState().Endpoints
	testfs.Append(t, path, "first\n")
	require.NoError(t, c.checkOutputAfterPause(func() {
		time.Sleep(5 * time.Second)
		var leaderAddress string
		harness.WaitUntil(t, "the store has a leader", func() bool {
			leaderAddress, _ = store.FindLeader(t.Context(), endpoints, nil)
			return leaderAddress != ""
		})
		c.GetReplica(slices.Index(endpoints, leaderAddress)).Terminate()
		c.Up()
		time.Sleep(5 * time.Second)
		testfs.Append(t, path, "second\n")
	}))
}

func TestCallThatStartsAfterAFenceWaitsForTheRejoin(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	node, caller := c.GetNode(0), testfs.StartProcess(t)
	testfs.OpenInProcess(t, c.GetMount(0, "lock"), os.O_CREATE|os.O_RDWR).Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	testfs.WriteFile(t, c.GetMount(1, "input"), "content")
	node.Pause()
	c.Run("fence", node.Name).RequireSuccess(t)
	removeHook := c.setHook(node, hook.DuringHolderSearch, "block") // It stands for the descriptors that slow the search.
	node.Resume()
	c.waitForPausePoint(hook.DuringHolderSearch)
	caller.Start(testfs.Call{Operation: testfs.Stat, Path: c.GetMount(0, "input")})
	result, hasReturned := caller.PollResult(2 * hangTimeout)
	if removeHook(); !hasReturned {
		result = caller.WaitResult()
	}
	require.Zero(t, result.Errno)
}

func TestFailedHolePunchFailsNoOtherDescriptor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	path := c.GetMount(0, "output")
	writer := startWriter(t, path, os.O_TRUNC, strings.Repeat("x", 100000))
	testfs.RunScript(t, "/", `: >> "$1"`, path) // The close publishes the data.
	removeHook := c.setHook(c.GetNode(0), hook.DiskWriteError, "")
	_, err := testfs.TryScript(t.Context(), "/", `fallocate --punch-hole --offset 5000 --length 500 "$1"`, path)
	removeHook()
	require.ErrorContains(t, err, "Input/output error")
	require.NoError(t, checkCall(writer, newWriteCall("last")))
	writer.Require(testfs.Call{Operation: testfs.Close})
	testfs.RequireContent(t, path, strings.Repeat("x", 100000)+"last")
}

func TestCrashReleasesTheQuotaOfMappedHoles(t *testing.T) {
	t.Parallel()
	const uid, size = 1000, 4 * testfs.MiB
	c := startCluster(t, 2)
	c.Run("quota", "set", "--user", fmt.Sprint(uid), "--bytes", "100MiB").RequireSuccess(t)
	getChargedBytes := func() (byteCount int64) {
		var report struct{ Users []struct{ ID, Bytes int64 } }
		require.NoError(t, json.Unmarshal([]byte(c.Run("quota", "list", "--json").RequireSuccess(t)), &report))
		for _, user := range report.Users {
			if user.ID == uid {
				byteCount = user.Bytes
			}
		}
		time.Sleep(500 * time.Millisecond)
		return byteCount
	}
	file := testfs.OpenFile(t, c.GetMount(0, "sparse"), os.O_CREATE|os.O_RDWR)
	require.NoError(t, file.Truncate(size))
	require.NoError(t, file.Chown(uid, uid))
	require.NoError(t, testfs.CopyInKernel(make([]byte, size), testfs.MapFile(t, file, size, unix.MAP_SHARED)))
	harness.WaitUntil(t, "the mapped holes are charged", func() bool { return getChargedBytes() > 0 })
	c.crashNode(0)
	time.Sleep(hangTimeout)
	var violation error
	if byteCount := getChargedBytes(); byteCount != 0 {
		violation = fmt.Errorf("%d bytes are charged for a file without data", byteCount)
	}
	knownbug.ExpectViolation(t, "E331", "are charged", violation)
}

// A database without advisory locks keeps running after a fence, and builds its next changes on what it reads.
func TestFencedNodeDoesNotReadWhatItsLostWriteHadReplaced(t *testing.T) {
	t.Parallel()
	knownbug.ExpectViolationInAttempts(t, "L308", `has "old"`, maxAttemptCount, func(t *testing.T) error {
		c := startCluster(t, 2)
		node, path := c.GetNode(0), c.GetMount(0, "table")
		testfs.WriteFile(t, path, "old")
		testfs.OpenInProcess(t, path, os.O_RDWR).Require(newWriteCall("new"))
		node.Pause()
		c.Run("fence", node.Name).RequireSuccess(t)
		node.Resume()
		testfs.WaitForService(t, c.GetMount(0))
		if err := checkContent(path, "new"); !errors.Is(err, unix.EIO) {
			return err
		}
		return nil
	})
}
