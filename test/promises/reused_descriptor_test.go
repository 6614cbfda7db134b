package promises

import (
	"cmp"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// During a slow truncation, the node stats the file through a descriptor of the caller, which here alternates with a directory.
func TestStatBesideATruncationKeepsAReusedDescriptorsDirectory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	logPath, directory := cluster.GetMount(0, "log"), testfs.MakeDirectory(t, cluster.GetMount(0, "directory"))
	testfs.WriteFile(t, logPath, "")
	testfs.WriteFile(t, directory+"/saved", "")
	openPath := func(path string) int { return int(testfs.OpenFile(t, path, unix.O_PATH).Fd()) }
	reusedDescriptor, directoryDescriptor := openPath(logPath), openPath(directory)
	reuseDescriptor := func() error {
		logDescriptor, err := unix.Open(logPath, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		err = cmp.Or(unix.Dup3(logDescriptor, reusedDescriptor, unix.O_CLOEXEC), unix.Close(logDescriptor))
		time.Sleep(time.Millisecond)
		return cmp.Or(err, unix.Dup3(directoryDescriptor, reusedDescriptor, unix.O_CLOEXEC))
	}
	statLog := func() error { return unix.Stat(logPath, &unix.Stat_t{}) }
	steps := []func() error{reuseDescriptor, statLog, statLog, statLog, statLog}
	for _, mount := range cluster.ListMounts()[1:] {
		appender := testfs.OpenFile(t, mount+"/log", os.O_WRONLY|os.O_APPEND)
		steps = append(steps, func() error {
			time.Sleep(20 * time.Millisecond)
			_, err := appender.WriteString("record\n")
			return err
		})
	}
	var isStopped atomic.Bool
	testfs.RunConcurrently(t, len(steps)+1, func(index int) (err error) {
		defer isStopped.Store(true)
		for count := 0; index == len(steps) && count < 4 && err == nil; count++ {
			time.Sleep(time.Second) // The appenders return to shared append mode.
			err = os.Truncate(logPath, 0)
		}
		for ; index < len(steps) && err == nil && !isStopped.Load(); time.Sleep(time.Millisecond) {
			err = steps[index]()
		}
		return err
	})
	require.Equal(t, []string{"saved"}, testfs.ListNames(t, directory))
}

// The node refreshes the kernel's attributes through a descriptor of the opener. Here each of those alternates with another file.
func TestReusedDescriptorDoesNotHideARemoteChange(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(1, "file"), "")
	openPath := func(path string) int { return int(testfs.OpenFile(t, path, unix.O_PATH).Fd()) }
	path, other := cluster.GetMount(0, "file"), openPath(os.DevNull)
	first, second := openPath(path), openPath(path)
	reader := testfs.OpenFile(t, path, os.O_RDONLY)
	mapping, err := unix.Mmap(int(reader.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE) // It keeps the file open without a stable descriptor.
	require.NoError(t, cmp.Or(err, reader.Close()))
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	writer := testfs.OpenFile(t, cluster.GetMount(1, "file"), os.O_WRONLY)
	for round := range 1000 {
		mode := os.FileMode(0o600 + round%0o100)
		var isChanged atomic.Bool
		testfs.RunConcurrently(t, 2, func(index int) (err error) {
			if index == 0 {
				defer isChanged.Store(true)
				return cmp.Or(writer.Chmod(mode), writer.Sync())
			}
			for err == nil && !isChanged.Load() {
				err = cmp.Or(unix.Dup3(first, second, unix.O_CLOEXEC), unix.Dup3(other, first, unix.O_CLOEXEC))
				first, second = second, first
			}
			return err
		})
		var cached unix.Statx_t
		require.NoError(t, unix.Statx(first, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MODE, &cached))
		require.Equal(t, mode, os.FileMode(cached.Mode).Perm(), "the kernel's mode in round %d", round)
	}
}
