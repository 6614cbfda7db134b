package applications

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var previousRelease = flag.String("previous-release", "", "absolute path of an older leasefs program of this volume format, from which each test's first reload upgrades")

// reloadedNode is a node beside a cluster of one. Its program is a symbolic link, which a test can replace.
type reloadedNode struct {
	*harness.Process
	t                                    *testing.T
	cluster                              *harness.Cluster
	mount, other, program, hookDirectory string
}

func startReloadedNode(t *testing.T, flags ...string) *reloadedNode {
	return startReloadedNodeIn(t, harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), flags...)
}

func startReloadedNodeIn(t *testing.T, cluster *harness.Cluster, flags ...string) *reloadedNode {
	n := &reloadedNode{t: t, cluster: cluster, program: t.TempDir() + "/leasefs", hookDirectory: t.TempDir()}
	n.mount, n.other = harness.CreateDirectory(t), n.cluster.GetMount(0)
	require.NoError(t, os.Symlink(cmp.Or(*previousRelease, harness.GetBinary(t)), n.program))
	n.Process = harness.StartProgram(t, []string{"LEASEFS_HOOK_DIR=" + n.hookDirectory}, n.program, append([]string{"mount", n.mount, "--dir", n.cluster.Directory}, flags...)...)
	harness.WaitUntil(t, "the mount", func() bool { return strings.Contains(n.ReadLog(), "msg=serving") })
	n.installProgram(harness.GetBinary(t))
	return n
}

func (n *reloadedNode) installProgram(path string) {
	require.NoError(n.t, errors.Join(os.RemoveAll(n.program), os.Symlink(path, n.program)))
}

func (n *reloadedNode) reload() { n.Process = n.Reload(n.mount) }

func (n *reloadedNode) requireNoLoss() {
	require.JSONEq(n.t, "[]", n.cluster.Run("lost-writes", "--json").RequireSuccess(n.t))
	require.NotContains(n.t, n.ReadLog(), "killed a process")
}

// openEverything gives programs one of each thing that a mount can hold for them. The result checks that each still works.
func (n *reloadedNode) openEverything() (verify func()) {
	t := n.t
	testfs.SkipWithoutPrograms(t, "flock", "sqlite3", "unshare", "sleep")
	testfs.RunScript(t, n.mount, `mkdir -p work/inner bound; seq 5 > input; echo unlinked > unlinked; head -c 4096 /dev/zero > mapped; cp "$(command -v sleep)" program`)
	shell := testfs.StartShell(t, n.mount)
	require.Empty(t, shell.Execute(`cd "$1/work/inner"; exec 3> ../../output 4< ../../input 5< ../../unlinked 6> ../../lock 7>> ../../log; rm ../../unlinked
		flock 6; echo first >&3; echo first >&7; read -u 4 line; ../../program 600 3>&- 6>&- 7>&- & program=$!; sleep 0.2`))
	t.Cleanup(func() { shell.Execute(`kill $program`) })
	container := testfs.StartShell(t, n.mount, t.TempDir())
	require.Empty(t, container.Execute(`exec unshare --mount bash -s -- "$@"`))
	require.Empty(t, container.Execute(`mount --bind "$1/bound" "$2"; mount -t tmpfs none "$1/work"; touch "$1/work/local"`))
	mapper := testfs.OpenInProcess(t, n.mount+"/mapped", unix.O_RDWR)
	mapper.Require(testfs.Call{Operation: testfs.Store, Data: []byte("before")})
	database := testfs.StartSQLite(t, n.mount+"/database")
	require.Equal(t, "wal", database.Execute("pragma journal_mode=wal; create table numbers(n); insert into numbers values(1); begin immediate; insert into numbers values(2);"))
	waiter := testfs.OpenInProcess(t, n.mount+"/lock", unix.O_RDONLY)
	waiter.Start(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	remoteWaiter := testfs.OpenInProcess(t, n.other+"/lock", unix.O_RDONLY)
	remoteWaiter.Start(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_SH})
	testfs.CreateEmptyFiles(t, testfs.MakeDirectory(t, n.mount+"/listed"), 1500)
	listing := testfs.OpenFile(t, n.mount+"/listed", unix.O_RDONLY)
	names, err := listing.Readdirnames(100)
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, os.Remove(n.mount+"/listed/"+name))
	}
	return func() {
		waiter.RequireBlocked(100 * time.Millisecond)
		remoteWaiter.RequireBlocked(100 * time.Millisecond)
		require.ErrorIs(t, testfs.TryOpen(n.other+"/program", unix.O_WRONLY), unix.ETXTBSY)
		_, err := testfs.TryScript(t.Context(), n.other, `sqlite3 database 'begin immediate'`)
		require.ErrorContains(t, err, "locked")
		require.Equal(t, "2\nunlinked\n"+n.mount+"/work/inner", shell.Execute(`echo second >&3; echo second >&7; read -u 4 line; echo $line; cat <&5; env pwd -P; touch here; exec 3>&- 6>&- 7>&-`))
		if result, isGranted := waiter.PollResult(time.Second); isGranted {
			require.Zero(t, result.Errno)
			waiter.Kill()
		}
		require.Zero(t, remoteWaiter.WaitResult().Errno)
		require.Equal(t, "local", container.Execute(`echo bound > "$2/file"; ls "$1/work"`))
		require.Equal(t, "3", database.Execute("commit; select sum(n) from numbers;"))
		mapper.Require(testfs.Call{Operation: testfs.Store, Data: []byte("BE")})
		remaining, err := listing.Readdirnames(0)
		require.NoError(t, err)
		require.Len(t, remaining, 1400)
		require.Equal(t, "first\nsecond\nfirst\nsecond\nbound\nBEfore3\n", testfs.RunScript(t, n.other,
			`mv output published; cat published log bound/file work/inner/here; head -c 6 mapped; sqlite3 database 'select sum(n) from numbers'`))
		n.requireNoLoss()
	}
}

