package promises

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// fenceLockHolder pauses node 0 until node 1 has got the flock of the file name, and returns once node 0 has joined again.
func fenceLockHolder(t *testing.T, cluster *harness.Cluster, name string) {
	cluster.GetNode(0).Pause()
	successor := testfs.OpenInProcess(t, cluster.GetMount(1, name), unix.O_RDONLY)
	successor.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
}

func TestHolderOfALostLockChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder, bystander := testfs.StartShell(t, cluster.GetMount(0)), testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`cd "$1"; echo saved >data; mkdir directory; exec 8>>data 9>lock; flock 9`))
	require.Empty(t, bystander.Execute(`cd "$1"; exec 8>>log`))
	fenceLockHolder(t, cluster, "lock")

	for _, change := range []string{
		"echo lost >&8", "echo lost >data", "echo lost >new", "truncate -s 0 data", "fallocate -p -l 4096 data", "chmod 0 data", "rm data",
		"mv data new", "ln data new", "ln -s data new", "mkfifo new", "mkdir new", "rmdir directory", "cp /etc/passwd data",
	} {
		require.Contains(t, holder.Execute(change), "Input/output error", change)
	}
	require.Equal(t, "saved", holder.Execute("cat data"))
	require.ElementsMatch(t, []string{"data", "directory", "lock", "log", "probe"}, testfs.ListNames(t, cluster.GetMount(1)))
	require.Empty(t, bystander.Execute("echo kept >&8; exec 9<lock; mkdir unrelated"), "a process without the lock")

	// A child that has inherited the lock stays a holder after its parent's close.
	fifo := t.TempDir() + "/fifo"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	holder.Execute(`(read <` + fifo + `; rm data) & exec 9>&-`)
	require.Empty(t, holder.Execute("mkdir new"), "after the close")
	require.Contains(t, holder.Execute(`echo >`+fifo+`; wait`), "Input/output error")
	testfs.RequireContent(t, cluster.GetMount(1, "data"), "saved\n")
}

func TestHolderOfALostLockCannotMapAFileForWriting(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_CREAT|unix.O_RDONLY)
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	fenceLockHolder(t, cluster, "lock")
	holder.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, "data"), Flags: unix.O_RDWR})
	require.False(t, holder.TryRun(testfs.Call{Operation: testfs.Store, Data: []byte("stale")}), "the store")
	testfs.RequireContent(t, cluster.GetMount(1, "data"), "saved")
}

// The kernel delays a file's RELEASE until the reply to these requests, so their check must not wait for that.
func TestFaultAndDirectWriteThroughALostLockFail(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
	mapper := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR|unix.O_DIRECT)
	mapper.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_SH})
	writer.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_SH})
	mapper.Require(testfs.Call{Operation: testfs.Store, Data: []byte("first")})
	mapper.Require(fsyncCall)
	fenceLockHolder(t, cluster, "data")
	require.Equal(t, unix.EIO, writer.Run(testfs.Call{Operation: testfs.Write, Data: []byte("stale")}).Errno)
	require.False(t, mapper.TryRun(testfs.Call{Operation: testfs.Store, Data: []byte("stale")}), "the store")
	testfs.RequireContent(t, cluster.GetMount(1, "data"), "first")
}

func TestNodeThatLosesALockRejoinsDuringAPageFault(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_CREAT|unix.O_RDONLY)
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	mapper := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	writer := testfs.OpenInProcess(t, cluster.GetMount(2, "data"), unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("other")})
	cluster.GetNode(2).Kill()
	mapper.Start(testfs.Call{Operation: testfs.Store, Data: []byte("store")})
	mapper.RequireBlocked(500 * time.Millisecond)
	fenceLockHolder(t, cluster, "lock")
	mapper.WaitResult()
	testfs.RequireContent(t, cluster.GetMount(1, "data"), "store")
}

func TestHolderOfALockOfAKilledNodeChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	holder, bystander := testfs.StartShell(t, cluster.GetMount(0)), testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`echo saved >"$1/data"; exec 9>"$1/lock"; flock 9`))
	require.Empty(t, bystander.Execute(`exec 8<"$1/data"`))
	for range 2 {
		cluster.GetNode(0).Kill()
		cluster.Up()
		require.Contains(t, holder.Execute(`rm "$1/data"`), "Input/output error")
		require.Empty(t, bystander.Execute(`touch "$1/data"`))
	}
	holder.Execute(`exec 7>&9 9>&-`)
	require.Contains(t, holder.Execute(`rm "$1/data"`), "Input/output error", "with another descriptor")
	holder.Execute(`exec 7>&-`)
	require.Empty(t, holder.Execute(`rm "$1/data"`), "after the close")
}

