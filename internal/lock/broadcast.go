package lock

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// Broadcast returns once each other member has committed PlanAcknowledgement, or has lost its lease. An incarnation must make
// one call at a time for each inode and kind.
func (m *Manager) Broadcast(ctx context.Context, inode uint64, kind meta.BroadcastKind) error {
	snapshot, err := m.incarnation.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassAlive.Key()), KeysOnly: true})
	if err != nil {
		return err
	}
	var recipients []uint64
	for _, pair := range snapshot.Results[0].Pairs {
		if id := meta.GetKeyNumber(pair.Key, 0); id != m.incarnation.ID {
			recipients = append(recipients, id)
		}
	}
	for pending := range slices.Chunk(recipients, kv.MaxWidth) {
		if err := m.deliverNotification(ctx, &notification{sender: m.incarnation, inode: inode, pending: pending, endsWithLease: true, suffix: uint64(kind)}); err != nil {
			return err
		}
	}
	return nil
}
