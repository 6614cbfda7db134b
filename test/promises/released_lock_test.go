package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// lockScriptFormat runs the Perl code at %s, and then becomes a shell that has the file $1 open as FIRST and SECOND.
// lock_byte takes a descriptor, the type of an fcntl lock and an offset.
const lockScriptFormat = `exec perl -MFcntl=:DEFAULT,:flock -e '$^F = 255;
	sub lock_byte { fcntl($_[0], F_SETLK, my $range = pack("ssx4qqx8", $_[1], 0, $_[2], 1)) or die $! }
	open(FIRST, "+>>", $ARGV[0]) and open(SECOND, "+>>", $ARGV[0]) or die $!; %s; exec "bash", "-s", "--", @ARGV' "$1"`

func TestCrashKillsOnlyProcessesThatHeldALock(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	const unlock = `flock(FIRST, LOCK_EX) and flock(FIRST, LOCK_UN) or die $!`
	const lockTwoBytes = `lock_byte(*FIRST, F_WRLCK, 0); lock_byte(*FIRST, F_WRLCK, 1); `
	cases := []struct {
		name, script string
		isHolder     bool
	}{
		{"unlocked", unlock, false},
		{"refused", `flock(FIRST, LOCK_EX | LOCK_NB) and die "granted"`, false},
		{"unlocked through another descriptor", `lock_byte(*FIRST, F_WRLCK, 0); lock_byte(*SECOND, F_UNLCK, 0)`, false},
		{"unlocked by a close", lockTwoBytes + `close(SECOND)`, false},
		{"locked again", unlock + `; flock(FIRST, LOCK_EX) or die $!`, true},
		{"partly unlocked", lockTwoBytes + `lock_byte(*FIRST, F_UNLCK, 0)`, true},
		{"converted through another descriptor", `lock_byte(*FIRST, F_WRLCK, 0); lock_byte(*SECOND, F_RDLCK, 0)`, true},
	}
	require.Empty(t, testfs.StartShell(t, cluster.GetMount(1, "refused")).Execute(fmt.Sprintf(lockScriptFormat, `flock(FIRST, LOCK_EX) or die $!`)))
	shells := make([]*testfs.Interpreter, len(cases))
	for index, c := range cases {
		shells[index] = testfs.StartShell(t, cluster.GetMount(0, c.name))
		require.Empty(t, shells[index].Execute(fmt.Sprintf(lockScriptFormat, c.script)), c.name)
	}
	cluster.GetNode(0).Kill()
	cluster.Up()
	for index, c := range cases {
		if c.isHolder {
			shells[index].RequireKilled()
		} else {
			assert.Equal(t, "created", shells[index].Execute(`mkdir "$1.new" && echo created`), c.name)
		}
	}
}

// The history checker cannot tell a waiter from a holder whose grant was on its way, so it accepts the death of either.
func TestWaiterForALostLockIsNotKilled(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		holder := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_CREAT|unix.O_RDONLY)
		holder.Require(flockCall)
		testfs.OpenInProcess(t, cluster.GetMount(1, "remote"), unix.O_CREAT|unix.O_RDONLY).Require(flockCall)
		var waiters []*testfs.Process
		for _, name := range []string{"lock", "remote"} {
			waiter := testfs.OpenInProcess(t, cluster.GetMount(0, name), unix.O_RDONLY)
			waiter.Start(flockCall)
			waiter.RequireBlocked(200 * time.Millisecond)
			waiters = append(waiters, waiter)
		}
		loseLocks()
		holder.RequireKilled()
		for index, waiter := range waiters {
			require.NotZero(t, waiter.WaitResult().Errno, "the flock of waiter %d", index)
			waiter.Require(testfs.Call{Operation: testfs.Mkdir, Path: cluster.GetMount(0, fmt.Sprint(index))})
		}
		require.Equal(t, []string{fmt.Sprint(holder.GetPID())}, listKilledProcesses(cluster))
	})
}
