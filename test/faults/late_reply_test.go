package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/workload"
)

// Other nodes see a change from its commit on, so its own node must not serve the old state until the reply.
func TestLateCommitReplyLeavesNoStaleCache(t *testing.T) {
	t.Parallel()
	for name, locksChildren := range map[string]bool{"inode-locks": false, "children-locks": true} {
		t.Run(name, func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			c := startCluster(t, clusterOptions{nodeCount: 2})
			if locksChildren {
				_, err := c.setHook(c.nodes[0], hook.LockChildrenEagerly, "")
				require.NoError(t, err)
			}
			for _, value := range workload.OwnedValues {
				if err := changeWithLateReply(c.nodes[0], c.nodes[1], value); err != nil {
					t.Errorf("%s: %v", value.Name, err)
				}
			}
		})
	}
}

// changeWithLateReply changes value on a while other threads reread it there. The reply to the commit
// arrives only after b has read the new stamp.
func changeWithLateReply(a, b *node, value workload.OwnedValue) error {
	const newStamp = history.InitialStamp + 1
	directory := a.getPath(value.Name)
	if err := cmp.Or(os.Mkdir(directory, 0o755), value.Create(directory)); err != nil {
		return err
	}
	var isSeenOnB, hasReturned atomic.Bool
	rereadValue := func(startsBeforeCommit bool) error {
		for ; !hasReturned.Load(); time.Sleep(time.Millisecond) {
			isNewStampExpected := isSeenOnB.Load()
			if !isNewStampExpected && !startsBeforeCommit {
				continue
			}
			if stamp, err := value.Read(directory, history.InitialStamp); err != nil {
				return err
			} else if isNewStampExpected && stamp != newStamp {
				return fmt.Errorf("%w: %s read stamp %d after %s had read %d", errViolation, a.name, stamp, b.name, newStamp)
			}
		}
		return nil
	}
	// The first reader can block until the reply in a call that precedes the commit.
	reader, lateReader := startCall(func() error { return rereadValue(true) }), startCall(func() error { return rereadValue(false) })
	time.Sleep(300 * time.Millisecond) // The kernel's timeouts grow with the age of the lock.
	defer a.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		response, err := send(ctx)
		if stamp, err := value.Read(b.getPath(value.Name), 0); err == nil && stamp == newStamp {
			isSeenOnB.Store(true)
			time.Sleep(50 * time.Millisecond)
		}
		return response, err
	})()
	err := startCall(func() error { return value.Write(directory, newStamp) }).wait()
	if hasReturned.Store(true); err == nil && !isSeenOnB.Load() {
		err = fmt.Errorf("%s did not see the change after any commit", b.name)
	}
	return errors.Join(err, reader.wait(), lateReader.wait())
}

// While a change waits for a recall, another thread must not put the old ACL back into the kernel's cache.
func TestACLReadDuringRecallIsNotCached(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	const aclName, newStamp = "system.posix_acl_access", history.InitialStamp + 1
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b, newACL := c.nodes[0], c.nodes[1], make([]byte, 64)
	value := workload.OwnedValues[slices.IndexFunc(workload.OwnedValues, func(v workload.OwnedValue) bool { return v.Name == "directory-acl" })]
	require.NoError(t, cmp.Or(value.Create(b.mount), value.Write(b.mount, newStamp)))
	aclLength, err := unix.Getxattr(b.getPath("value"), aclName, newACL)
	require.NoError(t, cmp.Or(err, value.Write(b.mount, history.InitialStamp)))
	directory, err := os.Open(a.getPath("value"))
	require.NoError(t, err)
	defer directory.Close()
	descriptor := int(directory.Fd()) // A read after a background commit would call Fd concurrently with Close.
	readNewACL := func() error {
		acl := make([]byte, len(newACL))
		if _, err := unix.Fgetxattr(descriptor, aclName, acl); err != nil || slices.Equal(acl, newACL) {
			return err
		}
		return errViolation
	}
	for range 50 { // b locks a directory that it reuses.
		require.DirExists(t, b.getPath("value"))
		time.Sleep(10 * time.Millisecond)
	}

	unset, err := c.setHook(b, hook.BeforeRecall, blockCaller)
	require.NoError(t, err)
	change := startCall(func() error { return unix.Fsetxattr(descriptor, aclName, newACL[:aclLength], 0) })
	require.NotNil(t, c.waitForPause(hook.BeforeRecall, waitTimeout, b))
	concurrentRead, laterReads := startCall(readNewACL), make(chan *pendingCall, 100)
	concurrentRead.hasReturned(hookDelay)
	defer a.proxy.InterceptCommits(func(ctx context.Context, _ *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		response, err := send(ctx)
		if stamp, err := value.Read(b.mount, 0); err == nil && stamp == newStamp {
			read := startCall(readNewACL)
			read.hasReturned(hookDelay)
			laterReads <- read
		}
		return response, err
	})()
	unset()
	require.NoError(t, change.wait())
	require.NoError(t, (<-laterReads).wait())
	_ = concurrentRead.wait() // It may return either ACL.
}
