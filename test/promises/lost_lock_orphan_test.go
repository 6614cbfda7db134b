package promises

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// An orphan without the locked description holds no lock. It outlives the holder, as it does on a local file system.
func TestOrphanedSessionLeaderOutlivesAKilledHolder(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock", "setsid")
	cluster, localDirectory := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), t.TempDir()
	for directory, endHolder := range map[string]func(holder *testfs.Interpreter){
		localDirectory:      func(holder *testfs.Interpreter) { require.NoError(t, unix.Kill(holder.GetPID(), unix.SIGKILL)) },
		cluster.GetMount(0): func(*testfs.Interpreter) { fenceLockHolder(t, cluster, "lock") },
	} {
		holder, fifo := testfs.StartShell(t, directory), t.TempDir()+"/fifo"
		require.NoError(t, unix.Mkfifo(fifo, 0o600))
		require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
		orphan := observeProcess(t, holder.Execute(fmt.Sprintf(`(exec 9>&-; setsid sh -c 'read line <%s; mkdir "$0/new"' "$1" & echo $!)`, fifo)))
		endHolder(holder)
		holder.RequireKilled()
		testfs.WriteFile(t, fifo, "\n")
		harness.WaitUntil(t, "the exit of the orphan", orphan.hasExited)
		require.DirExists(t, directory+"/new")
	}
}

// orphanLaunchers has shell code that starts the command %s as an orphan, and whether that keeps descriptor 9.
var orphanLaunchers = map[string]struct {
	format        string
	hasDescriptor bool
}{
	"same session":                       {`(exec 9>&-; %s & echo $!)`, false},
	"session leader":                     {`(exec 9>&-; setsid %s & echo $!)`, false},
	"double fork":                        {`setsid -w bash -c '"$@" & echo $!' bash %s 9>&-`, false},
	"same session with the descriptor":   {`(%s & echo $!)`, true},
	"session leader with the descriptor": {`(setsid %s & echo $!)`, true},
}

// The subreaper is the holder's parent, so it adopts the orphans. Those with the locked description must change nothing. The others
// hold no lock, and continue as TestOrphanedSessionLeaderOutlivesAKilledHolder shows for a local file system.
func TestOnlyOrphansWithALostLockChangeNothing(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		holder, fifoDirectory := testfs.StartShell(t, cluster.GetMount(0)), t.TempDir()
		require.Empty(t, holder.Execute(fmt.Sprintf(`exec perl -e 'syscall(%d, %d, 1) == 0 or die $!; system "setsid", "bash", "-s", "--", @ARGV; sleep 600' "$@"`,
			unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER)))
		require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
		orphans, fifos := map[string]observedProcess{}, map[string]*os.File{}
		for name, launcher := range orphanLaunchers {
			fifo := fifoDirectory + "/" + name
			require.NoError(t, unix.Mkfifo(fifo, 0o600))
			fifos[name] = testfs.OpenFile(t, fifo, unix.O_RDWR)
			orphanID := holder.Execute(fmt.Sprintf(launcher.format, fmt.Sprintf(`sh -c 'read line <"$0" && mkdir "$1"' '%s' "$1/%s"`, fifo, name)))
			orphans[name] = observeProcess(t, orphanID)
			require.EqualValues(t, holder.GetPID(), testfs.ReadParent(t, orphanID), "the parent of the orphan %q", name)
		}

		loseLocks()
		for name, launcher := range orphanLaunchers {
			_, err := fifos[name].WriteString("\n")
			require.NoError(t, err)
			harness.WaitUntil(t, "the exit of the orphan: "+name, orphans[name].hasExited)
			if launcher.hasDescriptor {
				require.NoDirExists(t, cluster.GetMount(1, name))
			} else {
				require.DirExists(t, cluster.GetMount(1, name))
			}
		}
	})
}

