package promises

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var flockCall = testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX}

// pauseLockHolder pauses node 0 until node 1 has got the flock of the file name.
func pauseLockHolder(t *testing.T, cluster *harness.Cluster, name string) {
	cluster.GetNode(0).Pause()
	testfs.OpenInProcess(t, cluster.GetMount(1, name), unix.O_RDONLY).Require(flockCall)
}

// fenceLockHolder is pauseLockHolder, and returns once node 0 has joined again.
func fenceLockHolder(t *testing.T, cluster *harness.Cluster, name string) {
	pauseLockHolder(t, cluster, name)
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
}

// runWithEachLoss runs test for each way in which node 0 loses its locks. loseLocks needs a flock of the file "lock", and returns once
// node 0 serves again.
func runWithEachLoss(t *testing.T, test func(t *testing.T, cluster *harness.Cluster, loseLocks func())) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock", "perl", "setsid")
	for name, loseLocks := range map[string]func(t *testing.T, cluster *harness.Cluster){
		"fence": func(t *testing.T, cluster *harness.Cluster) { fenceLockHolder(t, cluster, "lock") },
		"crash": func(_ *testing.T, cluster *harness.Cluster) { cluster.GetNode(0).Kill(); cluster.Up() },
		"stop":  func(_ *testing.T, cluster *harness.Cluster) { cluster.GetNode(0).Terminate(); cluster.Up() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			test(t, cluster, func() { loseLocks(t, cluster) })
		})
	}
}

// startPerlInterpreter returns an interpreter of one line of Perl at a time, whose $ARGV[0] is directory.
func startPerlInterpreter(t *testing.T, directory string) *testfs.Interpreter {
	perl := testfs.StartShell(t, directory)
	require.Empty(t, perl.Execute(`exec perl -MFcntl=:DEFAULT,:flock -e '$| = 1; $^F = 255; while (<STDIN>) { s/^echo // ? print : eval; print $@ }' "$1"`))
	return perl
}

// observedProcess is a process that is no child of the test.
type observedProcess struct{ pidfd int }

// observeProcess takes the id that a script has printed. The process is killed when the test ends.
func observeProcess(t *testing.T, id string) observedProcess {
	pid, err := strconv.Atoi(id)
	require.NoError(t, err)
	pidfd, err := unix.PidfdOpen(pid, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = unix.PidfdSendSignal(pidfd, unix.SIGKILL, nil, 0), unix.Close(pidfd) })
	return observedProcess{pidfd}
}

func (p observedProcess) hasExited() bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}, 0)
	return readyCount > 0
}

// listKilledProcesses returns the ids in the log of node 0.
func listKilledProcesses(cluster *harness.Cluster) (ids []string) {
	for _, match := range regexp.MustCompile(`loss of an advisory lock.* pid=(\d+) `).FindAllStringSubmatch(cluster.GetNode(0).ReadLog(), -1) {
		ids = append(ids, match[1])
	}
	return ids
}

func TestOnlyHoldersOfALostLockAndTheirDescendantsAreKilled(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		mount := cluster.GetMount(0)
		holder, parent, reader, remote := testfs.StartShell(t, mount), testfs.StartShell(t, mount), testfs.StartShell(t, mount), testfs.StartShell(t, cluster.GetMount(1))
		require.Empty(t, holder.Execute(`exec 9>"$1/lock"; flock 9`))
		killed := map[string]string{
			"child without the descriptor": holder.Execute(`sleep 600 9>&- & echo $!`),
			"grandchild":                   holder.Execute(`read pid < <(exec 9>&-; setsid sleep 600 & echo $!; wait); echo $pid`),
			"orphan with the descriptor":   holder.Execute(`(setsid sleep 600 & echo $!)`),
			// The process that has requested this lock has exited, and the one that has opened the file has closed it.
			"only heir of a lock": parent.Execute(`exec 9>"$1/second"; flock 9; sleep 600 & echo $!; exec 9>&-; exec 9<"$1/second"`),
		}
		require.Empty(t, reader.Execute(`exec 9<"$1/lock" 8<"$1/second"`))
		require.Empty(t, remote.Execute(`exec 9<"$1/lock" 8>"$1/remote"; flock 8`))
		// An fcntl lock belongs to its process alone, although that shares the description.
		sharer := startPerlInterpreter(t, mount)
		killed["owner of an fcntl lock"] = sharer.Execute(`open(F, ">", "$ARGV[0]/ranges") or die; pipe(R, W); if (!fork) { ` +
			`fcntl(F, F_SETLK, my $range = pack("ssx4qqx8", F_WRLCK, 0, 0, 1)) or die; print W "$$\n"; close(W); sleep 600 } print scalar <R>`)
		require.Empty(t, sharer.Execute(fmt.Sprintf(`sysopen(P, "$ARGV[0]/lock", %d) or die`, unix.O_PATH)))
		processes, expectedIDs := map[string]observedProcess{}, []string{fmt.Sprint(holder.GetPID())}
		for name, id := range killed {
			processes[name] = observeProcess(t, id)
			expectedIDs = append(expectedIDs, id)
		}
		parents := []string{fmt.Sprint(testfs.ReadParent(t, killed["grandchild"]))}
		inode := testfs.GetStat(t, cluster.GetMount(1, "lock")).Ino

		loseLocks()
		holder.RequireKilled()
		for name, process := range processes {
			harness.WaitUntil(t, "the exit of the "+name, process.hasExited)
		}
		for index, shell := range []*testfs.Interpreter{parent, reader, remote} {
			require.True(t, strings.HasSuffix(shell.Execute(fmt.Sprintf(`mkdir "$1/%d" && echo created`, index)), "created"), "bystander %d", index)
		}
		require.Equal(t, "1", sharer.Execute(`print mkdir("$ARGV[0]/sharer"), "\n"`))
		require.ElementsMatch(t, append(expectedIDs, parents...), listKilledProcesses(cluster))
		require.Contains(t, cluster.GetNode(0).ReadLog(), fmt.Sprintf("pid=%[1]d name=bash holder_pid=%[1]d inode=%d", holder.GetPID(), inode))
	})
}

