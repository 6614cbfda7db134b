package lock

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// HasNotifiedWaiter reports whether an incarnation that waits for the lock of inode has yet to acknowledge this one's notification.
func (m *Manager) HasNotifiedWaiter(ctx context.Context, inode uint64) (bool, error) {
	client := m.incarnation.Client
	snapshot, err := client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassLock.Key(inode, meta.LockWaiting)), KeysOnly: true})
	if err != nil {
		return false, err
	}
	for pairs := range slices.Chunk(snapshot.Results[0].Pairs, kv.MaxWidth) {
		sent := notification{sender: m.incarnation, inode: inode}
		for _, pair := range pairs {
			sent.pending = append(sent.pending, meta.GetKeyNumber(pair.Key, 2))
		}
		keys, err := client.Read(ctx, sent.listQueries()...)
		if err != nil {
			return false, err
		} else if sent.updatePending(keys.Results); len(sent.pending) > 0 {
			return true, nil
		}
	}
	return false, nil
}
