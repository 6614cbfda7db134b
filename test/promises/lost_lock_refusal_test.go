package promises

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestWriteAfterALostLockMarksALogWithUnsyncedWrites(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holders := map[string]*testfs.Process{}
	for _, name := range []string{"unsynced", "synced", "rewritten"} {
		testfs.WriteFile(t, cluster.GetMount(0, name), "saved")
		holder := testfs.OpenInProcess(t, cluster.GetMount(0, name+".lock"), unix.O_CREAT|unix.O_RDONLY)
		holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
		holder.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, name), Flags: unix.O_WRONLY | unix.O_APPEND})
		holder.Require(newWriteCall([]byte("first")))
		testfs.RequireContent(t, cluster.GetMount(0, name), "savedfirst")
		require.NoError(t, unix.Chmod(cluster.GetMount(1, name), 0o600), "the recall that publishes the write")
		holders[name] = holder
	}
	holders["synced"].Require(fsyncCall)
	fenceLockHolder(t, cluster, "unsynced.lock")
	testfs.WriteFile(t, cluster.GetMount(1, "rewritten"), "complete")
	for _, holder := range holders {
		holder.RequireErrno(unix.EIO, newWriteCall([]byte("refused")))
		holder.RequireErrno(unix.EIO, closeCall)
	}
	require.Equal(t, map[string]string{"/unsynced": "writes-lost"}, listLossCauses(t, cluster))
}

func TestWriteAfterALostLockMarksALogWithoutUnsyncedWrites(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`cd "$1"; echo saved >log; exec 8>>log 9>lock; flock 9`))
	fenceLockHolder(t, cluster, "lock")
	require.Contains(t, holder.Execute("echo refused >&8; exec 8>&- 9>&-"), "Input/output error")
	var violation error
	if err := unix.Rename(cluster.GetMount(1, "log"), cluster.GetMount(1, "published")); err == nil {
		violation = errors.New("the rename of a file that lacks a refused write succeeded")
	} else {
		require.Equal(t, unix.EIO, err)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestSQLiteConnectionOutlivesAnotherLostLock(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock", "sqlite3")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	shell := testfs.StartShell(t, cluster.GetMount(0))
	// SQLite descends from the shell, but does not inherit its lock.
	require.Equal(t, "memory", shell.Execute(`cd "$1"; exec 9>lock; flock 9; coproc { exec sqlite3 database 2>&1 9>&-; }
		run_statement() { printf '%s\n.print end\n' "$1" >&${COPROC[1]}; while read -r line <&${COPROC[0]} && [[ $line != end ]]; do echo "$line"; done; }
		run_statement 'pragma journal_mode=memory; create table t(k); insert into t values (1);'`))
	fenceLockHolder(t, cluster, "lock")
	require.Contains(t, shell.Execute(`run_statement 'insert into t values (2);'`), "disk I/O error")
	shell.Execute("exec 9>&-")
	require.Equal(t, "1\n3", shell.Execute(`run_statement 'insert into t values (3); select k from t;'`))
	require.Empty(t, listLossCauses(t, cluster))
}

func TestParentWritesToAnOutputThatItSharesWithAFormerHolder(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	parent := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, parent.Execute(`cd "$1"; exec 6>log; coproc flock lock bash -c 'echo; read; echo child >&6'; read <&${COPROC[0]}`))
	fenceLockHolder(t, cluster, "lock")
	require.Contains(t, parent.Execute(`child=$COPROC_PID; echo >&${COPROC[1]}; wait $child`), "Input/output error")
	var violation error
	if output := parent.Execute("echo parent >&6"); output != "" {
		require.Contains(t, output, "Input/output error")
		violation = fmt.Errorf("the write of a process without a lock failed: %s", output)
	}
	knownbug.ExpectFailure(t, violation)
}