// The holder's calls wait in the kernel or the node while it is paused.
func TestHolderOfALostLockChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder, bystander, fifo := testfs.StartShell(t, cluster.GetMount(0)), testfs.StartShell(t, cluster.GetMount(0)), t.TempDir()+"/fifo"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	require.Empty(t, holder.Execute(`cd "$1"; echo saved >data; mkdir directory; exec 7<>`+fifo+` 8>>data 9>lock; dd conv=fsync status=none </dev/null >&8; flock 9`))
	require.Empty(t, bystander.Execute(`cd "$1"; exec 8>>log; dd conv=fsync status=none </dev/null >&8`))
	changes := []string{
		"echo lost >&8", "echo lost >data", "echo lost >new", "truncate -s 0 data", "fallocate -p -l 4096 data", "chmod 0 data", "rm data",
		"mv data new", "ln data new", "ln -s data new", "mkfifo new", "mkdir new", "rmdir directory", "cp /etc/passwd data",
	}
	var children []observedProcess
	for _, change := range changes {
		children = append(children, observeProcess(t, holder.Execute(`(read -N1 <&7; while :; do `+change+`; done) 2>/dev/null & echo $!`)))
	}
	pauseLockHolder(t, cluster, "lock")
	require.Empty(t, holder.Execute("echo "+strings.Repeat("x", len(changes))+" >&7"))
	time.Sleep(200 * time.Millisecond)
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
	holder.RequireKilled()
	for index, child := range children {
		harness.WaitUntil(t, "the exit of "+changes[index], child.hasExited)
	}
	require.ElementsMatch(t, []string{"data", "directory", "lock", "log", "probe"}, testfs.ListNames(t, cluster.GetMount(1)))
	testfs.RequireContent(t, cluster.GetMount(1, "data"), "saved\n")
	require.NotZero(t, testfs.GetStat(t, cluster.GetMount(1, "data")).Mode&0o777)
	require.Empty(t, bystander.Execute("echo kept >&8; exec 9<lock; mkdir unrelated"), "a process without the lock")
}

// No request tells the node of a store to a page that another process has made writable.
func TestHolderOfALostLockCannotStoreToAMapping(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	holder.Require(flockCall)
	holder.Require(testfs.Call{Operation: testfs.Store, Data: []byte("first")})
	holder.Require(fsyncCall)
	pauseLockHolder(t, cluster, "data")
	holder.Start(testfs.Call{Operation: testfs.Store, Data: []byte("stale")})
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
	holder.RequireKilled()

	other := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	other.Require(testfs.Call{Operation: testfs.Store, Data: []byte("o")})
	other.RequireErrno(unix.EIO, fsyncCall) // No call has reported the discarded pages.
	other.Require(fsyncCall)
	testfs.RequireContent(t, cluster.GetMount(1, "data"), "oirst")
}

func TestNodeThatLosesALockRejoinsDuringAPageFault(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "data"), "saved")
	holder := testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_CREAT|unix.O_RDONLY)
	holder.Require(flockCall)
	mapper := testfs.OpenInProcess(t, cluster.GetMount(0, "data"), unix.O_RDWR)
	writer := testfs.OpenInProcess(t, cluster.GetMount(2, "data"), unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("other")})
	cluster.GetNode(2).Kill()
	mapper.Start(testfs.Call{Operation: testfs.Store, Data: []byte("store")})
	mapper.RequireBlocked(500 * time.Millisecond)
	fenceLockHolder(t, cluster, "lock")
	mapper.WaitResult()
	testfs.RequireContent(t, cluster.GetMount(1, "data"), "store")
}

