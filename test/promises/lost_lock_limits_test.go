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
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster, fifo := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), t.TempDir()+"/fifo"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	trigger := testfs.OpenFile(t, fifo, unix.O_RDWR)
	testfs.WriteFile(t, cluster.GetMount(1, "lock"), "x")
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY)
	heir := observeProcess(t, startPerlInterpreter(t, cluster.GetMount(0)).Execute(`if (!fork) { `+
		fmt.Sprintf(mapAndCloseFormat, "lock", "flock(F, LOCK_EX) or die")+
		`; if ($child = fork) { print "$child\n" } else { open(T, "<", "`+fifo+`"); <T>; mkdir "$ARGV[0]/new" } exec "true" } wait`))
	fenceLockHolder(t, cluster, "lock")
	_, err := trigger.WriteString("\n")
	require.NoError(t, err)
	harness.WaitUntil(t, "the exit of the heir", heir.hasExited)
	var violation error
	if err := unix.Access(cluster.GetMount(1, "new"), unix.F_OK); err == nil {
		violation = errors.New("the holder of a lost lock has created a directory")
	} else {
		require.Equal(t, unix.ENOENT, err)
	}
	knownbug.ExpectViolation(t, "L6", "has created a directory", violation)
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