func TestReloadKeepsWhatProgramsHaveOpen(t *testing.T) {
	t.Parallel()
	address := harness.AllocateAddress(t)
	n := startReloadedNode(t, "--metrics-listen", address)
	verify := n.openEverything()
	n.reload()
	n.reload()
	verify()
	require.NotContains(t, n.ReadLog(), "level=ERROR")
	require.NotContains(t, n.ReadLog(), "level=WARN")
	require.NotContains(t, n.cluster.GetNode(0).ReadLog(), "fenced a member")
	response, err := http.Get("http://" + address + "/health")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestFailedReloadLeavesTheOldProcessServing(t *testing.T) {
	t.Parallel()
	n := startReloadedNode(t)
	verify := n.openEverything()
	requireFailure := func(cause string) {
		result := harness.Run(t, "reload", n.mount)
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, cause)
		require.True(t, n.IsAlive())
	}
	require.NoError(t, os.Remove(n.program))
	requireFailure("no such file")
	n.installProgram("/bin/false")
	requireFailure("has exited")
	n.installProgram(harness.GetBinary(t))
	for _, point := range []hook.Name{hook.BeforeSuccessorJoin, hook.AfterSuccessorJoin} {
		var killer errgroup.Group
		waitForPause := n.pauseSuccessor(point)
		killer.Go(func() error { return unix.Kill(waitForPause(), unix.SIGKILL) })
		requireFailure("has exited")
		require.NoError(t, errors.Join(killer.Wait(), os.RemoveAll(n.hookDirectory+"/all")))
	}
	n.reload()
	harness.WaitUntil(t, "the fence of the killed successor", func() bool { return strings.Contains(n.cluster.GetNode(0).ReadLog(), "fenced a member") })
	verify()
}

// pauseSuccessor blocks the next successor at point. The result returns its id.
func (n *reloadedNode) pauseSuccessor(point hook.Name) (waitForPause func() (pid int)) {
	path := filepath.Join(n.hookDirectory, "all", string(point))
	require.NoError(n.t, os.MkdirAll(filepath.Dir(path), 0o755))
	testfs.WriteFile(n.t, path, "block")
	return func() (pid int) {
		for ; pid == 0 && n.t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			if paths, _ := filepath.Glob(filepath.Join(n.hookDirectory, "*."+string(point)+".reached")); len(paths) > 0 {
				pid, _ = strconv.Atoi(strings.Split(filepath.Base(paths[0]), ".")[0])
			}
		}
		return pid
	}
}

