package fusefs

import (
	"context"
	"log/slog"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

const localLockPollInterval = 5 * time.Second

// warnOfLocalLocks logs the first advisory lock that it finds on a directory, which the kernel grants without
// a request. A read of /proc/locks briefly blocks all locking on the machine, so it happens only while a
// directory stays open.
func (o *operations) warnOfLocalLocks(ctx context.Context) {
	var wasOpen map[*vfs.Listing]bool
	for wait.Sleep(ctx, localLockPollInterval) == nil {
		isOpen, hasStayedOpen := map[*vfs.Listing]bool{}, false
		for _, listing := range o.listings.list() {
			isOpen[listing], hasStayedOpen = true, hasStayedOpen || wasOpen[listing]
		}
		if wasOpen = isOpen; !hasStayedOpen {
			continue
		}
		// The kernel has no record of the locks that this process grants.
		if description, isFound := o.server.proc.FindAdvisoryLock(o.server.device.Number); isFound {
			slog.Warn("a lock on a directory or special file does not exclude other nodes; lock a regular file",
				"proc_locks_entry", description)
			return
		}
	}
}
