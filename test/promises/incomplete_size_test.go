package promises

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// savedContentByName has the content of the outputs that startUnfinishedOutputs leaves.
var savedContentByName = map[string]string{
	"empty": "", "short": "saved", "aligned": strings.Repeat("x", 8192), "hole": strings.Repeat("\x00", 1<<20),
}

func startUnfinishedOutputs(t *testing.T) *harness.Cluster {
	testfs.SkipWithoutPrograms(t, "perl", "rsync", "tar")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	runUntilPause(t, `cd "$0"; truncate -s 1M hole; exec 6> empty 7> short 8> aligned 9>> hole; env printf saved >&7; perl -e 'print "x" x 8192' >&8; pause`, cluster.GetMount(0))
	return cluster
}

// requireSizeBoundReadersFail checks each way to copy a file up to its size.
func requireSizeBoundReadersFail(t *testing.T, path, saved string) {
	t.Helper()
	copies := t.TempDir()
	for _, consumer := range [][]string{
		{"tar", "-cf", copies + "/archive", path}, {"tar", "--sparse", "-cf", copies + "/archive", path}, {"rsync", path, copies}, {"cp", path, copies},
		{"perl", "-e", `$size = -s $ARGV[0] or exit; open(F, $ARGV[0]) or die; read(F, $_, $size) == $size or die`, path},
		{"perl", "-e", `open(F, $ARGV[0]) or die; $size = sysseek(F, 0, 2) or die; sysseek(F, 0, 0); sysread(F, $_, $size) == $size or die`, path},
	} {
		require.Error(t, exec.Command(consumer[0], consumer[1:]...).Run(), "%q has copied an incomplete output", consumer)
	}
	require.EqualValues(t, len(saved)+1, testfs.GetStat(t, path).Size)
	content, err := os.ReadFile(path)
	require.ErrorIs(t, err, unix.EIO)
	require.Equal(t, saved, string(content))
	if saved == "" {
		return
	}
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	destination := testfs.OpenFile(t, copies+"/spliced", unix.O_CREAT|unix.O_WRONLY)
	for count := 1; count > 0 && err == nil; {
		count, err = unix.Sendfile(int(destination.Fd()), descriptor, nil, 1<<20)
	}
	require.ErrorIs(t, err, unix.EIO, "sendfile")
	if hole, err := unix.Seek(descriptor, 0, unix.SEEK_HOLE); err == nil { // The kernel has the larger size of a snapshot's file.
		require.EqualValues(t, len(saved)+1, hole)
	}
	mapping, err := unix.Mmap(descriptor, 0, len(saved)+1, unix.PROT_READ, unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	require.ErrorIs(t, testfs.CopyInKernel(make([]byte, 1), mapping[len(saved):]), unix.EFAULT)
}

// tar does not open an empty file. rsync reads exactly the size, and ignores the result of its close.
func TestReadersThatStopAtTheSizeFailOnAnIncompleteOutput(t *testing.T) {
	t.Parallel()
	for name, endNode := range map[string]func(*harness.Process){"before the fence": (*harness.Process).Kill, "stop": (*harness.Process).Terminate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startUnfinishedOutputs(t)
			for name, saved := range savedContentByName {
				require.EqualValues(t, len(saved), testfs.GetStat(t, cluster.GetMount(1, name)).Size, "the size while the writer of %q runs", name)
			}
			endNode(cluster.GetNode(0))
			requireSizeBoundReadersFail(t, cluster.GetMount(1, "empty"), "")
			for name, saved := range savedContentByName {
				path := cluster.GetMount(1, name)
				requireSizeBoundReadersFail(t, path, saved)
				if source, err := os.Open(path); err == nil {
					_, err = io.Copy(testfs.OpenFile(t, path+".copy", unix.O_CREAT|unix.O_WRONLY), source)
					require.ErrorIs(t, err, unix.EIO, "copy_file_range")
					require.Error(t, source.Close())
				}
				harness.Run(t, "lost-writes", "accept", path).RequireSuccess(t)
				require.EqualValues(t, len(saved), testfs.GetStat(t, path).Size)
				require.NoError(t, exec.Command("rsync", path, t.TempDir()).Run())
				testfs.RequireContent(t, path, saved)
			}
		})
	}
}

func TestReadersThatStopAtTheSizeFailOnAnIncompleteOutputInASnapshot(t *testing.T) {
	t.Parallel()
	cluster, mount := startUnfinishedOutputs(t), harness.CreateDirectory(t)
	cluster.GetNode(0).Terminate()
	require.Len(t, listLossCauses(t, cluster), len(savedContentByName))
	cluster.Run("snapshot", "create", "saved").RequireSuccess(t)
	harness.StartProcess(t, nil, "mount", mount, "--dir", cluster.Directory, "--snapshot", "saved")
	harness.WaitUntil(t, "the mount of the snapshot", func() bool { return unix.Access(mount+"/empty", unix.F_OK) == nil })
	for name, saved := range savedContentByName {
		requireSizeBoundReadersFail(t, filepath.Join(mount, name), saved)
	}
}

func TestWritersOfAnIncompleteOutputUseItsTrueSize(t *testing.T) {
	t.Parallel()
	cluster := startUnfinishedOutputs(t)
	runUntilPause(t, `perl -e 'sysopen(F, shift, 66) or die; syswrite(F, "page"); close(STDOUT); open(D, ">&F"); close(D); syswrite(STDERR, "."); <STDIN>' "$0" 2>&4`, cluster.GetMount(0, "database"))
	cluster.GetNode(0).Terminate()
	requireTrueSize := func(file *os.File, expected int) {
		t.Helper()
		require.EqualValues(t, expected+1, testfs.GetStat(t, file.Name()).Size)
		status, err := file.Stat()
		require.NoError(t, err)
		require.EqualValues(t, expected, status.Size())
		end, err := file.Seek(0, io.SeekEnd)
		require.NoError(t, err)
		require.EqualValues(t, expected, end)
	}
	requireTrueSize(testfs.OpenFile(t, cluster.GetMount(1, "database"), unix.O_RDWR), len("page"))

	path := cluster.GetMount(1, "short")
	for index, flags := range []int{unix.O_WRONLY, unix.O_WRONLY | unix.O_APPEND} {
		file := testfs.OpenFile(t, path, flags)
		requireTrueSize(file, len("saved")+index)
		testfs.GetStat(t, path)
		_, err := file.WriteString("+")
		require.NoError(t, err)
		position, err := file.Seek(0, io.SeekCurrent)
		require.NoError(t, err)
		require.EqualValues(t, len("saved+")+index, position)
		require.NoError(t, file.Close())
	}
	requireSizeBoundReadersFail(t, path, "saved++")
	require.NoError(t, os.Truncate(path, 2))
	requireSizeBoundReadersFail(t, path, "sa")
	require.NoError(t, os.Truncate(path, 0))
	require.Zero(t, testfs.GetStat(t, path).Size)
}
