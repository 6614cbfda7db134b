package promises

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// resumeUntilReleased resumes node 0, and waits until the store keeps nothing for its fenced incarnation.
func resumeUntilReleased(t *testing.T, cluster *harness.Cluster, mount string) {
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, mount)
	require.Eventually(t, func() bool {
		var status admin.Status
		require.NoError(t, json.Unmarshal([]byte(cluster.Run("status", "--json").RequireSuccess(t)), &status))
		return len(status.Volume.Retainers) == 0
	}, 30*time.Second, 100*time.Millisecond)
}

// ext4 reports a failed writeback that nobody has seen to the next fsync, through any descriptor, but not after a crash.
func TestFirstSyncReportsAnUnseenLossWhileItsProcessRuns(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	writers := map[string]*testfs.Process{}
	for _, name := range []string{"/paused", "/written", "/unlocked-journal", "/resumed", "/local", "/seen"} {
		testfs.WriteFile(t, a+name, "old")
		writers[name] = testfs.OpenInProcess(t, a+name, unix.O_RDWR)
	}
	// This writer's entry is that of a lock holder until its last write.
	writers["/unlocked"] = testfs.OpenInProcess(t, a+"/target", unix.O_RDWR)
	writers["/unlocked"].Require(testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 0, 0))
	writers["/unlocked"].Require(newWriteCall([]byte("locked")))
	writers["/unlocked"].Require(testfs.NewLockCall(unix.F_SETLK, unix.F_UNLCK, 0, 0))
	for _, writer := range writers {
		writer.Require(newWriteCall([]byte("buffered")))
	}
	requireOneFailure := func(path string) {
		t.Helper()
		require.ErrorIs(t, testfs.OpenFile(t, path, unix.O_RDWR).Sync(), unix.EIO, path)
		require.NoError(t, testfs.OpenFile(t, path, unix.O_RDWR).Sync(), path)
	}
	cluster.GetNode(0).Pause()
	for _, name := range []string{"/paused", "/unlocked-journal", "/target"} {
		requireOneFailure(b + name)
	}
	rewriter := testfs.OpenFile(t, b+"/written", unix.O_WRONLY)
	_, err := rewriter.WriteString("new")
	require.NoError(t, err)
	require.ErrorIs(t, rewriter.Sync(), unix.EIO)
	require.NoError(t, rewriter.Sync())

	resumeUntilReleased(t, cluster, a)
	requireOneFailure(b + "/resumed")
	requireOneFailure(a + "/local")
	writers["/seen"].RequireErrno(unix.EIO, fsyncCall)
	for _, name := range []string{"/paused", "/seen"} {
		require.NoError(t, testfs.OpenFile(t, b+name, unix.O_RDWR).Sync(), name)
	}
	cluster.Fsck()
}

// Only a descriptor with O_RDWR can have dirty pages, so a synced appender that outlasts it has nothing to lose.
func TestFenceReportsNoLossForAnUnmappedFile(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	storeAndSync := func(path string) (mapping []byte, err error) {
		file := testfs.OpenFile(t, path, unix.O_RDWR)
		mapping = testfs.MapFile(t, file, len("old"), unix.MAP_SHARED)
		require.NoError(t, testfs.CopyInKernel(mapping, []byte("new")))
		err = unix.Msync(mapping, unix.MS_SYNC)
		require.NoError(t, file.Close())
		return mapping, err
	}
	appenders := map[string]*testfs.Process{}
	for _, name := range []string{"/unmapped", "/appended", "/mapped"} {
		testfs.WriteFile(t, a+name, "old")
		appenders[name] = testfs.OpenInProcess(t, a+name, unix.O_WRONLY|unix.O_APPEND)
		appenders[name].Require(newWriteCall([]byte(" synced")))
		appenders[name].Require(fsyncCall)
	}
	for name := range appenders {
		mapping, err := storeAndSync(a + name)
		require.NoError(t, err)
		if name == "/mapped" { // This mapping stays, and the store cannot tell it from a dirty one.
			second := testfs.MapFile(t, testfs.OpenFile(t, a+name, unix.O_RDWR), len("old"), unix.MAP_SHARED)
			require.NoError(t, testfs.CopyInKernel(make([]byte, len(second)), second))
		}
		require.NoError(t, testfs.UnmapFile(mapping))
	}
	time.Sleep(time.Second) // munmap does not wait for the RELEASE, and any access by another node would recall the lock.
	appenders["/appended"].Require(newWriteCall([]byte(" lost")))
	cluster.GetNode(0).Pause()
	defer resumeUntilReleased(t, cluster, a)

	for name, expected := range map[string]error{"/unmapped": nil, "/appended": unix.EIO, "/mapped": unix.EIO} {
		_, err := storeAndSync(b + name)
		require.Equal(t, expected, err, "first msync of %s", name)
		_, err = storeAndSync(b + name)
		require.NoError(t, err, "second msync of %s", name)
		require.Equal(t, expected, unix.Link(b+name, b+name+".link"), "link of %s", name)
	}
	testfs.RequireContent(t, b+"/unmapped", "new synced")
}

