package lock

import (
	"context"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// A polling subscriber refreshes its kernel without notifications. After each refresh it writes to its subscription key a revision
// that it had seen before the refresh began. That acknowledges the changes of all senders at once: a sender reads the keys after its
// commit has returned, and no higher revision than that of its read existed before then.

// SubscriberPollInterval is the pause between two refreshes of a polling subscriber, and between two reads of a sender that waits for one.
const SubscriberPollInterval = 10 * time.Millisecond

// EncodePolledRevision returns the value of a polling subscriber's key. No encoded number has its first byte and length.
func EncodePolledRevision(revision int64) []byte {
	return append([]byte{0}, meta.EncodeNumber(uint64(revision))...)
}

func decodePolledRevision(value []byte) (revision int64, isPolling bool) {
	if len(value) < 2 || value[0] != 0 {
		return 0, false
	}
	number, err := meta.DecodeNumber(value[1:])
	return int64(number), err == nil
}

// waitForPollers returns once each of pending has acknowledged a revision above readRevision, has unsubscribed or is revoked. It
// returns those that have stopped polling before that, and so need a notification.
func (m *Manager) waitForPollers(ctx context.Context, inode uint64, pending []uint64, readRevision int64) (stopped []uint64, _ error) {
	for checkedAt := m.incarnation.Now(); len(pending) > 0; {
		if err := wait.Sleep(ctx, SubscriberPollInterval); err != nil {
			return nil, err
		}
		if now := m.incarnation.Now(); now-checkedAt >= membership.HeartbeatInterval {
			if err := checkLiveness(ctx, m.incarnation, pending); err != nil {
				return nil, err
			}
			checkedAt = now
		}
		snapshot, err := m.incarnation.Client.Read(ctx, kv.List(meta.ClassSubscription.Key(inode)))
		if err != nil {
			return nil, err
		}
		var remaining []uint64
		for _, pair := range snapshot.Results[0].Pairs {
			id := meta.GetKeyNumber(pair.Key, 1)
			switch revision, isPolling := decodePolledRevision(pair.Value); {
			case !slices.Contains(pending, id) || m.incarnation.IsKnownRevoked(id):
			case !isPolling:
				stopped = append(stopped, id)
			case revision <= readRevision:
				remaining = append(remaining, id)
			}
		}
		pending = remaining
	}
	return stopped, nil
}
