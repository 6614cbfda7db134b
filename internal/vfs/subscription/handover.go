package subscription

import (
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/wait"
)

// ApplyPendingBroadcasts follows the import of a retired incarnation's mount. It returns once the kernel has each change whose broadcast
// is incomplete. A round that has listed the members before this one joined can still send its keys, so the scan uses each sender's own
// key, which lasts from the change until the last acknowledgement. The round of any later change includes this incarnation.
func (m *Manager) ApplyPendingBroadcasts(ctx context.Context) error {
	var group errgroup.Group
	for pair, err := range m.incarnation.Client.Scan(ctx, meta.ClassRecall.GetSpan()) {
		if err != nil {
			return errors.Join(err, group.Wait())
		} else if broadcast, isBroadcast := meta.ParseBroadcast(pair.Key); isBroadcast && broadcast.Sender == broadcast.Recipient && broadcast.Sender != m.incarnation.ID {
			group.Go(func() error {
				if err := m.updateKernelCopy(broadcast.Inode, broadcast.Kind); !metacache.IsGone(err) && !errors.Is(err, meta.ErrCorrupt) {
					return err
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// SubscribeAndRefresh is SubscribeForOpen for a file that was opened earlier. It defers nothing. If mayLackChange then reports true, it
// refreshes the kernel through queue, and returns once that is current.
func (m *Manager) SubscribeAndRefresh(ctx context.Context, n *File, mayLackChange func() bool, queue *wait.Queue) error {
	if err := m.subscribe(ctx, n); err != nil || !mayLackChange() {
		return err
	}
	result := make(chan error, 1)
	m.config.Cache.RunInQueue(queue, n.inode, new(atomic.Bool), func() { result <- m.files.RefreshKernelCopy(ctx, n.inode) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
