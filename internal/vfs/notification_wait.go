package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/meta"
)

// NotificationWaiter takes over the wait of a committed change of attributes for the kernels of other nodes. outcome gets one value.
// It returns nil only if the call cannot return successfully before that value is nil.
type NotificationWaiter func(outcome <-chan error) error

type notificationWaiterKey struct{}

// WithNotificationWaiter returns a context for one change that uses waiter.
func WithNotificationWaiter(ctx context.Context, waiter NotificationWaiter) context.Context {
	return context.WithValue(ctx, notificationWaiterKey{}, waiter)
}

// notifyAfterChange is subscription.Manager.NotifyAfterChange through the NotificationWaiter of ctx, if it has one.
func (s *session) notifyAfterChange(ctx context.Context, n *inode) error {
	notify := func(ctx context.Context) error { return s.subscriptions.NotifyAfterChange(ctx, &n.subscription) }
	waiter, hasWaiter := ctx.Value(notificationWaiterKey{}).(NotificationWaiter)
	if !hasWaiter || (!n.subscription.IsNotificationDue() && !s.subscriptions.IsBroadcastDue(n.GetNumber(), meta.OwnerBroadcast)) {
		return notify(ctx)
	}
	return waiter(s.kernel.StartWait(&n.kernel, notify))
}
