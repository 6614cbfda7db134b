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

// validityTimeout exceeds the time after which a node knows that it has no quorum.
const validityTimeout = 2500 * time.Millisecond

// A pending readahead has the file's last reference, so the kernel sends the RELEASE from the node's reply, while
// the FLUSH of the killed process still waits behind other abandoned requests.
func TestReleaseFollowsTheFlushOfAKilledCaller(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	const fileCount = 50
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "lock"), "old")
	for index := range fileCount + 1 {
		testfs.WriteFile(t, cluster.GetMount(1, fmt.Sprint(index)), "old")
	}
	holder := testfs.StartShell(t, cluster.GetMount(0), fmt.Sprint(fileCount), fmt.Sprint(unix.SYS_FADVISE64), fmt.Sprint(unix.FADV_WILLNEED))
	require.Equal(t, "ready", holder.Execute(`cd "$1"; coproc perl -e '$| = 1; open(L, "<", "lock"); flock(L, 2); open(S, "+<", 0);
		for (1 .. $ARGV[0]) { open($files[$_], "+<", $_) } syswrite($files[$_], "new") for 1 .. $ARGV[0]; print "ready\n"; <STDIN>;
		syscall($ARGV[1] + 0, fileno(L), 0, 0, $ARGV[2] + 0); chmod(0600, *S); sleep' "${@:2}"; head -n 1 <&"${COPROC[0]}"`))
	successor, reader := testfs.OpenInProcess(t, cluster.GetMount(1, "lock"), unix.O_RDONLY), testfs.OpenInProcess(t, cluster.GetMount(1, fmt.Sprint(fileCount)), unix.O_RDONLY)
	successor.Start(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})

	replica := cluster.GetReplica(0)
	replica.Pause()
	holder.Execute(`echo >&"${COPROC[1]}"`)
	time.Sleep(validityTimeout)
	holder.Execute(`kill -9 "$COPROC_PID"; wait`)
	replica.Resume()
	require.Zero(t, successor.WaitResult().Errno)
	require.Equal(t, "new", string(reader.Require(readCall).Data), "the killed holder's last file, under the next lock")
	testfs.WaitForService(t, cluster.GetMount(0))
}

// The abandoned FLUSH of each appender waits for the next holder of the kernel's lock of the log, whose WRITE waits for that FLUSH.
func TestKilledAppendersDoNotBlockTheMount(t *testing.T) {
	t.Parallel()
	const killedCount = 2
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "log"), "")
	reader := testfs.StartShell(t, cluster.GetMount(0))
	require.Empty(t, reader.Execute(`cd "$1"; exec 8<log 9>other`))
	var appenders []*testfs.Process
	for _, nodeIndex := range []int{0, 0, 0, 1} {
		appenders = append(appenders, testfs.OpenInProcess(t, cluster.GetMount(nodeIndex, "log"), unix.O_WRONLY|unix.O_APPEND))
	}
	record, survivor := newWriteCall([]byte("record\n")), appenders[killedCount]
	for _, appender := range appenders {
		appender.Require(record)
		appender.Require(fsyncCall)
	}
	require.Empty(t, reader.Execute(`touch - >&8; sleep 2.5; touch - >&8`))

	replica := cluster.GetReplica(0)
	replica.Pause()
	reader.Execute(`touch - >&9 &`)
	time.Sleep(validityTimeout)
	for _, appender := range appenders[:killedCount] {
		appender.Kill()
	}
	survivor.Start(record)
	time.Sleep(200 * time.Millisecond)
	replica.Resume()
	start := time.Now()
	require.NoError(t, os.Mkdir(cluster.GetMount(0, "unrelated"), 0o755))
	require.Less(t, time.Since(start), takeoverLimit)
	require.Zero(t, survivor.WaitResult().Errno)
}
