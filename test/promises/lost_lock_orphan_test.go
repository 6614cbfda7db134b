package promises

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// orphanScript is for sh. It signals its start on the FIFO $0/started, creates the directory $1 once $0/input
// is written, and sends the error message to $0/output.
const orphanScript = `exec 3<>"$0/input"; echo >"$0/started"; timeout 120 head -n1 <&3 && mkdir "$1" >"$0/output" 2>&1`

// startShellUnderSubreaper returns a shell that leads a session, and whose orphans become its siblings.
func startShellUnderSubreaper(t *testing.T, arguments ...string) *testfs.Interpreter {
	testfs.SkipWithoutPrograms(t, "perl", "setsid", "flock")
	shell := testfs.StartShell(t, arguments...)
	require.Empty(t, shell.Execute(fmt.Sprintf(`exec perl -e 'syscall(%d, %d, 1) == 0 or die $!; system "setsid", "bash", "-s", "--", @ARGV' "$@"`,
		unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER)))
	return shell
}

// startOrphan runs orphanScript at the %s of launchFormat. The result makes it create path, and returns its error message.
func startOrphan(t *testing.T, shell *testfs.Interpreter, launchFormat, path string) (createDirectory func() string) {
	fifoDirectory := t.TempDir()
	for _, name := range []string{"started", "input", "output"} {
		require.NoError(t, unix.Mkfifo(filepath.Join(fifoDirectory, name), 0o600))
	}
	command := fmt.Sprintf(`sh -c '%s' '%s' '%s' </dev/null >/dev/null 2>&1`, orphanScript, fifoDirectory, path)
	shell.Execute(fmt.Sprintf(launchFormat+`; read <'%s/started'`, command, fifoDirectory)) // The close of a lost lock prints an error.
	return func() string {
		return shell.Execute(fmt.Sprintf(`echo >'%[1]s/input'; cat '%[1]s/output'`, fifoDirectory))
	}
}

func TestOrphanOfALockHolderChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder, bystander := startShellUnderSubreaper(t, cluster.GetMount(0)), startShellUnderSubreaper(t)
	require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
	path := cluster.GetMount(0, "new")
	const withoutDescriptor, withDescriptor = `(exec 9>&-; %s &)`, `(setsid %s &)`
	orphans := map[string]func() string{
		"before the fence": startOrphan(t, holder, withoutDescriptor, path),
		"double fork":      startOrphan(t, holder, `setsid -w bash -c 'eval "$0 &"' "$(cat <<'END'`+"\n%s\nEND\n"+`)" 9>&-`, path),
	}
	survivor := startOrphan(t, holder, withoutDescriptor, path)
	fenceLockHolder(t, cluster, "lock")
	orphans["after the fence"] = startOrphan(t, holder, withoutDescriptor, path)
	orphans["session leader with the descriptor"] = startOrphan(t, holder, withDescriptor, path)
	for name, createDirectory := range orphans {
		assert.Contains(t, createDirectory(), "Input/output error", name)
	}
	require.Empty(t, startOrphan(t, bystander, withoutDescriptor, cluster.GetMount(0, "unrelated"))(), "another process's orphan")

	inheritor := startOrphan(t, holder, withDescriptor, path)
	holder.Execute(`exec 9>&-`)
	assert.Contains(t, inheritor(), "Input/output error", "with the descriptor, after the holder's close")
	require.Empty(t, survivor(), "without the descriptor, after the holder's close")
}

func TestOrphanOfALockHolderOfAKilledNodeChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	holder := startShellUnderSubreaper(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
	createDirectory := startOrphan(t, holder, `(exec 9>&-; %s &)`, cluster.GetMount(0, "new"))
	cluster.GetNode(0).Kill()
	cluster.Up()
	require.Contains(t, createDirectory(), "Input/output error")
}

// The FLUSH of a close-on-exec descriptor arrives while the kernel keeps some of its process's files in /proc locked.
func TestHolderOfALostLockExecutesPrograms(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder := testfs.StartShell(t, cluster.GetMount(0))
	const script = `$| = 1; open(LOCK, ">", "$ARGV[0]/lock") && flock(LOCK, 2) or die $!; system scalar <STDIN> for 1 .. 3; exec "bash", "-s", "--", @ARGV`
	require.Empty(t, holder.Execute(`exec perl -e '`+script+`' "$@"`))
	fenceLockHolder(t, cluster, "lock")
	require.Contains(t, holder.Execute("mkdir "+cluster.GetMount(0, "new")), "Input/output error")
	require.Empty(t, holder.Execute(`mkdir "$1/new"`), "after execve has closed the file")
}

// Nothing in /proc tells such an orphan from a later child of the subreaper.
func TestOrphanedSessionLeaderUnderASubreaperChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder := startShellUnderSubreaper(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
	createDirectory := startOrphan(t, holder, `(exec 9>&-; setsid %s &)`, cluster.GetMount(0, "new"))
	fenceLockHolder(t, cluster, "lock")
	var violation error
	if message := createDirectory(); message == "" {
		_, err := os.Stat(cluster.GetMount(1, "new"))
		require.NoError(t, err)
		violation = errors.New("a descendant of a process that has lost its lock created a directory")
	} else {
		require.Contains(t, message, "Input/output error")
	}
	knownbug.ExpectFailure(t, violation)
}
