package promises

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The tests in this file are for the holders of lost locks that nobody kills.

// startDirectoryCreator runs a script at the %s of launchFormat. The result makes it create path, and returns its error message.
func startDirectoryCreator(t *testing.T, shell *testfs.Interpreter, launchFormat, path string) (createDirectory func() string) {
	const script = `exec 3<>"$0/input"; echo >"$0/started"; timeout 120 head -n1 <&3 && mkdir "$1" >"$0/output" 2>&1`
	fifoDirectory := t.TempDir()
	for _, name := range []string{"started", "input", "output"} {
		require.NoError(t, unix.Mkfifo(filepath.Join(fifoDirectory, name), 0o600))
	}
	command := fmt.Sprintf(`sh -c '%s' '%s' '%s' </dev/null >/dev/null 2>&1`, script, fifoDirectory, path)
	require.Empty(t, shell.Execute(fmt.Sprintf(launchFormat+`; read <'%s/started'`, command, fifoDirectory)))
	return func() string {
		return shell.Execute(fmt.Sprintf(`echo >'%[1]s/input'; cat '%[1]s/output'`, fifoDirectory))
	}
}

func TestDescendantOfAHolderOfANodeKilledWithItsWatchdogChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock", "setsid")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	holder, bystander, path := testfs.StartShell(t, cluster.GetMount(0)), testfs.StartShell(t), cluster.GetMount(0, "new")
	require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
	const withoutDescriptor, orphanWithDescriptor = `{ setsid %s 9>&- & }`, `(setsid %s &)`
	child, orphan := startDirectoryCreator(t, holder, withoutDescriptor, path), startDirectoryCreator(t, holder, orphanWithDescriptor, path)
	lateChild, lateOrphan := startDirectoryCreator(t, holder, withoutDescriptor, path), startDirectoryCreator(t, holder, orphanWithDescriptor, path)
	killWithWatchdog(t, cluster.GetNode(0))
	cluster.Up()

	assert.Contains(t, child(), "Input/output error", "a descendant without the descriptor")
	assert.Contains(t, orphan(), "Input/output error", "an orphaned session leader with the descriptor")
	require.Empty(t, startDirectoryCreator(t, bystander, orphanWithDescriptor, cluster.GetMount(0, "unrelated"))(), "another process's orphan")
	holder.Execute(`exec 9>&-`)
	assert.Contains(t, lateOrphan(), "Input/output error", "with the descriptor, after the holder's close")
	require.Empty(t, lateChild(), "without the descriptor, after the holder's close")
}

// The execve of mkdir ends the child's copy of the mapping.
func TestDescendantOfTheHeirOfAMappedLockChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster, report := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), t.TempDir()+"/report"
	runUnprovenHolder(t, cluster, func() { fenceLockHolder(t, cluster, "lock") }, lockThroughMapping, `system("mkdir $ARGV[0]/new 2>`+report+`");`)
	require.Contains(t, testfs.ReadText(t, report), "Input/output error")
	require.Equal(t, unix.ENOENT, unix.Access(cluster.GetMount(1, "new"), unix.F_OK))
}

func TestHolderOfLostLockGetsErrorsOnAReadOnlyMount(t *testing.T) {
	t.Parallel()
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	node := startOverlappingNode(t, cluster, mount, "-o", "ro")
	var holders []*testfs.Process
	for _, kind := range testfs.LockKinds {
		testfs.WriteFile(t, cluster.GetMount(0, kind.Name), "content")
		holder := testfs.OpenInProcess(t, filepath.Join(mount, kind.Name), unix.O_RDONLY)
		holder.Require(kind.TryShared)
		holder.Require(testfs.Call{Operation: testfs.Read})
		holders = append(holders, holder)
	}
	node.Pause()
	for _, kind := range testfs.LockKinds {
		testfs.OpenInProcess(t, cluster.GetMount(0, kind.Name), unix.O_RDWR).Require(kind.WaitExclusive)
	}
	node.Resume()
	harness.WaitUntil(t, "the rejoin", func() bool { return os.IsNotExist(unix.Access(mount+"/missing", unix.F_OK)) })
	for _, holder := range holders {
		holder.RequireErrno(unix.EIO, testfs.Call{Operation: testfs.Read})
		holder.Kill()
	}
}
