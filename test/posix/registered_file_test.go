package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel sends no FLUSH when io_uring closes a file of its own table.
func TestCloseOfARegisteredFilePublishesItsWrites(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for _, keepsDescriptor := range []bool{false, true} {
		suite.Run(fmt.Sprintf("keeps descriptor=%t", keepsDescriptor), func(t *testing.T, a, b string) {
			requireRing(t)
			for index := range 10 {
				name, data := fmt.Sprint("/f", index), testfs.GenerateBytes(1, 4*kib)
				writeAndCloseRegisteredFile(t, a+name, data, keepsDescriptor)
				status, err := os.Stat(b + name)
				require.NoError(t, err)
				require.EqualValues(t, len(data), status.Size())
			}
		})
	}
}

func TestWriteToARegisteredFileWithAnOverwrittenEntryIsRefused(t *testing.T) {
	t.Parallel()
	cluster, data := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1}), testfs.GenerateBytes(1, 4*kib)
	file := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_CREAT|unix.O_WRONLY)
	testfs.OpenFile(t, file.Name(), unix.O_RDONLY)
	_, err := runWithOverwrittenEntry(t, cluster.GetNode(0), uring.Entry{}, func(ring *uring.Ring, afterSubmit func()) (int, error) {
		cluster.GetNode(0).Resume()
		require.NoError(t, errors.Join(registerFile(ring, file), file.Close()))
		cluster.GetNode(0).Pause()
		length, err := transfer{isWrite: true, buffer: data, entryFlags: registeredFile | forceWorker, afterSubmit: afterSubmit}.runOn(ring)
		_, closeErr := ring.Run(closeFirstRegisteredFile, nil)
		return length, errors.Join(err, closeErr)
	})
	require.ErrorIs(t, err, unix.EOPNOTSUPP)
	path := cluster.GetMount(1, "f")
	require.ErrorIs(t, os.Rename(path, path+".out"), unix.EIO, "the output lacks the refused write")
	require.NoError(t, unix.Removexattr(path, meta.LostWritesXattr))
	testfs.RequireContent(t, path, "")
}

// The kernel writes a core dump page by page, through a file that has no descriptor either.
func TestCoreDumpIsNotWrittenSynchronously(t *testing.T) {
	t.Parallel()
	var limit unix.Rlimit
	if pattern, _ := os.ReadFile("/proc/sys/kernel/core_pattern"); string(pattern) != "core\n" || unix.Getrlimit(unix.RLIMIT_CORE, &limit) != nil || limit.Max != unix.RLIM_INFINITY {
		t.Skip("this machine writes no core dumps to the working directory")
	}
	const pageCount = 2048
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: cluster.GetState().Endpoints})
	require.NoError(t, err)
	defer client.Close()
	command := exec.CommandContext(t.Context(), "sh", "-c", fmt.Sprintf(`ulimit -c unlimited; exec perl -e '$x = "x" x %d; kill ABRT => $$'`, pageCount*4*kib))
	command.Dir = cluster.GetMount(0)
	require.ErrorContains(t, command.Run(), "core dumped")
	snapshot, err := client.Read(t.Context(), kv.Get("absent"))
	require.NoError(t, err)
	require.Less(t, snapshot.Revision, int64(pageCount/2), "commits of the store")
}

// closeFirstRegisteredFile is an IORING_OP_CLOSE.
var closeFirstRegisteredFile = uring.Entry{Opcode: 19, FileIndex: 1}

// writeAndCloseRegisteredFile creates path, writes the first byte of data through a descriptor, and then all of it through a file table.
func writeAndCloseRegisteredFile(t *testing.T, path string, data []byte, keepsDescriptor bool) {
	file := testfs.OpenFile(t, path, unix.O_CREAT|unix.O_WRONLY)
	ring, err := openRing(file)
	require.NoError(t, err)
	defer ring.Close()
	testfs.WriteAt(t, file, 0, string(data[:1]))
	if !keepsDescriptor {
		require.NoError(t, file.Close())
	}
	length, err := transfer{isWrite: true, buffer: data, entryFlags: registeredFile}.runOn(ring)
	require.NoError(t, err)
	require.Len(t, data, length)
	_, err = ring.Run(closeFirstRegisteredFile, nil)
	require.NoError(t, err)
	runtime.KeepAlive(data)
}
