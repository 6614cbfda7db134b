package faults

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
)

// During an extension, the kernel limits the size of a stat to its own. Here another node shrinks the file below that limit,
// while the stat waits and the extension waits for a reader's acknowledgement.
func TestStatDuringAnOvertakenExtensionOmitsTheOldSize(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	const oldSize, extendedSize, shrunkSize = 100, 300, 50
	c := startCluster(t, clusterOptions{nodeCount: 3})
	a, b, readerNode, name := c.nodes[0], c.nodes[1], c.nodes[2], newFileName()
	require.NoError(t, os.WriteFile(a.getPath(name), make([]byte, oldSize), 0o644))
	reader, err := os.Open(readerNode.getPath(name))
	require.NoError(t, err)
	defer reader.Close()
	file, err := os.OpenFile(a.getPath(name), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	time.Sleep(1500 * time.Millisecond) // The reader has its subscription and pin by then.

	commitAllowed := make(chan struct{})
	defer readerNode.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		<-commitAllowed
		return send(ctx)
	})()
	// Requests would make the reader's node take a lock, whose release is a commit too.
	waitForSize := func(size uint64) error {
		return waitUntil("the size in the reader's kernel", waitTimeout, func() bool {
			var cached unix.Statx_t
			return unix.Statx(int(reader.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &cached) == nil && cached.Size == size
		})
	}
	extension := startCall(func() error { return file.Truncate(extendedSize) })
	require.NoError(t, waitForSize(extendedSize))
	stat := startCall(func() error { return checkSizeIn(file, extendedSize, shrunkSize) })
	stat.hasReturned(200 * time.Millisecond)
	shrink := startCall(func() error { return os.Truncate(b.getPath(name), shrunkSize) })
	require.NoError(t, waitForSize(shrunkSize))
	stat.hasReturned(500 * time.Millisecond)
	hasExtensionReturned := extension.hasReturned(time.Millisecond)
	close(commitAllowed)
	require.NoError(t, errors.Join(extension.wait(), shrink.wait(), stat.wait()))
	require.False(t, hasExtensionReturned, "the extension must outlast the other node's truncation")
}
