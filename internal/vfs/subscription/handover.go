package subscription

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
)

// ServePredecessorBroadcasts does the work that the retired incarnation of this node has been sent. Its leave then stands for the
// acknowledgements. The work continues after the end of ctx.
func (m *Manager) ServePredecessorBroadcasts(ctx context.Context) error {
	result := make(chan error, 1)
	go func() {
		var group errgroup.Group
		for pair, err := range m.incarnation.Client.Scan(m.incarnation.Lifetime, meta.ClassRecall.GetSpan(m.incarnation.Predecessor)) {
			if err != nil {
				group.Go(func() error { return err })
				break
			} else if broadcast, isBroadcast := meta.ParseBroadcast(pair.Key); isBroadcast && broadcast.Sender != broadcast.Recipient {
				group.Go(func() error { return m.updateKernelCopy(broadcast.Inode, broadcast.Kind) })
			}
		}
		result <- group.Wait()
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// SubscribeAndRefresh is SubscribeForOpen for a file that was opened earlier. It defers nothing, and returns once the kernel is current.
func (m *Manager) SubscribeAndRefresh(ctx context.Context, n *File) error {
	return m.subscribeAndRefresh(ctx, n)
}