func TestCrashAfterAReloadMarksAndKillsAsBefore(t *testing.T) {
	t.Parallel()
	n := startReloadedNode(t)
	output := testfs.OpenInProcess(t, n.mount+"/output", unix.O_CREAT|unix.O_WRONLY)
	synced := testfs.OpenInProcess(t, n.mount+"/synced", unix.O_CREAT|unix.O_WRONLY)
	holder := testfs.OpenInProcess(t, n.mount+"/lock", unix.O_CREAT|unix.O_RDWR)
	write := testfs.Call{Operation: testfs.Write, Data: []byte("part")}
	output.Require(write)
	synced.Require(write)
	synced.Require(testfs.Call{Operation: testfs.Fsync})
	holder.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	n.reload()
	n.Kill()
	holder.RequireKilled()
	synced.RequireErrno(unix.ENOTCONN, write)
	require.ErrorIs(t, unix.Rename(n.other+"/synced", n.other+"/published"), unix.EIO)
	require.ErrorIs(t, testfs.TryOpen(n.other+"/output", unix.O_RDONLY), unix.EIO)
}

func TestJobsRunThroughRepeatedReloads(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "samtools", "sqlite3", "flock", "perl")
	n := startReloadedNode(t)
	testfs.RunScript(t, n.mount, `perl -e 'print "\@SQ\tSN:c\tLN:9999999\n"; printf "r$_\t0\tc\t%d\t60\t40M\t*\t0\t0\t%s\t*\n", 1 + rand 9e6, "ACGT" x 10 for 1..40000' > reads.sam
		head -c 9M /dev/urandom > large; echo 0 > counter; for mode in wal delete; do sqlite3 $mode.db "pragma journal_mode=$mode; create table t(n)"; done`)
	// $1 is a name of the job's own. Each job checks its result.
	jobs := map[string]string{
		"samtools": `samtools sort -m 1M -T $1.part -o $1.tmp reads.sam 2> /dev/null; mv $1.tmp $1.bam; samtools index $1.bam; test "$(samtools view -c $1.bam c)" = 40000`,
		"wal":      `sqlite3 -bail -cmd '.timeout 60000' wal.db "$(yes 'insert into t values(1);' | head -20)"`,
		"delete":   `sqlite3 -bail -cmd '.timeout 60000' delete.db "$(yes 'insert into t values(1);' | head -20)"`,
		"counter":  `flock counter sh -c 'n=$(cat counter); echo $((n + 1)) > counter'`,
		"log":      `echo record >> log`,
		"large":    `dd if=large of=$1 bs=9M status=none; cmp large $1; rm $1`,
		"tree":     `mkdir -p $1/a/b; cd $1/a/b; for i in $(seq 20); do echo $i > $i; ln $i link$i; mv $i ../$i; done; cd ../../..; mv $1 $1.old; test "$(find $1.old | wc -l)" = 43; rm -r $1.old`,
	}
	running, stop := context.WithCancel(t.Context())
	defer stop()
	var group errgroup.Group
	runCounts := map[string]*[2]int{}
	for name, script := range jobs {
		counts := new([2]int)
		runCounts[name] = counts
		for index, mount := range []string{n.mount, n.other} {
			group.Go(func() error {
				for ; running.Err() == nil; counts[index]++ {
					if _, err := testfs.TryScript(t.Context(), mount, script, fmt.Sprint(name, index)); err != nil {
						stop()
						return fmt.Errorf("job %s on mount %d: %w", name, index, err)
					}
				}
				return nil
			})
		}
	}
	var longestCall time.Duration
	group.Go(func() error {
		for ; running.Err() == nil; time.Sleep(5 * time.Millisecond) {
			start := time.Now()
			if _, err := os.Stat(n.mount + "/reads.sam"); err != nil {
				return err
			}
			longestCall = max(longestCall, time.Since(start))
		}
		return nil
	})
	for count := 0; count < 8 && running.Err() == nil; count++ {
		time.Sleep(500 * time.Millisecond)
		n.reload()
	}
	stop()
	require.NoError(t, group.Wait())
	t.Logf("the longest stat took %s", longestCall)
	countRuns := func(name string) int {
		require.NotContains(t, runCounts[name][:], 0, name)
		return runCounts[name][0] + runCounts[name][1]
	}
	require.Equal(t, fmt.Sprintf("%d\n%d\nok\n%d\nok\n%d\n", countRuns("counter"), countRuns("log"), 20*countRuns("wal"), 20*countRuns("delete")), testfs.RunScript(t, n.other,
		`cat counter; wc -l < log; for mode in wal delete; do sqlite3 $mode.db 'pragma integrity_check; select count(*) from t'; done`))
	n.requireNoLoss()
	n.Terminate()
	n.cluster.Fsck(testfs.ChecksumFlag)
}