// mapAndCloseFormat is Perl that maps the file %s, runs %s, and closes the file.
var mapAndCloseFormat = fmt.Sprintf(`open(F, "<$ARGV[0]/%%s") or die; %%s; syscall(%d, 0, 1, 1, 1, fileno(F), 0) != -1 or die; close(F)`, unix.SYS_MMAP)

func TestHolderOfALockThatOnlyAMappingKeepsIsKilled(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		testfs.WriteFile(t, cluster.GetMount(1, "lock"), "x")
		testfs.WriteFile(t, cluster.GetMount(1, "second"), "x")
		holder, bystander, launcher := startPerlInterpreter(t, cluster.GetMount(0)), startPerlInterpreter(t, cluster.GetMount(0)), startPerlInterpreter(t, cluster.GetMount(0))
		require.Empty(t, holder.Execute(fmt.Sprintf(mapAndCloseFormat, "lock", "flock(F, LOCK_EX) or die")))
		require.Empty(t, bystander.Execute(fmt.Sprintf(mapAndCloseFormat, "lock", "")))
		daemon := observeProcess(t, launcher.Execute(`if (!fork) { `+fmt.Sprintf(mapAndCloseFormat, "second", "flock(F, LOCK_EX) or die")+
			`; $child = fork or sleep 600; print "$child\n"; exec "true" } wait`))
		loseLocks()
		holder.RequireKilled()
		harness.WaitUntil(t, "the exit of the orphan that has inherited the mapping", daemon.hasExited)
		require.Equal(t, "1", bystander.Execute(`print mkdir("$ARGV[0]/bystander"), "\n"`))
		require.Equal(t, "1", launcher.Execute(`print mkdir("$ARGV[0]/launcher"), "\n"`))
	})
}

// killWithWatchdog leaves nobody to kill the holders of the node's locks.
func killWithWatchdog(t *testing.T, node *harness.Process) {
	node.Pause()
	watchdog := observeProcess(t, strconv.Itoa(findWatchdog(t, node)))
	require.NoError(t, unix.PidfdSendSignal(watchdog.pidfd, unix.SIGKILL, nil, 0))
	harness.WaitUntil(t, "the exit of the watchdog", watchdog.hasExited)
	node.Kill()
}

func TestHolderOfALockOfANodeKilledWithItsWatchdogChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "flock", "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	holder, bystander, mapper := testfs.StartShell(t, cluster.GetMount(0)), testfs.StartShell(t, cluster.GetMount(0)), startPerlInterpreter(t, cluster.GetMount(0))
	require.Empty(t, holder.Execute(`echo saved >"$1/data"; echo x >"$1/mapped"; exec 9>"$1/lock"; flock 9`))
	require.Empty(t, bystander.Execute(`exec 8<"$1/data"`))
	require.Empty(t, mapper.Execute(fmt.Sprintf(mapAndCloseFormat, "mapped", "flock(F, LOCK_EX) or die")))
	killWithWatchdog(t, cluster.GetNode(0))
	for range 2 {
		cluster.Up()
		require.Contains(t, holder.Execute(`rm "$1/data"`), "Input/output error")
		require.Contains(t, holder.Execute(`: <>"$1/data"`), "Input/output error", "a descriptor for a writable mapping")
		require.Contains(t, mapper.Execute(`mkdir("$ARGV[0]/new") or die $!`), "Input/output error")
		require.Empty(t, bystander.Execute(`touch "$1/data"`))
		cluster.GetNode(0).Kill()
	}
	cluster.Up()
	holder.Execute(`exec 7>&9 9>&-`)
	require.Contains(t, holder.Execute(`rm "$1/data"`), "Input/output error", "with another descriptor")
	holder.Execute(`exec 7>&-`)
	require.Empty(t, holder.Execute(`rm "$1/data"`), "after the close")
	mapper.Kill()
}

func startOverlappingNode(t *testing.T, cluster *harness.Cluster, mount string, arguments ...string) *harness.Process {
	node := harness.StartProcess(t, nil, append([]string{"mount", mount, "--dir", cluster.Directory}, arguments...)...)
	harness.WaitUntil(t, "the node serves", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	return node
}

func TestHolderOnAReadOnlyMountIsSpared(t *testing.T) {
	t.Parallel()
	cluster, mount := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	testfs.WriteFile(t, cluster.GetMount(0, "lock"), "content")
	node := startOverlappingNode(t, cluster, mount, "-o", "ro")
	holder := testfs.OpenInProcess(t, mount+"/lock", unix.O_RDONLY)
	holder.Require(flockCall)
	node.Pause()
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY).Require(flockCall)
	node.Resume()
	harness.WaitUntil(t, "the rejoin", func() bool { return errors.Is(unix.Access(mount+"/missing", unix.F_OK), unix.ENOENT) })
	holder.RequireErrno(unix.EIO, testfs.Call{Operation: testfs.Read})
	holder.Kill()
}
