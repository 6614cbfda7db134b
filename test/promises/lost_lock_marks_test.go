package promises

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// requireLossCauses waits for as many marks as expected has, because a node stores some in the background after its rejoin.
func requireLossCauses(t *testing.T, cluster *harness.Cluster, expected map[string]string) {
	t.Helper()
	harness.WaitUntil(t, "the marks are stored", func() bool { return len(listLossCauses(t, cluster)) >= len(expected) })
	require.Equal(t, expected, listLossCauses(t, cluster))
}

func TestWriteAfterALostLockMarksALogWithUnsyncedWrites(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holders := map[string]*testfs.Process{}
	for _, name := range []string{"unsynced", "synced", "rewritten"} {
		testfs.WriteFile(t, cluster.GetMount(0, name), "saved")
		holder := testfs.OpenInProcess(t, cluster.GetMount(0, name+".lock"), unix.O_CREAT|unix.O_RDONLY)
		holder.Require(flockCall)
		holder.Require(testfs.Call{Operation: testfs.Open, Path: cluster.GetMount(0, name), Flags: unix.O_WRONLY | unix.O_APPEND})
		holder.Require(newWriteCall([]byte("first")))
		testfs.RequireContent(t, cluster.GetMount(0, name), "savedfirst")
		require.NoError(t, unix.Chmod(cluster.GetMount(1, name), 0o600), "the recall that publishes the write")
		holders[name] = holder
	}
	holders["synced"].Require(fsyncCall)
	pauseLockHolder(t, cluster, "unsynced.lock")
	testfs.WriteFile(t, cluster.GetMount(1, "rewritten"), "complete")
	for _, holder := range holders {
		holder.Start(newWriteCall([]byte("refused")))
		holder.RequireBlocked(100 * time.Millisecond)
	}
	resumeUntilReleased(t, cluster, cluster.GetMount(0))
	for _, holder := range holders {
		holder.RequireKilled()
	}
	requireLossCauses(t, cluster, map[string]string{"/unsynced": "writer-died"})
	testfs.RequireContent(t, cluster.GetMount(1, "synced"), "savedfirst")
	testfs.RequireContent(t, cluster.GetMount(1, "rewritten"), "complete")
}

// The holder's exit closes the log, which must not finish it.
func TestWriteAfterALostLockMarksALogWithoutUnsyncedWrites(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		holder := testfs.StartShell(t, cluster.GetMount(0))
		require.Empty(t, holder.Execute(`cd "$1"; echo saved >log; exec 8>>log 9>lock; flock 9`))
		loseLocks()
		holder.RequireKilled()
		require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "log"), cluster.GetMount(1, "published")))
		require.Equal(t, map[string]string{"/log": "writer-died"}, listLossCauses(t, cluster))
	})
}

// The holder is killed, so the writer is its parent, which shares the descriptors.
func TestWriteAfterALostLockFailsItsDescriptorAndMarksOnlyAnOutput(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "existing"), "saved")
	testfs.WriteFile(t, cluster.GetMount(1, "log"), "saved")
	parent := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, parent.Execute(`cd "$1"; exec 5<>existing 6>output 7>rewritten 8>>log
		coproc flock lock bash -c 'echo first >&6; echo first >&7; sync output rewritten; echo; read'; read <&${COPROC[0]}; child=$COPROC_PID`))
	fenceLockHolder(t, cluster, "lock")
	require.Regexp(t, "status 137$", parent.Execute(`wait $child; echo status $?`))
	testfs.WriteFile(t, cluster.GetMount(1, "rewritten"), "complete")

	for attempt := range 2 {
		for _, write := range []string{"echo lost >&6", "echo lost >&7", "echo lost >&8"} {
			require.Contains(t, parent.Execute(write), "Input/output error", "attempt %d of %s", attempt, write)
		}
		require.Empty(t, parent.Execute(fmt.Sprint("mkdir directory", attempt)))
	}
	parent.Execute("exec 5>&- 6>&- 7>&- 8>&-")
	requireLossCauses(t, cluster, map[string]string{"/output": "writer-died", "/log": "writer-died"})
	require.Equal(t, unix.EIO, unix.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "published")))
	testfs.RequireContent(t, cluster.GetMount(1, "rewritten"), "complete")
}

