package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// subscribedFiles spares the rename of a directory a commit for each closed file below it. A kernel can have an old size of a file
// only if its node has a subscription key, or has deferred that key since before the file's last change, which holds its read horizon back.
type subscribedFiles struct {
	session *session
	// hasKey is nil until the first file needs it, and is read after safeRevision.
	hasKey       map[uint64]bool
	safeRevision int64
	// err is that of the read, after which the results have no meaning.
	err error
}

func (f *subscribedFiles) NeedsNotification(ctx context.Context, record *meta.Inode) bool {
	if n := f.session.fs.table.find(record.Number); n != nil && !n.mayHaveUnnotifiedSize(record) {
		return n.subscription.IsNotificationDue() || n.mayHaveOldKernelSize(f.session)
	} else if !hasResizedVersion(record) {
		return false
	} else if f.hasKey == nil {
		f.hasKey = map[uint64]bool{}
		f.err = f.readKeys(ctx)
	}
	return f.err == nil && (record.Revision > f.safeRevision || f.hasKey[record.Number])
}

// readKeys leaves safeRevision 0 unless the subscription epoch is confirmed, because an opener can then lack its key.
func (f *subscribedFiles) readKeys(ctx context.Context) error {
	client := f.session.Client
	safeRevision, _, err := alloc.ReadSafeRevision(ctx, client)
	if err != nil {
		return err
	}
	if epoch, err := client.ReadKey(ctx, meta.ClassSubscriptionEpoch.Key()); err != nil || !meta.IsEpochConfirmed(epoch) {
		return err
	}
	for pair, err := range client.Scan(ctx, kv.Prefix(meta.ClassSubscription.Key())) {
		if err != nil {
			return err
		}
		f.hasKey[meta.GetKeyNumber(pair.Key, 0)] = true
	}
	f.safeRevision = safeRevision
	return nil
}

func (f *subscribedFiles) Err() error { return f.err }
