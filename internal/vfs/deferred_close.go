package vfs

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// deferredCloseTimeout ends the wait for the release after a deferred close. The handle then stays unfinished until that, as after any doubt.
	deferredCloseTimeout      = 250 * time.Millisecond
	deferredClosePollInterval = 250 * time.Microsecond
)

// GainsByDeferredClose is false for a log with few delegates. Its appends stay unsaved during each search, and without that time most saves
// would notify all appenders.
func (h *Handle) GainsByDeferredClose() bool {
	return h.inode.subscription.HasSpareDelegates() || hook.IsSet(hook.AlwaysDeferLogCloses)
}

// MayDeferClose precedes a flush. See completeness.File.MayDeferClose.
func (h *Handle) MayDeferClose() bool {
	return h.inode.completeness.MayDeferClose(&h.writer, h.inode.GetRecord())
}

// TryDeferClose follows a successful FlushDuplicate. See completeness.File.TryDeferClose.
func (h *Handle) TryDeferClose() bool { return h.inode.completeness.TryDeferClose(&h.writer) }

// waitForDeferredCloses follows the finish of a handle, and precedes its commit. The kernel sends a release without any lock of the file.
// It counts polls instead of reading a clock, so that a pause of this node does not end the wait.
func (n *inode) waitForDeferredCloses(ctx context.Context) error {
	for pollCount := 0; n.completeness.AwaitsRelease(); pollCount++ {
		if pollCount >= int(deferredCloseTimeout/deferredClosePollInterval) {
			n.completeness.EndDeferredCloses()
			break
		} else if err := wait.Sleep(ctx, deferredClosePollInterval); err != nil {
			return err
		}
	}
	return nil
}
