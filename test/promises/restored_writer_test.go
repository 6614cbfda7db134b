package promises

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func connectToStore(t *testing.T, cluster *harness.Cluster) *kv.Client {
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.GetState().Endpoints, Volume: localcluster.VolumeName})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func waitUntilNoNodeIsAlive(t *testing.T, cluster *harness.Cluster) {
	client := connectToStore(t, cluster)
	harness.WaitUntil(t, "all nodes have lost their leases", func() bool {
		members, err := membership.ListMembers(t.Context(), client)
		return err == nil && !slices.ContainsFunc(members, func(member membership.Member) bool { return member.IsAlive })
	})
}

func TestRestoreMarksAFileWhoseWriterHadLostItsLockToARecall(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	startRecalledWriter := func(name string) *testfs.Process {
		writer := startBufferedWriter(t, cluster.GetMount(0, name))
		require.NoError(t, unix.Chmod(cluster.GetMount(1, name), 0o640))
		return writer
	}
	writer := startRecalledWriter("partial")
	startRecalledWriter("closed").Require(closeCall)
	cluster.Run("snapshot", "create", "recalled").RequireSuccess(t)
	writer.Require(closeCall)
	cluster.GetNode(0).Terminate()
	cluster.GetNode(1).Terminate()
	cluster.Run("snapshot", "restore", "recalled").RequireSuccess(t)
	cluster.Up()
	require.Equal(t, map[string]string{"/partial": "writer-died"}, listLossCauses(t, cluster))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(0, "partial"), cluster.GetMount(0, "published")))
	require.NoError(t, unix.Rename(cluster.GetMount(0, "closed"), cluster.GetMount(0, "published")))
}

func TestRestoreMarksAFileWhoseWriterWasIdle(t *testing.T) {
	t.Parallel()
	const idleLockTimeout = 11 * time.Second
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	writer := startBufferedWriter(t, cluster.GetMount(0, "partial"))
	writer.Require(fsyncCall)
	testfs.WriteFile(t, cluster.GetMount(0, "closed"), "complete")
	time.Sleep(idleLockTimeout)
	cluster.Run("snapshot", "create", "idle").RequireSuccess(t)
	writer.Require(closeCall)
	cluster.GetNode(0).Terminate()
	cluster.Run("snapshot", "restore", "idle").RequireSuccess(t)
	cluster.Up()
	require.Equal(t, map[string]string{"/partial": "writer-died"}, listLossCauses(t, cluster))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(0, "partial"), cluster.GetMount(0, "published")))
}

func TestRestoreMarksNoFileThatWasSyncedBeforeAnEarlierCrash(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	client := connectToStore(t, cluster)
	startBufferedWriter(t, cluster.GetMount(0, "synced")).Require(fsyncCall)
	cluster.GetNode(0).Kill()
	cluster.Up()
	harness.WaitUntil(t, "the killed node is fenced and its keys are swept", func() bool {
		keys, err := client.Read(t.Context(), kv.List(meta.ClassMember.Key()), kv.List(meta.ClassTombstone.Key()))
		return err == nil && len(keys.Results[0].Pairs) == 1 && len(keys.Results[1].Pairs) == 0
	})
	startBufferedWriter(t, cluster.GetMount(0, "open")).Require(fsyncCall)
	cluster.Run("snapshot", "create", "first").RequireSuccess(t)
	runOffline := func(arguments ...string) {
		cluster.Run(arguments...).RequireSuccess(t)
		require.Equal(t, map[string]string{"/open": "writer-died"}, listLossCauses(t, cluster), "after %q", arguments)
		cluster.Up()
	}
	cluster.GetNode(0).Kill()
	waitUntilNoNodeIsAlive(t, cluster)
	runOffline("recover")
	cluster.Run("snapshot", "create", "second").RequireSuccess(t)
	for _, name := range []string{"first", "second"} {
		cluster.GetNode(0).Terminate()
		runOffline("snapshot", "restore", name)
	}
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(0, "open"), cluster.GetMount(0, "published")))
	require.NoError(t, unix.Rename(cluster.GetMount(0, "synced"), cluster.GetMount(0, "published")))
}

