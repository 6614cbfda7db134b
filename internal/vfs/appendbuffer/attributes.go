package appendbuffer

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// Once shared append mode has ended, buffered appends need the exclusive lock. Its holder can keep that until this node has
// acknowledged a notification. So a refresh does not wait for such appends, and adds their length to the size.

// appendLockWait is the wait of a publication of appends for the exclusive lock. It ends before any of them is written.
type appendLockWait struct{ byteCount int }

// CountBlockedBytes returns the length of all buffered appends while they wait for the lock, and otherwise 0. No version
// of the file that was read before the call has any of them.
func (b *Buffer) CountBlockedBytes() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if lockWait := b.lockWait.Load(); lockWait != nil {
		return uint64(lockWait.byteCount + len(b.data))
	}
	return 0
}

// GetAttributesForRefresh is GetAttributes without a wait for another node's lock.
func (a *Appender) GetAttributesForRefresh(ctx context.Context, b *Buffer) (metacache.Attributes, error) {
	if !b.isPending.Load() {
		return a.files.GetAttributesWithoutAppends(ctx, b.inode)
	}
	published, isRetained := make(chan error, 1), false
	a.config.Table.Retain(b.inode)
	a.config.Tasks.Go(func() {
		defer a.config.Table.Release(b.inode)
		var err error
		isRetained, err = a.TryPublish(a.incarnation.Lifetime, b)
		published <- err
	})
	for {
		if lockWait := b.lockWait.Load(); lockWait != nil {
			attributes, err := a.files.GetAttributesWithoutAppends(ctx, b.inode)
			if attributes.Size += b.CountBlockedBytes(); err != nil || b.lockWait.Load() == lockWait {
				return attributes, err
			}
		}
		select {
		case err := <-published:
			if err != nil {
				return metacache.Attributes{}, err
			} else if isRetained {
				return a.getAttributesWithRetainedAppends(ctx, b)
			}
			return a.files.GetAttributesWithoutAppends(ctx, b.inode)
		case <-ctx.Done():
			return metacache.Attributes{}, ctx.Err()
		case <-time.After(lockWaitPollInterval):
		}
	}
}

const lockWaitPollInterval = time.Millisecond

// GetAttributes publishes the appends first. If they are retained, it adds their length to the size.
func (a *Appender) GetAttributes(ctx context.Context, b *Buffer) (metacache.Attributes, error) {
	if isRetained, err := a.TryPublish(ctx, b); err != nil {
		return metacache.Attributes{}, err
	} else if isRetained {
		return a.getAttributesWithRetainedAppends(ctx, b)
	}
	return a.files.GetAttributesWithoutAppends(ctx, b.inode)
}