func TestSyncSavesOpenFilesAfterAReload(t *testing.T) {
	t.Parallel()
	if err := transport.CheckSyncSupport(); err != nil {
		t.Skipf("a mount learns of syncs only with a loop device: %v", err)
	}
	n := startReloadedNode(t)
	writer := testfs.OpenInProcess(t, n.mount+"/output", unix.O_CREAT|unix.O_WRONLY)
	n.reload()
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("saved")})
	testfs.RunScript(t, n.mount, "sync -f .")
	n.Kill()
	harness.Run(t, "lost-writes", "accept", n.other+"/output").RequireSuccess(t)
	testfs.RequireContent(t, n.other+"/output", "saved")
}

// The old watchdog raises the kernel's sizes while no process serves.
func TestSlowSuccessorGetsTheChangesOfOtherNodes(t *testing.T) {
	t.Parallel()
	n := startReloadedNode(t)
	testfs.RunScript(t, n.mount, "printf old > unchanged; printf old > changed; mkdir directory")
	unchanged, changed := testfs.OpenInProcess(t, n.mount+"/unchanged", unix.O_RDONLY), testfs.OpenInProcess(t, n.mount+"/changed", unix.O_RDONLY)
	shell := testfs.StartShell(t, n.mount)
	require.Empty(t, shell.Execute(`cd "$1/directory"`))
	waitForPause := n.pauseSuccessor(hook.BeforeSuccessorJoin)
	var changes errgroup.Group
	changes.Go(func() error {
		waitForPause()
		for _, script := range []string{"printf new >> changed", "mv directory renamed"} {
			changes.Go(func() error {
				_, err := testfs.TryScript(t.Context(), n.other, script)
				return err
			})
		}
		time.Sleep(4 * time.Second)
		return os.RemoveAll(n.hookDirectory + "/all")
	})
	n.reload()
	require.NoError(t, changes.Wait())
	require.Equal(t, "old", string(unchanged.Require(testfs.Call{Operation: testfs.Sendfile}).Data))
	require.Equal(t, "oldnew", string(changed.Require(testfs.Call{Operation: testfs.Sendfile}).Data))
	require.Equal(t, n.mount+"/renamed", shell.Execute("readlink /proc/self/cwd"))
	require.NotContains(t, n.cluster.GetNode(0).ReadLog(), "fenced a member")
}

// The leave of the old process ends the wait of each rename for this node.
func TestRenameWaitsForTheKernelOfASlowSuccessor(t *testing.T) {
	t.Parallel()
	n := startReloadedNode(t)
	testfs.RunScript(t, n.mount, "mkdir directory")
	shell := testfs.StartShell(t, n.mount)
	require.Empty(t, shell.Execute(`cd "$1/directory"`))
	waitForJoin, waitForUpdate := n.pauseSuccessor(hook.BeforeSuccessorJoin), n.pauseSuccessor(hook.BeforeBroadcastUpdate)
	var steps errgroup.Group
	steps.Go(func() error {
		waitForJoin()
		renamed := make(chan error, 1)
		go func() { renamed <- os.Rename(n.other+"/directory", n.other+"/renamed") }()
		time.Sleep(time.Second)
		err := os.Remove(filepath.Join(n.hookDirectory, "all", string(hook.BeforeSuccessorJoin)))
		waitForUpdate()
		time.Sleep(3 * time.Second)
		if len(renamed) > 0 {
			err = errors.New("the rename has returned before the update of the kernel")
		}
		return errors.Join(err, os.RemoveAll(n.hookDirectory+"/all"), <-renamed)
	})
	n.reload()
	require.NoError(t, steps.Wait())
	require.Equal(t, n.mount+"/renamed", shell.Execute("readlink /proc/self/cwd"))
}
