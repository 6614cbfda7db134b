package fusefs

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/vfs"
)

// The kernel holds these locks from before a request until after its reply:
//
//	SETATTR, SETXATTR, REMOVEXATTR   the inode
//	WRITE, FALLOCATE                 the file
//	CREATE, MKDIR, MKNOD, SYMLINK    the parent
//	LINK                             the new parent and the file
//	UNLINK, RMDIR                    the parent and the victim
//	RENAME                           both parents, source and target; between directories also the mount's rename mutex
//	LOOKUP, READDIR                  the directory, shared; or the locks of the change for which the LOOKUP is sent
//
// Another node can need the same locks in its own kernel to acknowledge a change: it moves a dentry under the parents' locks, and probes
// an inode's lock before a refresh. A rename there can hold one of them while it waits for a second one, and sends no request
// meanwhile. So a change waits for other nodes under these locks for only retry.StallTimeout. Before its commit, package retry
// continues the wait. After its commit, waitAfterCommit does.

var errUnacknowledgedChange = errors.New("a change has taken effect, but another node has not yet updated its kernel")

// waitAfterCommit returns nil only if the call of header cannot return successfully before outcome has nil. A stalled wait continues
// after the reply, with the caller stopped, and afterStop follows it. isStopped reports that. The close of cancel ends any other wait.
func (o *operations) waitAfterCommit(ctx context.Context, cancel <-chan struct{}, header *fuse.InHeader, outcome <-chan error, afterStop func()) (isStopped bool, _ error) {
	for timeout := retry.StallTimeout; ; timeout = healthyInterruptDelay {
		select {
		case err := <-outcome:
			return false, err
		case <-cancel:
			return false, vfs.ErrNotificationPending
		case <-time.After(timeout):
		}
		if o.newCallControl(ctx, header).tryReturnAfterTask(func() error {
			err := <-outcome
			if err == nil {
				afterStop()
			}
			return err
		}) {
			return true, nil
		} else if timeout == healthyInterruptDelay && o.fs.CheckHealth() == nil {
			return false, errUnacknowledgedChange // Only this ends a deadlock of traced or io_uring callers.
		}
	}
}
