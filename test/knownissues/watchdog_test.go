package knownissues

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// startSyncedWriter returns a process whose next failed write needs a mark.
func startSyncedWriter(t *testing.T, path string) *testfs.Process {
	writer := startWriter(t, path, os.O_APPEND, "first\n")
	writer.Require(testfs.Call{Operation: testfs.Fsync})
	return writer
}

func requireMark(t *testing.T, path string) {
	require.ErrorIs(t, unix.Rename(path, path+".published"), unix.EIO)
}

func TestWriteFailsAfterAllNodesAreKilled(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	writer := startSyncedWriter(t, c.GetMount(0, "log"))
	c.GetNode(1).Kill()
	c.GetNode(0).Kill()
	writer.RequireErrno(unix.ENOTCONN, newWriteCall("second\n"))
	c.Up()
	requireMark(t, c.GetMount(1, "log"))
}

// The paused node stands for a dead one on another machine.
func TestWriteOnADeadNodeFailsAfterTheGraceOfTheOthers(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_FENCE_GRACE=5s"}})
	writer := startSyncedWriter(t, c.GetMount(0, "log"))
	c.GetNode(1).Pause()
	c.GetNode(0).Kill()
	writer.RequireErrno(unix.ENOTCONN, newWriteCall("second\n"))
	c.GetNode(1).Resume()
	harness.WaitUntil(t, "the other node joins again", func() bool { return strings.Count(c.GetNode(1).ReadLog(), "joined the volume") > 1 })
	requireMark(t, c.GetMount(1, "log"))
}

func TestWriteOnADeadNodeFailsBesideAPausedOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	writer := startSyncedWriter(t, c.GetMount(0, "log"))
	c.GetNode(1).Pause()
	c.GetNode(0).Kill()
	writer.Start(newWriteCall("second\n"))
	violation := checkReturn(writer)
	if c.GetNode(1).Resume(); violation != nil {
		writer.WaitResult()
	}
	requireMark(t, c.GetMount(1, "log"))
	knownbug.ExpectViolation(t, "E310", symptomHang, violation)
}

func TestWriteOnAStoppedNodeFailsAfterAMigration(t *testing.T) {
	t.Parallel()
	c, target := startCluster(t, 1), harness.StartCluster(t, harness.Options{StoreOnly: true, Replicas: 1})
	writer, endpoints := startSyncedWriter(t, c.GetMount(0, "log")), strings.Join(target.GetState().Endpoints, ",")
	c.GetNode(0).Terminate()
	c.Run("migrate", "--to-endpoints", endpoints).RequireSuccess(t)
	writer.RequireErrno(unix.ENOTCONN, newWriteCall("second\n"))
	mount := harness.CreateDirectory(t)
	node := harness.StartProcess(t, nil, "mount", mount, "--endpoints", endpoints, "--disk", c.GetState().Disk)
	harness.WaitUntil(t, "the mount", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	requireMark(t, mount+"/log")
}