// fsync and O_SYNC finish a descriptor before they return, also in shared append mode.
func TestFenceReportsNoLossForASyncedAppend(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	mountsByName := map[string][]string{"/exclusive": {a}, "/shared": {b, a}}
	var paths []string
	var appenders, synchronousAppenders []*testfs.Process
	for name, mounts := range mountsByName {
		paths = append(paths, b+name, b+name+"-synchronous")
		testfs.WriteFile(t, a+name, "old")
		testfs.WriteFile(t, a+name+"-synchronous", "old")
		for _, mount := range mounts {
			appenders = append(appenders, testfs.OpenInProcess(t, mount+name, unix.O_WRONLY|unix.O_APPEND))
			synchronousAppenders = append(synchronousAppenders, testfs.OpenInProcess(t, mount+name+"-synchronous", unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC))
		}
	}
	for range 10 {
		for _, appender := range slices.Concat(appenders, synchronousAppenders) {
			appender.Require(newWriteCall([]byte("line\n")))
		}
		for _, appender := range appenders {
			appender.Require(fsyncCall)
		}
	}
	cluster.GetNode(0).Pause()
	defer resumeUntilReleased(t, cluster, a)
	for _, path := range paths {
		require.NoError(t, testfs.OpenFile(t, path, unix.O_RDWR).Sync(), path)
	}
}

// Node 0 is fenced between the last FLUSH and the RELEASE of each file.
func TestFenceReportsNoLossForAClosedFile(t *testing.T) {
	t.Parallel()
	hookDirectory := t.TempDir()
	hookPath := filepath.Join(hookDirectory, "all", string(hook.BeforeHandleClose))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o755))
	testfs.WriteFile(t, hookPath, "block")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	openOld := func(name string, flags int) *os.File {
		testfs.WriteFile(t, a+name, "old")
		return testfs.OpenFile(t, a+name, flags)
	}
	storeAndSync := func(file *os.File) (mapping []byte) {
		mapping = testfs.MapFile(t, file, len("old"), unix.MAP_SHARED)
		require.NoError(t, errors.Join(testfs.CopyInKernel(mapping, []byte("new")), unix.Msync(mapping, unix.MS_SYNC)))
		return mapping
	}
	writeAndClose := func(file *os.File) {
		_, err := file.WriteString("new")
		require.NoError(t, errors.Join(err, file.Close()))
	}
	testfs.WriteFile(t, a+"/written", "new")
	file := openOld("/mapped", unix.O_RDWR)
	require.NoError(t, errors.Join(testfs.UnmapFile(storeAndSync(file)), file.Close()))
	// The last O_RDWR descriptor has had no mapping.
	last := openOld("/mapped-twice", unix.O_RDWR)
	file = testfs.OpenFile(t, a+"/mapped-twice", unix.O_RDWR)
	require.NoError(t, errors.Join(testfs.UnmapFile(storeAndSync(file)), file.Close(), last.Close()))
	for name, flags := range map[string]int{"/opened-twice": unix.O_WRONLY, "/other-mode": unix.O_RDWR} {
		require.NoError(t, openOld(name, flags).Sync())
		writeAndClose(testfs.OpenFile(t, a+name, unix.O_WRONLY))
	}

	// These keep a descriptor or a mapping of the handle that has written.
	require.NoError(t, openOld("/duplicated", unix.O_WRONLY).Sync())
	file = testfs.OpenFile(t, a+"/duplicated", unix.O_WRONLY)
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(duplicate)
	writeAndClose(file)
	file = openOld("/still-mapped", unix.O_RDWR)
	storeAndSync(file)
	require.NoError(t, file.Close())
	file = openOld("/unmapped-last", unix.O_RDWR)
	mapping := storeAndSync(file)
	require.NoError(t, errors.Join(file.Close(), testfs.UnmapFile(mapping)))
	cluster.GetNode(0).Pause()
	require.NoError(t, os.Remove(hookPath))
	defer resumeUntilReleased(t, cluster, a)

	syncFile := func(name string) error { return testfs.OpenFile(t, b+name, unix.O_RDWR).Sync() }
	for _, name := range []string{"/written", "/mapped", "/mapped-twice", "/opened-twice", "/other-mode"} {
		require.NoError(t, syncFile(name), name)
		require.NoError(t, os.Link(b+name, b+name+".link"))
		testfs.RequireContent(t, b+name, "new")
	}
	require.ErrorIs(t, syncFile("/duplicated"), unix.EIO)
	require.ErrorIs(t, syncFile("/still-mapped"), unix.EIO)
	knownbug.ExpectViolation(t, "E55", "input/output error", syncFile("/unmapped-last"))
	require.NoError(t, syncFile("/unmapped-last"))
	testfs.RequireContent(t, b+"/unmapped-last", "new")
}

