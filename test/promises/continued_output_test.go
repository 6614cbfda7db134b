package promises

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestSyncOfAHeaderDoesNotFinishAnOutput(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	const (
		samHeader   = "@HD\tVN:1.6\n"
		writeSynced = `synced() { perl -MIO::Handle -e 'syswrite(STDOUT, shift); STDOUT->sync or die' "$1"; }; `
	)
	runUntilPause(t, writeSynced+`{ synced '`+samHeader+`'; pause; } > "$0"`, cluster.GetMount(0, "header"))
	runUntilPause(t, writeSynced+`{ synced first; env printf second; pause; } > "$0"`, cluster.GetMount(0, "continued"))
	runUntilPause(t, writeSynced+`{ synced whole; pause; } > "$0"`, cluster.GetMount(0, "synced"))
	cluster.GetNode(0).Kill()

	requireIncompleteContent(t, cluster.GetMount(1, "header"), samHeader, samHeader)
	requireIncompleteContent(t, cluster.GetMount(1, "continued"), "firstsecond", "firstsecond")
	testfs.RequireContent(t, cluster.GetMount(1, "synced"), "whole")
	require.Empty(t, listLossCauses(t, cluster))
}

// Perl, like Python, opens with O_CLOEXEC. The child keeps the descriptor, and has not written.
func TestDescriptorOfAForkedChildKeepsAnOutputUnfinishedUntilItsRename(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	const forkAndClose = `perl -e 'open(F, shift, shift) or die; syswrite(F, "header"); if (!fork) { <STDIN>; exit } close(F); syswrite(STDERR, "."); wait' `
	runUntilPause(t, forkAndClose+`'+>' "$0" 2>&4`, cluster.GetMount(0, "readable"))
	runUntilPause(t, forkAndClose+`'>' "$0" 2>&4`, cluster.GetMount(0, "tmp"))
	// Another node refuses to execute the file once the entry is back.
	require.NoError(t, os.Chmod(cluster.GetMount(1, "readable"), 0o755))
	require.Eventually(t, func() bool {
		_, err := os.StartProcess(cluster.GetMount(1, "readable"), nil, &os.ProcAttr{})
		return errors.Is(err, unix.ETXTBSY)
	}, time.Minute, 100*time.Millisecond)
	require.NoError(t, os.Rename(cluster.GetMount(0, "tmp"), cluster.GetMount(0, "renamed")))
	cluster.GetNode(0).Kill()

	requireIncompleteContent(t, cluster.GetMount(1, "readable"), "header", "header")
	testfs.RequireContent(t, cluster.GetMount(1, "renamed"), "header")
}

func TestRecallOfPagesDoesNotFinishAMappedUpdate(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	for _, name := range []string{"recalled", "stopped"} {
		testfs.WriteFile(t, cluster.GetMount(0, name), make([]byte, testfs.MiB))
		testfs.OpenInProcess(t, cluster.GetMount(0, name), unix.O_RDWR).Require(testfs.Call{Operation: testfs.Store, Data: []byte("half")})
	}
	testfs.GetStat(t, cluster.GetMount(1, "recalled"))
	cluster.GetNode(0).Terminate()

	for _, name := range []string{"recalled", "stopped"} {
		require.ErrorIs(t, os.Rename(cluster.GetMount(1, name), cluster.GetMount(1, "out")), unix.EIO, name)
	}
}

// The kernel keeps the error of a writeback for the next call on the inode, which then sends no request.
func TestDiscardedStoreFailsNoWriteOfALaterOutput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	path := cluster.GetMount(0, "tmp")
	testfs.WriteFile(t, path, make([]byte, testfs.MiB))
	mapper := testfs.OpenInProcess(t, path, unix.O_RDWR)
	mapper.Require(testfs.Call{Operation: testfs.Store, Data: []byte("lost")})
	cluster.GetNode(0).Pause()
	testfs.GetStat(t, cluster.GetMount(1, "tmp")) // It recalls the pages, and so returns after the fence.
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
	time.Sleep(time.Second) // An open before the drop of the pages shares their loss, and gets the mark.
	output := testfs.OpenFile(t, path, unix.O_WRONLY|unix.O_TRUNC)
	if _, err := output.WriteString("whole"); err != nil {
		require.Error(t, output.Close(), "the write has failed with %v", err)
		return
	}
	require.NoError(t, output.Close())
	testfs.RequireContent(t, cluster.GetMount(1, "tmp"), "whole")
	mapper.RequireErrno(unix.EIO, fsyncCall)
}

func TestAppendAfterAnotherNodesTruncationIsStillAnOutput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	appender := testfs.OpenInProcess(t, cluster.GetMount(0, "output"), unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	appender.Require(newWriteCall([]byte("part")))
	truncator := testfs.OpenInProcess(t, cluster.GetMount(1, "output"), unix.O_WRONLY|unix.O_TRUNC)
	time.Sleep(2 * time.Second) // The appender's node learns of the truncation while that descriptor is open.
	truncator.Require(closeCall)
	time.Sleep(time.Second)
	appender.Require(newWriteCall([]byte("more")))
	cluster.GetNode(0).Kill()
	_, err := os.ReadFile(cluster.GetMount(1, "output"))
	require.ErrorIs(t, err, unix.EIO)
}

func TestLinkBesideAMappingLeavesAForkedWriterUnfinished(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	path := cluster.GetMount(0, "output")
	runUntilPause(t, `perl -e 'open(F, ">", shift) or die; syswrite(F, "header"); if (!fork) { <STDIN>; exit } close(F); syswrite(STDERR, "."); wait' "$0" 2>&4`, path)
	time.Sleep(3 * time.Second) // The node notices that no release has followed the close.
	testfs.OpenInProcess(t, path, unix.O_RDWR).Require(testfs.Call{Operation: testfs.Store, Data: []byte("h")})
	require.NoError(t, os.Link(path, cluster.GetMount(0, "latest")))
	cluster.GetNode(0).Kill()
	require.ErrorIs(t, unix.Rename(cluster.GetMount(1, "output"), cluster.GetMount(1, "published")), unix.EIO)
}

func TestSyncFinishesASAMHeaderThroughAReadWriteDescriptor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	writer := testfs.OpenInProcess(t, cluster.GetMount(0, "header"), unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC)
	writer.Require(newWriteCall([]byte("@HD\tVN:1.0\n")))
	writer.Require(testfs.Call{Operation: testfs.Fsync})
	cluster.GetNode(0).Kill()
	knownbug.ExpectViolation(t, "E106", "input/output error", unix.Rename(cluster.GetMount(1, "header"), cluster.GetMount(1, "renamed")))
}

// Slurm opens a requeued job's output with these flags, while the first attempt can still be running.
func TestRetryBesideAHungAppenderIsAnOutput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	testfs.OpenInProcess(t, cluster.GetMount(0, "output"), unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND).Require(newWriteCall([]byte("first")))
	time.Sleep(time.Second)
	retry := testfs.OpenInProcess(t, cluster.GetMount(1, "output"), unix.O_WRONLY|unix.O_TRUNC|unix.O_APPEND)
	time.Sleep(time.Second)
	retry.Require(newWriteCall([]byte("part")))
	time.Sleep(2 * time.Second)
	cluster.GetNode(1).Kill()
	require.ErrorIs(t, unix.Rename(cluster.GetMount(2, "output"), cluster.GetMount(2, "renamed")), unix.EIO)
	_, err := os.ReadFile(cluster.GetMount(2, "output"))
	require.ErrorIs(t, err, unix.EIO)
}
