package faults

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/knownbug"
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
	remove := reader.proxy.InterceptCommits(func(context.Context, *pb.TxnRequest, proxy.Sender) (*pb.TxnResponse, error) {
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
	var violation error
	if size != 1 {
		violation = fmt.Errorf("FIONREAD gave %d after another node's close of 1 byte", size)
	}
	knownbug.ExpectIntermittentFailure(t, violation)
}