// restoreAndListLosses takes a snapshot of a cluster with one node, and returns listLossCauses after its restore.
func restoreAndListLosses(t *testing.T, cluster *harness.Cluster) map[string]string {
	cluster.Run("snapshot", "create", "busy").RequireSuccess(t)
	cluster.GetNode(0).Terminate()
	cluster.Run("snapshot", "restore", "busy").RequireSuccess(t)
	return listLossCauses(t, cluster)
}

// writeThroughChild has a child process write text to file, and exit.
func writeThroughChild(t *testing.T, file *os.File, text string) {
	child := exec.Command("printf", "%s", text)
	child.Stdout = file
	require.NoError(t, child.Run())
}

func closeDuplicate(t *testing.T, file *os.File) {
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, errors.Join(err, unix.Close(duplicate)))
}

func TestRestoreMarksTheOutputsThatWereOpen(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	createFile := func(name string) *os.File {
		return testfs.OpenFile(t, cluster.GetMount(0, name), unix.O_CREAT|unix.O_WRONLY)
	}
	writeThroughChild(t, createFile("unwritten"), "")
	writeThroughChild(t, createFile("written by a child"), "first half")
	parent := createFile("written by the parent")
	testfs.WriteAt(t, parent, 0, []byte("first half"))
	writeThroughChild(t, parent, "")
	expected := map[string]string{"/unwritten": "writer-died", "/written by a child": "writer-died", "/written by the parent": "writer-died"}
	require.Equal(t, expected, restoreAndListLosses(t, cluster))
}

// A shell's redirection closes a duplicate before the first write. A chmod through the other node ends the exclusive lock.
func TestRestoreMarksRedirectedOutputsBeforeTheirFirstWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	redirectOutput := func(name string) *os.File {
		file := testfs.OpenFile(t, cluster.GetMount(0, name), unix.O_CREAT|unix.O_TRUNC|unix.O_WRONLY)
		closeDuplicate(t, file)
		return file
	}
	recallLock := func(name string) { require.NoError(t, os.Chmod(cluster.GetMount(1, name), 0o600)) }
	for _, name := range []string{"lock", "existing", "existing and recalled"} {
		require.NoError(t, os.WriteFile(cluster.GetMount(1, name), []byte("previous result"), 0o644))
	}
	holder := testfs.StartShell(t, cluster.GetMount(0, "lock"))
	require.Empty(t, holder.Execute(`exec 9>"$1"`))
	recallLock("lock")
	require.Empty(t, holder.Execute("flock 9"))

	expected := map[string]string{}
	for _, name := range []string{"existing", "new", "existing and recalled", "new and recalled"} {
		redirectOutput(name)
		expected["/"+name] = "writer-died"
	}
	recallLock("existing and recalled")
	recallLock("new and recalled")
	cluster.GetNode(1).Terminate()
	require.Equal(t, expected, restoreAndListLosses(t, cluster))
}

// runUntilPause runs script with path as $0, and returns when it calls pause, which reports to descriptor 4 and then blocks until the end of the test.
func runUntilPause(t *testing.T, script, path string) {
	shell := exec.Command("sh", "-ec", "exec 4>&1; pause() { echo >&4; read line; }; "+script, path)
	input, inputErr := shell.StdinPipe()
	output, outputErr := shell.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, shell.Start()))
	t.Cleanup(func() { _, _ = input.Close(), shell.Wait() })
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err, script)
}