// Each holder forks its successor and exits, so the process that has the lock changes during the search.
func TestHolderThatKeepsForkingIsKilled(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		fifo := t.TempDir() + "/fifo"
		require.NoError(t, unix.Mkfifo(fifo, 0o600))
		reader := testfs.OpenFile(t, fifo, unix.O_RDONLY|unix.O_NONBLOCK)
		launcher := startPerlInterpreter(t, cluster.GetMount(0))
		require.Empty(t, launcher.Execute(`if (!fork) { open(W, ">", "`+fifo+`") and open(F, ">", "$ARGV[0]/lock") and flock(F, LOCK_EX) or die; `+
			`require POSIX; while (-e "`+fifo+`") { fork and POSIX::_exit(0); select(undef, undef, undef, 0.02) } POSIX::_exit(0) } wait`))
		isRunning := func() bool {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(reader.Fd())}}, 0) // Only POLLHUP is reported.
			return readyCount == 0 || err != nil
		}
		require.True(t, isRunning())
		loseLocks()
		harness.WaitUntil(t, "the exit of the last holder", func() bool { return !isRunning() })
	})
}

// The FLUSH of a close-on-exec descriptor arrives while the kernel keeps some of its process's files in /proc locked.
func TestHolderOfALostLockIsKilledDuringAnExecve(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder := startPerlInterpreter(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`open(F, ">", "$ARGV[0]/lock") and flock(F, LOCK_EX) and open(G, "<", "$ARGV[0]/lock") and fcntl(G, F_SETFD, FD_CLOEXEC) or die`))
	pauseLockHolder(t, cluster, "lock")
	child := holder.Execute(`print fork || exec("sleep", 600), "\n"`)
	process := observeProcess(t, child)
	harness.WaitUntil(t, "the close in execve", func() bool { return strings.Contains(testfs.ReadText(t, "/proc/"+child+"/stack"), "fuse_flush") })
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
	holder.RequireKilled()
	harness.WaitUntil(t, "the exit of the child", process.hasExited)
}

func TestNodeThatDescendsFromAHolderSparesItself(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster, mount, log := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t), t.TempDir()+"/log"
	holder := testfs.StartShell(t, mount, harness.GetBinary(t), cluster.Directory, log)
	node := observeProcess(t, holder.Execute(`: >"$4"; "$2" mount "$1" --dir "$3" >>"$4" 2>&1 & echo $!`))
	harness.WaitUntil(t, "the node serves", func() bool { return strings.Contains(testfs.ReadText(t, log), "msg=serving") })
	require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
	require.NoError(t, unix.PidfdSendSignal(node.pidfd, unix.SIGSTOP, nil, 0))
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY).Require(flockCall)
	require.NoError(t, unix.PidfdSendSignal(node.pidfd, unix.SIGCONT, nil, 0))
	holder.RequireKilled()
	testfs.WaitForService(t, mount)
	require.Equal(t, 1, strings.Count(testfs.ReadText(t, log), "killed a process"))
}

// The node and the holder run in a PID namespace of their own.
func TestInitThatLosesALockIsRefusedInsteadOfKilled(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock", "unshare")
	cluster := harness.NewCluster(t)
	shell := testfs.StartShell(t, harness.GetBinary(t), cluster.Directory)
	require.Equal(t, "1", shell.Execute(`exec unshare --pid --fork --kill-child --mount-proc bash -s -- "$@"`+"\necho $$"))
	shell.Execute(`"$1" up --detach --dir "$2" --nodes 2 --replicas 1; node=$(perl -0ne 'print /"nodes".*?"pid": *(\d+)/s' "$2/cluster.json")`)
	require.Empty(t, shell.Execute(`exec 9>"$2/mnt/0/lock"; flock 9; (exec 9>&-; kill -STOP $node; flock "$2/mnt/1/lock" true; kill -CONT $node)`))
	require.Contains(t, shell.Execute(`until stat "$2/mnt/0/lock" &>/dev/null; do sleep 0.1; done; mkdir "$2/mnt/0/new"`), "Input/output error")
	shell.Execute(`exec 9>&-`)
	harness.WaitUntil(t, "the end of the refusals", func() bool { return shell.Execute(`mkdir "$2/mnt/0/new"`) == "" })
	shell.Execute(`"$1" down --dir "$2"`)
}
