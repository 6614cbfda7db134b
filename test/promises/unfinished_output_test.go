package promises

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// Each job is in a program that ignores errors, and has not yet printed its result, when its node is killed.
func TestNoConsumerReadsTheOutputOfAKilledNode(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl", "rsync", "tar")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	// The parent closes its descriptor once the child has made its own.
	const spawnChild = `perl -e 'open(F, ">", shift) or die; syswrite(F, shift); pipe(R, W);
		if (!fork) { open(STDOUT, ">&F"); exec "cat" } close(W); <R>; close(F)' "$0" "$1"`
	savedByJob := map[string]string{
		`pause > "$0"`:                                "",
		`{ env printf header; pause; } > "$0"`:        "header",
		`printf header > "$0"; pause >> "$0"`:         "header",
		`exec 3> "$0"; printf header >&3; pause`:      "header",
		`{ printf header; sync "$0"; pause; } > "$0"`: "header",
		`set -- ""; ` + spawnChild + `; pause`:        "",
		`set -- header; ` + spawnChild + `; pause`:    "header",
	}
	savedByName := map[string]string{}
	for script, saved := range savedByJob {
		name := string(rune('a' + len(savedByName)))
		savedByName[name] = saved
		t.Logf("%s: %s", name, script)
		runUntilPause(t, script, cluster.GetMount(0, name))
	}
	runUntilPause(t, `{ env printf com; printf plete; } > "$0"; pause`, cluster.GetMount(0, "closed"))
	cluster.GetNode(0).Kill()

	copies := t.TempDir()
	for name, saved := range savedByName {
		path := cluster.GetMount(1, name)
		for _, consumer := range [][]string{
			{"cat", path}, {"md5sum", path}, {"cp", path, copies}, {"cp", path, cluster.GetMount(1, "copy")},
			{"sync", path}, {"mv", path, cluster.GetMount(1, "published")},
		} {
			require.Error(t, exec.Command(consumer[0], consumer[1:]...).Run(), "%q", consumer)
		}
		require.Error(t, exec.Command("rsync", path, copies).Run())
		require.Error(t, exec.Command("tar", "-cf", copies+"/archive", path).Run())
		requireIncompleteContent(t, path, saved, saved)
	}
	testfs.RequireContent(t, cluster.GetMount(1, "closed"), "complete")
	require.Empty(t, listLossCauses(t, cluster))
}

func TestRsyncFailsOnAnOutputWithUnsavedBytes(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl", "rsync")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	runUntilPause(t, `{ env printf saved; perl -e 'syswrite(STDOUT, "unsaved"); syswrite(STDERR, "."); <STDIN>' 2>&4; } > "$0"`, cluster.GetMount(0, "output"))
	path := cluster.GetMount(1, "output")
	require.NoError(t, os.Chmod(path, 0o600), "the change that publishes the buffer")
	cluster.GetNode(0).Kill()
	require.Error(t, exec.Command("rsync", path, t.TempDir()).Run())
	requireIncompleteContent(t, path, "saved", "savedunsaved")
}

func TestMappedOutputIsUnfinishedAfterTheCloseOfItsDescriptor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	file := testfs.OpenFile(t, cluster.GetMount(0, "output"), unix.O_CREAT|unix.O_TRUNC|unix.O_RDWR)
	require.NoError(t, file.Truncate(4096))
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	require.NoError(t, file.Close())
	_, err = unix.Getrandom(mapping[:8], 0) // A page fault of a goroutine would block the garbage collector.
	require.NoError(t, err)
	cluster.GetNode(0).Kill()
	_, err = os.ReadFile(cluster.GetMount(1, "output"))
	require.ErrorIs(t, err, unix.EIO)
}

func TestOwnerAcceptsAnIncompleteOutputWithoutRoot(t *testing.T) {
	t.Parallel()
	const ownerID, otherID = 1001, 1002
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.OpenInProcess(t, cluster.GetMount(0, "log"), unix.O_CREAT|unix.O_WRONLY).Require(newWriteCall([]byte("progress")))
	require.NoError(t, os.Chown(cluster.GetMount(1, "log"), ownerID, ownerID))
	cluster.GetNode(0).Kill()
	binary, err := os.Open(harness.GetBinary(t)) // Other users may not reach the directories of the test.
	require.NoError(t, err)
	defer binary.Close()
	acceptAs := func(id uint32) error {
		command := exec.Command("/proc/self/fd/3", "lost-writes", "accept", "/proc/self/fd/4/log")
		command.ExtraFiles = []*os.File{binary, testfs.OpenFile(t, cluster.GetMount(1), unix.O_RDONLY)}
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: id, Gid: id}}
		return command.Run()
	}
	require.Error(t, acceptAs(otherID))
	require.NoError(t, acceptAs(ownerID))
	testfs.RequireContent(t, cluster.GetMount(1, "log"), "progress")
}
