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

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/test/faults/proxy"
)

func appendByte(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString("x")
	return errors.Join(err, file.Close())
}

// openAndPauseReader opens a new, empty file under a read lease, and stops the reader before its subscription commits.
func (c *cluster) openAndPauseReader(writer, reader *node) (name string, descriptor int, resume func()) {
	var commits proxy.Gate
	remove := reader.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if err := commits.Wait(ctx); err != nil {
			return nil, err
		}
		return send(ctx)
	})
	var unblock func()
	require.NoError(c.t, waitUntil("an open without a commit", waitTimeout, func() bool {
		name = newFileName()
		require.NoError(c.t, os.WriteFile(writer.getPath(name), nil, 0o644))
		time.Sleep(100 * time.Millisecond) // A follower grants no lease on a key whose write it has yet to apply.
		unblock = commits.Block()
		open := startCall(func() (err error) {
			descriptor, err = unix.Open(reader.getPath(name), unix.O_RDONLY|unix.O_CLOEXEC, 0)
			return err
		})
		isDeferred := open.hasReturned(200 * time.Millisecond)
		if !isDeferred {
			unblock()
			defer func() { require.NoError(c.t, unix.Close(descriptor)) }()
		}
		require.NoError(c.t, open.wait())
		return isDeferred
	}))
	require.NoError(c.t, reader.pause())
	return name, descriptor, func() {
		unblock()
		remove()
		require.NoError(c.t, reader.resume())
	}
}

func TestCloseWaitsForAReaderThatPausesBeforeItsSubscription(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	c := startCluster(t, clusterOptions{nodeCount: 2, store: "builtin"})
	writer, reader := c.nodes[0], c.nodes[1]
	time.Sleep(5 * alloc.HorizonInterval) // Until the horizons have passed its election, the first leader reports all members.
	for _, killsLeader := range []bool{false, true} {
		leader, err := c.findLeader()
		require.NoError(t, err)
		name, descriptor, resume := c.openAndPauseReader(writer, reader)
		if killsLeader {
			require.NoError(t, c.replicas[leader].kill())
		}
		var size int
		change := startCall(func() (err error) {
			if err = errors.Join(os.Rename(writer.getPath(name), writer.getPath("renamed")), appendByte(writer.getPath("renamed"))); err == nil {
				size, err = unix.IoctlGetInt(descriptor, unix.TIOCINQ)
			}
			return err
		})
		change.hasReturned(1400 * time.Millisecond)
		resume()
		require.NoError(t, errors.Join(change.wait(), unix.Close(descriptor)))
		require.Equal(t, 1, size, "FIONREAD with killsLeader=%t", killsLeader)
	}
}
