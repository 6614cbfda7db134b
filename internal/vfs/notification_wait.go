package vfs

import (
	"cmp"
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/kernelcall"
	"github.com/leasefs/leasefs/internal/meta"
)

// NotificationWaiter takes over the wait of a committed change for the kernels of other nodes. outcome gets one value.
// It returns nil only if the call cannot return successfully before that value is nil.
type NotificationWaiter func(outcome <-chan error) error

type notificationWaiterKey struct{}

// WithNotificationWaiter returns a context for one change that uses waiter.
func WithNotificationWaiter(ctx context.Context, waiter NotificationWaiter) context.Context {
	return context.WithValue(ctx, notificationWaiterKey{}, waiter)
}

// notifyAfterChange is subscription.Manager.NotifyAfterChange through the NotificationWaiter of ctx, if it has one.
func (s *session) notifyAfterChange(ctx context.Context, n *inode) error {
	isDue := n.subscription.IsNotificationDue() || s.subscriptions.IsBroadcastDue(n.GetNumber(), meta.OwnerBroadcast)
	return s.runNotification(ctx, n, isDue, func(ctx context.Context) error { return s.subscriptions.NotifyAfterChange(ctx, &n.subscription) })
}

// notifyAfterSync is the same for the size that a publication has changed.
func (s *session) notifyAfterSync(ctx context.Context, n *inode) error {
	return s.runNotification(ctx, n, n.subscription.IsNotificationDue(), func(ctx context.Context) error {
		return cmp.Or(s.subscriptions.NotifySubscribers(ctx, &n.subscription), s.kernel.RaiseSizeAfterAppend(ctx, &n.kernel))
	})
}

// delayStalledReturn returns the waiter of a synchronous write. See WriteOptions.TryDelayReturn.
func delayStalledReturn(tryDelayReturn func(task func() error) bool) NotificationWaiter {
	return func(outcome <-chan error) error {
		select {
		case err := <-outcome:
			return err
		case <-time.After(kernelcall.DataStallTimeout):
		}
		if tryDelayReturn != nil && tryDelayReturn(func() error { return <-outcome }) {
			return nil
		}
		return <-outcome
	}
}

func (s *session) runNotification(ctx context.Context, n *inode, isDue bool, notify func(context.Context) error) error {
	waiter, hasWaiter := ctx.Value(notificationWaiterKey{}).(NotificationWaiter)
	if !hasWaiter || !isDue {
		return notify(ctx)
	}
	return waiter(s.kernel.StartWait(&n.kernel, notify))
}
