package faults

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
)

// The proxy stands for an etcd that is full only between two commits of the writer, and then for a slow retry of the reader.
func TestCloseWaitsForAReaderThatABrieflyFullStoreRefused(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2, store: "etcd"})
	writer, reader, name := c.nodes[0], c.nodes[1], newFileName()
	require.NoError(t, os.WriteFile(writer.getPath(name), nil, 0o644))
	time.Sleep(100 * time.Millisecond) // The RELEASE ends the creator's lock.
	remove := reader.proxy.InterceptCommits(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if !slices.ContainsFunc(request.GetSuccess(), func(operation *pb.RequestOp) bool { return operation.GetRequestDeleteRange() == nil }) {
			return send(ctx) // A full etcd accepts deletions, as TestFullEtcdAcceptsTheEndOfASubscriptionEpoch shows.
		}
		return nil, rpctypes.ErrGRPCNoSpace
	})
	descriptor, err := unix.Open(reader.getPath(name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	var size int
	change := startCall(func() (err error) {
		if err = appendByte(writer.getPath(name)); err == nil {
			size, err = unix.IoctlGetInt(descriptor, unix.TIOCINQ)
		}
		return err
	})
	change.hasReturned(time.Second)
	remove()
	require.NoError(t, change.wait())
	require.NoError(t, unix.Close(descriptor))
	require.Equal(t, 1, size, "the result of FIONREAD after another node's close")
}