// The kernel closes these descriptors while it holds the lock that a probe of the others, or a list of the mappings, needs.
func TestExecutionClosesAFileThatIsOpenTwice(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	_, a, b := startClusterWithTarget(t)
	start := time.Now()
	testfs.RunScript(t, a, `exec 3>> log; for _ in $(seq 20); do perl -e 'open(F, ">>", "log") or die; syswrite(F, "x"); exec "true"'; done`)
	require.Less(t, time.Since(start), 15*time.Second, "each probe has waited for its timeout")
	testfs.RequireContent(t, b+"/log", strings.Repeat("x", 20))
}

// A probe's duplicate must not keep the lock of a descriptor that another thread closes, even after the probe's timeout.
func TestCloseEndsAFlockBesideAProbeOfItsDescriptor(t *testing.T) {
	t.Parallel()
	hookDirectory := t.TempDir()
	hookPath := filepath.Join(hookDirectory, "all", string(hook.BeforeDescriptorProbe))
	require.NoError(t, os.Mkdir(filepath.Dir(hookPath), 0o755))
	testfs.WriteFile(t, hookPath, "block")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
	testfs.WriteFile(t, cluster.GetMount(1, "file"), "old")
	contender, holder := testfs.OpenFile(t, cluster.GetMount(1, "file"), unix.O_RDONLY), testfs.OpenFile(t, cluster.GetMount(0, "file"), unix.O_WRONLY)
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	writer := testfs.OpenFile(t, cluster.GetMount(0, "file"), unix.O_WRONLY)
	testfs.WriteAt(t, writer, 0, "new")
	results := make(chan error, 2)
	go func() { results <- writer.Close() }()
	harness.WaitUntil(t, "the probe", func() bool {
		reached, _ := filepath.Glob(filepath.Join(hookDirectory, "*.reached"))
		return len(reached) > 0
	})
	go func() {
		results <- errors.Join(holder.Close(), unix.Flock(int(contender.Fd()), unix.LOCK_EX|unix.LOCK_NB))
	}()
	time.Sleep(2 * time.Second)
	require.NoError(t, os.Remove(hookPath))
	require.NoError(t, errors.Join(<-results, <-results))
}

func TestCrashFailsNoReaderOfALogThatNodesAppendToInTurn(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	testfs.WriteFile(t, a+"/log", "")
	testfs.Append(t, a+"/log", "a")
	testfs.Append(t, b+"/log", "b")
	// An output whose header comes from another node is no log.
	testfs.WriteFile(t, a+"/output", "")
	testfs.Append(t, b+"/output", "header")
	testfs.Append(t, a+"/output", "body")
	for _, name := range []string{"/log", "/output"} {
		testfs.OpenInProcess(t, a+name, unix.O_WRONLY|unix.O_APPEND).Require(newWriteCall([]byte("lost")))
	}
	cluster.GetNode(0).Kill()
	require.Equal(t, unix.EIO, unix.Rename(b+"/log", b+"/target"))
	testfs.Append(t, b+"/log", "b")
	testfs.RequireContent(t, b+"/log", "abb")
	_, err := os.ReadFile(b + "/output")
	require.ErrorIs(t, err, unix.EIO)
}