// Both connections are idle and have no lock. One descends from the holder, but does not inherit its lock.
func TestSQLiteConnectionOutlivesAnotherLostLock(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock", "sqlite3")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	const connect = `coproc { exec sqlite3 database 2>&1 9>&-; }
		run_statement() { printf '%s\n.print end\n' "$1" >&${COPROC[1]}; while read -r line <&${COPROC[0]} && [[ $line != end ]]; do echo "$line"; done; }
		run_statement 'pragma journal_mode=memory;'`
	holder, bystander := testfs.StartShell(t, cluster.GetMount(0)), testfs.StartShell(t, cluster.GetMount(0))
	require.Equal(t, "memory", holder.Execute(`cd "$1"; exec 9>lock; flock 9; `+connect))
	require.Empty(t, holder.Execute(`run_statement 'create table t(k); insert into t values (1);'`))
	descendantID := holder.Execute(`echo $COPROC_PID`)
	descendant := observeProcess(t, descendantID)
	testfs.OpenFile(t, "/proc/"+descendantID+"/fd/0", unix.O_WRONLY) // The holder's death would otherwise end its input.
	require.Equal(t, "memory", bystander.Execute(`cd "$1"; `+connect))
	require.Empty(t, bystander.Execute(`run_statement 'insert into t values (2);'`))

	fenceLockHolder(t, cluster, "lock")
	holder.RequireKilled()
	harness.WaitUntil(t, "the exit of the holder's SQLite", descendant.hasExited)
	require.Equal(t, "1\n2\n3", bystander.Execute(`run_statement 'insert into t values (3); select k from t;'`))
	require.Contains(t, listKilledProcesses(cluster), descendantID)
	require.Empty(t, listLossCauses(t, cluster))
}

// The fence spares a holder that the node cannot prove, so the next node at the mount point must refuse it too.
func TestRestartRefusesTheHolderOfALockThatWasLostInAFence(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster, report := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), t.TempDir()+"/report"
	fenceAndRestart := func() {
		fenceLockHolder(t, cluster, "lock")
		cluster.GetNode(0).Terminate()
		cluster.Up()
	}
	runUnprovenHolder(t, cluster, fenceAndRestart, lockThroughMapping,
		`$created = mkdir("$ARGV[0]/new") ? 0 : 0 + $!; open(R, ">", "`+report+`"); print R $created; close R`)
	require.Equal(t, fmt.Sprint(int(unix.EIO)), testfs.ReadText(t, report))
	require.Equal(t, unix.ENOENT, unix.Access(cluster.GetMount(1, "new"), unix.F_OK))
}

// No lock of the syncing process hides the loss. An output fails each fsync, and any other file fails the first.
func TestWritableDescriptorReportsALossInAFence(t *testing.T) {
	t.Parallel()
	const sqliteLockOffset, sqliteLockBytes = 1 << 30, 512
	cases := []struct {
		name          string
		locksItself   bool
		start, length int64
	}{
		{"/SQLite's lock of another file", false, sqliteLockOffset, sqliteLockBytes},
		{"/lock of another file", false, 0, 0},
		{"/lock of the file", true, 0, 0},
		{"/SQLite's lock of the file", true, sqliteLockOffset, sqliteLockBytes},
	}
	flagsByName := map[string]int{}
	for _, c := range cases {
		flagsByName[c.name], flagsByName[c.name+".output"] = unix.O_RDWR, unix.O_WRONLY
	}
	a, b := startClusterWithFencedWriters(t, flagsByName)
	testfs.WriteFile(t, b+"/database", "")
	for _, c := range cases {
		for name, expectedLaterErr := range map[string]error{c.name: nil, c.name + ".output": unix.EIO} {
			lockedName := "/database"
			if c.locksItself {
				lockedName = name
			}
			locked := testfs.OpenFile(t, b+lockedName, unix.O_RDWR)
			require.NoError(t, unix.FcntlFlock(locked.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: c.start, Len: c.length}))
			require.ErrorIs(t, testfs.OpenFile(t, b+name, unix.O_RDWR).Sync(), unix.EIO, name)
			for _, mount := range []string{a, b} {
				require.ErrorIs(t, testfs.OpenFile(t, mount+name, unix.O_RDWR).Sync(), expectedLaterErr, name)
				reader, err := os.Open(mount + name) // The open fails for an output without saved bytes.
				if err == nil {
					err = reader.Sync()
					_ = reader.Close()
				}
				require.ErrorIs(t, err, unix.EIO, name)
			}
			require.NoError(t, locked.Close())
		}
	}
}
