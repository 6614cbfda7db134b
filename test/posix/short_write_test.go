package posix

import (
	"runtime"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// Both calls have equal arguments, and the second is shorter than the rest of the first.
func TestSynchronousWriteAfterAFailedWriteWaitsForSubscribers(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	testfs.WriteFile(t, cluster.GetMount(0, "f"), "")
	writer := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	reader := testfs.OpenFile(t, cluster.GetMount(1, "f"), unix.O_RDONLY)
	readable, unreadable := allocateAligned(t, mib), allocateAligned(t, 3*mib)
	require.NoError(t, unix.Mprotect(unreadable, unix.PROT_NONE))
	vector := []unix.Iovec{{Base: &readable[0], Len: mib}, {Base: &unreadable[0]}}
	var pinner runtime.Pinner
	pinner.Pin(&vector[0])
	defer pinner.Unpin()
	write := func(unreadableBytes uint64) (int, error) {
		vector[1].Len = unreadableBytes
		length, _, errno := unix.Syscall6(unix.SYS_WRITEV, writer.Fd(), uintptr(unsafe.Pointer(&vector[0])), uintptr(len(vector)), 0, 0, 0)
		return convertCompletion(int64(length), errno)
	}
	requireKernelSize(t, reader, 0)

	node := cluster.GetNode(1)
	node.Pause()
	resumed := make(chan struct{})
	time.AfterFunc(time.Second, func() { node.Resume(); close(resumed) })
	defer func() { <-resumed }()
	require.ErrorIs(t, ignoreLength(write(3*mib)), unix.EFAULT)
	length, err := write(0)
	require.NoError(t, err)
	require.Equal(t, mib, length)
	requireKernelSize(t, reader, mib)
}