func TestRestoreMarksAnOutputRightAfterItsWritersExit(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	for name, script := range map[string]string{
		"subshell":           `(env printf half; pause) > "$0"`,
		"append":             `{ env printf half; pause; } >> "$0"`,
		"nested redirection": `{ printf half; echo progress > /dev/null; pause; } > "$0"`,
		"closed":             `(env printf half; env printf half) > "$0"; pause`,
		"renamed":            `(env printf half; env printf half) > "$0.tmp"; mv "$0.tmp" "$0"; pause`,
	} {
		runUntilPause(t, script, cluster.GetMount(0, name))
	}
	writeThroughChild(t, testfs.OpenFile(t, cluster.GetMount(0, "output"), unix.O_CREAT|unix.O_WRONLY), "first half")
	expected := map[string]string{"/subshell": "writer-died", "/append": "writer-died", "/nested redirection": "writer-died", "/output": "writer-died"}
	require.Equal(t, expected, restoreAndListLosses(t, cluster))
}

// The kernel sends the same requests as for a create, write and last close, except for the asynchronous RELEASE.
func TestRestoreMarksAnOutputRightAfterTheCloseOfADuplicate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	file := testfs.OpenFile(t, cluster.GetMount(0, "output"), unix.O_CREAT|unix.O_WRONLY)
	testfs.WriteAt(t, file, 0, []byte("first half"))
	closeDuplicate(t, file)
	require.Equal(t, map[string]string{"/output": "writer-died"}, restoreAndListLosses(t, cluster))
}

func TestRestoreMarksAnOpenOutputOfAKilledNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	writeThroughChild(t, testfs.OpenFile(t, cluster.GetMount(0, "output"), unix.O_CREAT|unix.O_WRONLY), "first half")
	cluster.GetNode(0).Kill()
	waitUntilNoNodeIsAlive(t, cluster)
	cluster.Run("snapshot", "create", "killed").RequireSuccess(t)
	cluster.Run("snapshot", "restore", "killed").RequireSuccess(t)
	require.Equal(t, map[string]string{"/output": "writer-died"}, listLossCauses(t, cluster))
}

// Node 0 dies between the last FLUSH and the RELEASE.
func TestRestoreMarksNoClosedOutputOfAKilledNode(t *testing.T) {
	t.Parallel()
	hookDirectory := t.TempDir()
	hookPath := filepath.Join(hookDirectory, "all", string(hook.BeforeHandleClose))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o755))
	testfs.WriteFile(t, hookPath, "block")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	require.NoError(t, exec.Command("sh", "-ec", `echo complete > "$0"`, cluster.GetMount(0, "temporary")).Run())
	cluster.GetNode(0).Kill()
	require.NoError(t, os.Remove(hookPath))
	require.NoError(t, unix.Rename(cluster.GetMount(1, "temporary"), cluster.GetMount(1, "output")))
	cluster.Run("snapshot", "create", "killed").RequireSuccess(t)
	cluster.GetNode(1).Terminate()
	waitUntilNoNodeIsAlive(t, cluster)
	cluster.Run("snapshot", "restore", "killed").RequireSuccess(t)
	require.Empty(t, listLossCauses(t, cluster))
}

// A second open of the file hides the last close from node 0, which dies after the rename and before it has processed the RELEASE.
func TestCrashMarksNoRenamedOutputThatWasOpenTwice(t *testing.T) {
	t.Parallel()
	hookDirectory := t.TempDir()
	hookPath := filepath.Join(hookDirectory, "all", string(hook.BeforeHandleClose))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o755))
	testfs.WriteFile(t, hookPath, "block")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	const script = `exec 3> "$0" 4<> "$0"; echo complete >&3; exec 3>&- 4>&-; mv "$0" "$1"`
	require.NoError(t, exec.Command("sh", "-ec", script, cluster.GetMount(0, "temporary"), cluster.GetMount(0, "output")).Run())
	cluster.GetNode(0).Kill()
	require.NoError(t, os.Remove(hookPath))
	require.NoError(t, unix.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "accepted")))
	testfs.RequireContent(t, cluster.GetMount(1, "accepted"), "complete\n")
}
