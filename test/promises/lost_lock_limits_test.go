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

// Nothing in /proc tells which of the file's two descriptions the orphan's mapping keeps.
func TestHeirOfAMappedLockBesideAReaderChangesNothing(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		report := t.TempDir() + "/report"
		runUnprovenHolder(t, cluster, loseLocks, "", `$created = mkdir("$ARGV[0]/new") ? 0 : 0 + $!; $opened = open(W, "+<", "$ARGV[0]/lock") ? 0 : 0 + $!; `+
			`open(R, ">", "`+report+`"); print R "$created $opened"; close R`)
		require.Equal(t, fmt.Sprintf("%d %d", unix.EIO, unix.EIO), testfs.ReadText(t, report))
		require.Equal(t, unix.ENOENT, unix.Access(cluster.GetMount(1, "new"), unix.F_OK))
	})
}

func TestHeirOfAMappedLockBesideAReaderCannotStoreToAMapping(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
	runUnprovenHolder(t, cluster, func() { fenceLockHolder(t, cluster, "lock") },
		fmt.Sprintf(`open(D, "+<$ARGV[0]/data") or die; $address = syscall(%d, 0, 5, 3, 1, fileno(D), 0); close(D); `, unix.SYS_MMAP),
		fmt.Sprintf(`pipe(R, W); syswrite(W, "stale"); syscall(%d, fileno(R), $address, 5)`, unix.SYS_READ))
	var violation error
	if content := testfs.ReadText(t, cluster.GetMount(1, "data")); content == "stale" {
		violation = errors.New("the store of a process that has lost its lock was saved")
	} else {
		require.Equal(t, "saved", content)
	}
	knownbug.ExpectViolation(t, "L6", "was saved", violation)
}

// runUnprovenHolder returns once an orphan, which keeps a lock only through a mapping, has run the Perl code action after the loss of
// that lock. Its parent runs preparation.
func runUnprovenHolder(t *testing.T, cluster *harness.Cluster, loseLocks func(), preparation, action string) {
	fifo := t.TempDir() + "/fifo"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	trigger := testfs.OpenFile(t, fifo, unix.O_RDWR)
	testfs.WriteFile(t, cluster.GetMount(1, "lock"), "x")
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY)
	heir := observeProcess(t, startPerlInterpreter(t, cluster.GetMount(0)).Execute(`if (!fork) { `+preparation+
		fmt.Sprintf(mapAndCloseFormat, "lock", "flock(F, LOCK_EX) or die")+
		`; if ($child = fork) { print "$child\n" } else { open(T, "<", "`+fifo+`"); <T>; `+action+` } exec "true" } wait`))
	loseLocks()
	require.NoError(t, unix.Mkdir(cluster.GetMount(0, "beside"), 0o755), "a process without the mapping was refused")
	_, err := trigger.WriteString("\n")
	require.NoError(t, err)
	harness.WaitUntil(t, "the exit of the heir", heir.hasExited)
}

func TestHolderOfALockOfAPausedOverlappingNodeCannotStoreToAMapping(t *testing.T) {
	t.Parallel()
	cluster, mount, previous, holder := startHolderOfOverlappingNode(t, false)
	testfs.WriteFile(t, cluster.GetMount(0, "data"), "saved")
	holder.Require(testfs.Call{Operation: testfs.Open, Path: mount + "/data", Flags: unix.O_RDWR})
	holder.Require(testfs.Call{Operation: testfs.Store, Data: []byte("first")})
	previous.Pause()
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY).Require(flockCall)
	holder.TryRun(testfs.Call{Operation: testfs.Store, Data: []byte("stale")})
	previous.Resume()
	holder.RequireKilled()
	var violation error
	if content := testfs.ReadText(t, cluster.GetMount(0, "data")); content == "stale" {
		violation = errors.New("the store of a process that has lost its lock was saved")
	} else {
		require.Equal(t, "first", content)
	}
	knownbug.ExpectViolation(t, "L7", "was saved", violation)
}
