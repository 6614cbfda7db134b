package promises

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestCleanStopMarksOnlyOpenUnsyncedOutputs(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock", "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	startWriter := func(name string, flags int) *testfs.Process {
		writer := testfs.OpenInProcess(t, cluster.GetMount(0, name), unix.O_CREAT|flags)
		writer.Require(newWriteCall([]byte("first")))
		return writer
	}
	startWriter("unsynced", unix.O_WRONLY)
	startWriter("recalled", unix.O_RDWR)
	require.NoError(t, os.Chmod(cluster.GetMount(1, "recalled"), 0o600))
	startWriter("synced", unix.O_WRONLY).Require(fsyncCall)
	startWriter("closed", unix.O_WRONLY).Require(closeCall)
	startWriter("synchronous", unix.O_WRONLY|unix.O_DSYNC)
	startWriter("log", unix.O_WRONLY|unix.O_APPEND)
	startWriter("synced-by-path", unix.O_WRONLY)
	testfs.WriteFile(t, cluster.GetMount(0, "updated"), "saved")
	startWriter("updated", unix.O_RDWR)
	require.Empty(t, testfs.StartShell(t, cluster.GetMount(0)).Execute(`cd "$1"; sync synced-by-path
		exec 6>redirected 7>closed-by-writer 8>>empty-log 9>lock; flock 9; echo complete >&7
		read < <(exec perl -e '$^F = 99; open(F, ">parent"); syswrite(F, "first"); system("true"); syswrite(STDOUT, "\n"); sleep 1 while getppid() == $ARGV[0]' $$ 2>&-)
		: >empty`))

	cluster.GetNode(0).Terminate()
	expected := map[string]string{"/unsynced": "writer-died", "/recalled": "writer-died", "/redirected": "writer-died", "/parent": "writer-died"}
	for _, name := range []string{"/log", "/updated", "/closed-by-writer", "/empty-log", "/synced-by-path"} {
		expected[name] = "writer-died"
	}
	require.Equal(t, expected, listLossCauses(t, cluster))
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "unsynced"), cluster.GetMount(1, "published")))
	requireIncompleteContent(t, cluster.GetMount(1, "unsynced"), "", "first")
	requireIncompleteContent(t, cluster.GetMount(1, "closed-by-writer"), "complete\n", "complete\n")
}

func TestCleanStopMarksNoIdleSQLiteFile(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "sqlite3")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for _, mode := range []string{"delete", "persist", "memory", "wal"} {
		for name, ending := range map[string]string{"idle": "", "transaction": "begin; insert into t values (randomblob(100000));"} {
			connection := testfs.StartSQLite(t, cluster.GetMount(0, mode+"-"+name))
			require.Equal(t, mode, connection.Execute("pragma synchronous=off; pragma cache_size=1; pragma journal_mode="+mode+"; create table t(k);"+ending))
		}
	}
	cluster.GetNode(0).Terminate()
	changedInTransactions := []string{
		"/delete-transaction", "/delete-transaction-journal", "/persist-transaction", "/persist-transaction-journal", "/memory-transaction", "/wal-transaction-wal",
	}
	require.ElementsMatch(t, changedInTransactions, slices.Collect(maps.Keys(listLossCauses(t, cluster))))
	for _, mode := range []string{"delete", "persist", "wal"} {
		require.Equal(t, "ok\n0", testfs.StartSQLite(t, cluster.GetMount(1, mode+"-transaction")).Execute("pragma integrity_check; select count(*) from t;"), mode)
	}
}

func TestWriteDuringACleanStopMarksASyncedOutput(t *testing.T) {
	t.Parallel()
	hookPath := filepath.Join(t.TempDir(), "all", string(hook.BeforeDiskWrite))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o755))
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + filepath.Dir(filepath.Dir(hookPath))}})
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "output"), unix.O_CREAT|unix.O_RDWR)
	writer.Require(newWriteCall([]byte("first")))
	writer.Require(fsyncCall)
	testfs.WriteFile(t, hookPath, "block")
	t.Cleanup(func() { _ = os.Remove(hookPath) })
	// The publication of this file delays the node's exit.
	testfs.OpenInProcess(t, cluster.GetMount(0, "log"), unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND).Require(newWriteCall([]byte("record")))

	require.NoError(t, cluster.GetNode(0).Signal(syscall.SIGTERM))
	harness.WaitUntil(t, "the refusal of requests", func() bool { return writer.Run(testfs.Call{Operation: testfs.Read}).Errno == unix.ENOTCONN })
	writer.RequireErrno(unix.ENOTCONN, newWriteCall([]byte("refused")))
	writer.Require(closeCall)
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "published")))
}

// The rule sees only the descriptor.
func TestCleanStopMarksCompleteFilesThatAreUnfinished(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for _, name := range []string{"rewritten-remotely", "rewritten-locally", "synced-remotely", "temporary"} {
		startBufferedWriter(t, cluster.GetMount(0, name))
	}
	testfs.WriteFile(t, cluster.GetMount(1, "rewritten-remotely"), "complete")
	writer := startBufferedWriter(t, cluster.GetMount(0, "continued"))
	testfs.WriteFile(t, cluster.GetMount(1, "continued"), "complete")
	writer.Require(newWriteCall([]byte("more")))
	testfs.WriteFile(t, cluster.GetMount(0, "rewritten-locally"), "complete")
	testfs.OpenInProcess(t, cluster.GetMount(1, "synced-remotely"), unix.O_RDONLY).Require(fsyncCall)
	require.NoError(t, unix.Rename(cluster.GetMount(0, "temporary"), cluster.GetMount(0, "renamed")))
	daemon := testfs.OpenInProcess(t, cluster.GetMount(0, "pid"), unix.O_CREAT|unix.O_RDWR)
	daemon.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	daemon.Require(newWriteCall([]byte("1\n")))
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_CREAT|unix.O_WRONLY|unix.O_TRUNC)

	cluster.GetNode(0).Terminate()
	causes := listLossCauses(t, cluster)
	// The truncation has removed the idle writer's entry, which its node restores once it reads the inode again.
	if _, isMarked := causes["/rewritten-remotely"]; isMarked {
		requireIncompleteContent(t, cluster.GetMount(1, "rewritten-remotely"), "complete", "complete")
		delete(causes, "/rewritten-remotely")
	} else {
		testfs.RequireContent(t, cluster.GetMount(1, "rewritten-remotely"), "complete")
	}
	require.ElementsMatch(t, []string{"/continued", "/rewritten-locally", "/synced-remotely", "/renamed", "/pid", "/lock"}, slices.Collect(maps.Keys(causes)))
	requireIncompleteContent(t, cluster.GetMount(1, "synced-remotely"), "buffered", "buffered")
}

func TestCleanStopMarksOutputsThatAreOpenForReadingAndWriting(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.OpenInProcess(t, cluster.GetMount(0, "empty"), unix.O_CREAT|unix.O_EXCL|unix.O_RDWR)
	mapper := testfs.OpenInProcess(t, cluster.GetMount(0, "mapped"), unix.O_CREAT|unix.O_EXCL|unix.O_RDWR)
	require.NoError(t, unix.Truncate(cluster.GetMount(0, "mapped"), 100))
	mapper.Require(testfs.Call{Operation: testfs.Store, Data: []byte("first")})
	testfs.WriteFile(t, cluster.GetMount(0, "updated"), "the earlier version")
	startBufferedWriter(t, cluster.GetMount(0, "updated"))

	cluster.GetNode(0).Terminate()
	for _, name := range []string{"empty", "mapped", "updated"} {
		require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, name), cluster.GetMount(1, "published")), name)
	}
}
