package promises

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var lockThroughMapping = fmt.Sprintf(mapAndCloseFormat, "lock", "flock(F, LOCK_EX) or die")

// Nothing in /proc tells which of the file's two descriptions the orphan's mapping keeps.
func TestHeirOfAMappedLockBesideAReaderChangesNothing(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		report := t.TempDir() + "/report"
		runUnprovenHolder(t, cluster, loseLocks, lockThroughMapping, `$created = mkdir("$ARGV[0]/new") ? 0 : 0 + $!; $opened = open(W, "+<", "$ARGV[0]/lock") ? 0 : 0 + $!; `+
			`open(R, ">", "`+report+`"); print R "$created $opened"; close R`)
		require.Equal(t, fmt.Sprintf("%d %d", unix.EIO, unix.EIO), testfs.ReadText(t, report))
		require.Equal(t, unix.ENOENT, unix.Access(cluster.GetMount(1, "new"), unix.F_OK))
	})
}

func TestHeirOfAMappedLockBesideAReaderCannotStoreToAMapping(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	const open = `open(D, "+<$ARGV[0]/data") or die; `
	mapFile := func(protection int) string {
		return fmt.Sprintf(`$address = syscall(%d, 0, 5, %d, 1, fileno(D), 0); close(D); `, unix.SYS_MMAP, protection)
	}
	store := fmt.Sprintf(`pipe(R, W); syswrite(W, "stale"); syscall(%d, fileno(R), $address, 5)`, unix.SYS_READ)
	for name, steps := range map[string][2]string{
		"mapping":           {open + mapFile(unix.PROT_READ|unix.PROT_WRITE), store},
		"read-only mapping": {open + mapFile(unix.PROT_READ), fmt.Sprintf(`syscall(%d, $address, 5, 3); `, unix.SYS_MPROTECT) + store},
		"descriptor":        {open, mapFile(unix.PROT_READ|unix.PROT_WRITE) + store},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
			testfs.WriteFile(t, cluster.GetMount(1, "lock"), "x")
			reader, writer := startPerlInterpreter(t, cluster.GetMount(0)), startPerlInterpreter(t, cluster.GetMount(0))
			require.Empty(t, reader.Execute(fmt.Sprintf(mapAndCloseFormat, "lock", "")+`; open(D, "<$ARGV[0]/data") or die; `+mapFile(unix.PROT_READ)))
			require.Empty(t, writer.Execute(open+mapFile(unix.PROT_READ|unix.PROT_WRITE)))
			runUnprovenHolder(t, cluster, func() { fenceLockHolder(t, cluster, "lock") }, steps[0]+lockThroughMapping, steps[1])
			testfs.RequireContent(t, cluster.GetMount(1, "data"), "saved")
			require.Len(t, listKilledProcesses(cluster), 1)
			require.Equal(t, "1", reader.Execute(`print mkdir("$ARGV[0]/reader"), "\n"`))
			require.Equal(t, "1", writer.Execute(`print mkdir("$ARGV[0]/writer"), "\n"`))
		})
	}
}

// The release of the locked description shows that its only holder was the killed one.
func TestMapperOfALockedFileIsSparedAfterTheExitOfItsHolder(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		testfs.WriteFile(t, cluster.GetMount(1, "lock"), "x")
		holder, mapper := testfs.StartShell(t, cluster.GetMount(0)), startPerlInterpreter(t, cluster.GetMount(0))
		require.Empty(t, holder.Execute(`exec 9<"$1/lock"; flock 9`))
		require.Empty(t, mapper.Execute(`open(D, "+<$ARGV[0]/lock") or die; `+fmt.Sprintf(mapAndCloseFormat, "lock", "")))
		loseLocks()
		holder.RequireKilled()
		require.Equal(t, "1", mapper.Execute(`print mkdir("$ARGV[0]/mapper"), "\n"`))
	})
}

// The description also has a holder with a descriptor, whose death must not pass for the end of the lock.
func TestHeirOfAMappedLockBesideAProvenHolderChangesNothing(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		report := t.TempDir() + "/report"
		runUnprovenHolder(t, cluster, loseLocks,
			`open(F, "<$ARGV[0]/lock") or die; flock(F, LOCK_EX) or die; fork or sleep 600; `+fmt.Sprintf(`syscall(%d, 0, 1, 1, 1, fileno(F), 0); close(F)`, unix.SYS_MMAP),
			`$created = mkdir("$ARGV[0]/new") ? 0 : 0 + $!; open(R, ">", "`+report+`"); print R $created; close R`)
		require.Equal(t, fmt.Sprint(int(unix.EIO)), testfs.ReadText(t, report))
	})
}

// runUnprovenHolder returns once an orphan, which keeps a lock only through a mapping, has run the Perl code action after the loss of
// that lock. Its parent runs preparation, which takes the lock.
func runUnprovenHolder(t *testing.T, cluster *harness.Cluster, loseLocks func(), preparation, action string) {
	fifo := t.TempDir() + "/fifo"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	trigger := testfs.OpenFile(t, fifo, unix.O_RDWR)
	testfs.WriteFile(t, cluster.GetMount(1, "lock"), "x")
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY)
	heir := observeProcess(t, startPerlInterpreter(t, cluster.GetMount(0)).Execute(`if (!fork) { `+preparation+
		`; if ($child = fork) { print "$child\n" } else { open(T, "<", "`+fifo+`"); <T>; `+action+` } exec "true" } wait`))
	loseLocks()
	require.NoError(t, unix.Mkdir(cluster.GetMount(0, "beside"), 0o755), "a process without the mapping was refused")
	_, err := trigger.WriteString("\n")
	require.NoError(t, err)
	harness.WaitUntil(t, "the exit of the heir", heir.hasExited)
}
