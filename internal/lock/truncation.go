package lock

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// truncationSuffix follows the sender in the ClassRecall key of a notification that announces a truncation.
const truncationSuffix = 1

// IsTruncationAnnouncement reports whether AnnounceTruncation has written a ClassRecall key.
func IsTruncationAnnouncement(recallKey string) bool {
	return meta.GetKeyNumber(recallKey, 3) == truncationSuffix
}

// AnnounceTruncation returns once each other incarnation with a meta.ClassAppender key of inode has committed
// PlanAcknowledgement, or has lost its lease and so cannot publish. An incarnation must make one call at a time for each inode.
func (m *Manager) AnnounceTruncation(ctx context.Context, inode uint64) error {
	snapshot, err := m.incarnation.Client.Read(ctx, kv.List(meta.ClassAppender.Key(inode)))
	if err != nil {
		return err
	}
	var appenders []uint64
	for _, pair := range snapshot.Results[0].Pairs {
		if id := meta.GetKeyNumber(pair.Key, 1); m.isOtherMember(id) {
			appenders = append(appenders, id)
		}
	}
	for pending := range slices.Chunk(appenders, kv.MaxWidth) {
		announcement := notification{sender: m.incarnation, inode: inode, pending: pending, endsWithLease: true, announcesTruncation: true}
		if err := m.deliverNotification(ctx, &announcement); err != nil {
			return err
		}
	}
	return nil
}