// checkFormerHolderIsRefused returns a violation if output, that of a former lock holder's change, is not EIO.
func checkFormerHolderIsRefused(t *testing.T, output string) error {
	if output == "" {
		return errors.New("the holder of a lost lock has changed the volume")
	}
	require.Contains(t, output, "Input/output error")
	return nil
}

func TestHolderOfAMappedLockOfAKilledNodeChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "lock"), "x")
	holder := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`exec perl -e '$| = 1; while (<STDIN>) { s/^echo // ? print : eval; print $@ }' "$1"`))
	require.Empty(t, holder.Execute(fmt.Sprintf(
		`open(F, "<$ARGV[0]/lock") or die; flock(F, 2) or die; syscall(%d, 0, 1, 1, 1, fileno(F), 0) != -1 or die; close(F)`, unix.SYS_MMAP)))
	cluster.GetNode(0).Kill()
	cluster.Up()
	knownbug.ExpectFailure(t, checkFormerHolderIsRefused(t, holder.Execute(`mkdir("$ARGV[0]/new") or die $!`)))
}

func startOverlappingNode(t *testing.T, cluster *harness.Cluster, mount string) *harness.Process {
	node := harness.StartProcess(t, nil, "mount", mount, "--dir", cluster.Directory)
	harness.WaitUntil(t, "the node serves", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	return node
}

func TestExitOfAThirdOverlappingNodeKeepsALockValid(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "flock")
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	lockingNode, holder := startOverlappingNode(t, cluster, mount), testfs.StartShell(t, mount)
	require.Empty(t, holder.Execute(`exec 9>"$1/lock"`))
	require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH))
	unrelatedNode := startOverlappingNode(t, cluster, mount)
	require.Empty(t, holder.Execute(`exec 8<"$1"`))
	require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH))
	startOverlappingNode(t, cluster, mount)
	require.Empty(t, holder.Execute(`mkdir "$1/early"; flock 9`))

	unrelatedNode.Kill()
	require.Empty(t, holder.Execute(`mkdir "$1/valid"`))

	lockingNode.Kill()
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY).Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	require.Contains(t, holder.Execute(`mkdir "$1/late"`), "Input/output error")
}

func TestHolderOfAValidLockOfAnOverlappingNodeCanChangeFiles(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "flock")
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	startOverlappingNode(t, cluster, mount)
	holder := testfs.StartShell(t, mount)
	require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
	require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH))
	startOverlappingNode(t, cluster, mount)
	var violation error
	if output := holder.Execute(`mkdir "$1/new"`); output != "" {
		require.Contains(t, output, "Input/output error")
		violation = errors.New(output)
	}
	knownbug.ExpectFailure(t, violation)
}

// changeAfterLossOfOverlappingNode locks a file through a lazily unmounted node, and kills that node if isKilled, or pauses it. Once
// another node has the lock, it returns the output of the former holder's change through a new mount at the same path.
func changeAfterLossOfOverlappingNode(t *testing.T, isKilled bool) string {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "flock")
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	previous, holder := startOverlappingNode(t, cluster, mount), testfs.StartShell(t, mount)
	require.Empty(t, holder.Execute(`exec 9>"$1/lock"`))
	require.NoError(t, unix.Unmount(mount, unix.MNT_DETACH))
	startOverlappingNode(t, cluster, mount)
	require.Empty(t, holder.Execute(`mkdir "$1/early"; flock 9`))
	if isKilled {
		previous.Kill()
	} else {
		previous.Pause()
	}
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY).Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	if !isKilled {
		previous.Resume() // The exit of mkdir flushes descriptor 9.
	}
	return holder.Execute(`mkdir "$1/late"`)
}

func TestHolderOfALockOfAKilledOverlappingNodeChangesNothing(t *testing.T) {
	t.Parallel()
	require.Contains(t, changeAfterLossOfOverlappingNode(t, true), "Input/output error")
}

func TestHolderOfALockOfAFencedOverlappingNodeChangesNothing(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, checkFormerHolderIsRefused(t, changeAfterLossOfOverlappingNode(t, false)))
}

// No request tells the node of a store to a page that another process has made writable.
func TestHolderOfALostLockCannotStoreToAMapping(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	holder.Require(testfs.Call{Operation: testfs.Store, Data: []byte("first")})
	holder.Require(fsyncCall)
	fenceLockHolder(t, cluster, "data")

	other := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	other.Require(testfs.Call{Operation: testfs.Store, Data: []byte("other")})
	hasStored := holder.TryRun(testfs.Call{Operation: testfs.Store, Data: []byte("stale")})
	other.Require(fsyncCall)
	content, err := os.ReadFile(cluster.GetMount(1, "data"))
	require.NoError(t, err)
	var violation error
	if hasStored && string(content) == "stale" {
		violation = errors.New("the store of a process that has lost its lock was saved")
	} else {
		require.Equal(t, "other", string(content))
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
