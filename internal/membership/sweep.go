package membership

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ownedKeys is a class of keys that belong to an incarnation, and the index of that among the numbers of a key.
type ownedKeys struct {
	class meta.Class
	index int
}

var pinKeys = ownedKeys{meta.ClassPin, 1}

// revokedKeys end with the revocation of their owner.
var revokedKeys = []ownedKeys{
	{meta.ClassLock, 2}, {meta.ClassAdvisory, 1}, {meta.ClassAdvisoryWait, 1},
	{meta.ClassSubscription, 1}, {meta.ClassUnsavedAppend, 1}, {meta.ClassRecall, 0}, {meta.ClassSequence, 0}, {meta.ClassOpenWriter, 1},
}

// SweepTombstones deletes the keys of revoked incarnations, and calls adopt to take over
// their deferred work. A tombstone is swept again if its sweeper dies first. It also releases the retentions that have ended.
func (i *Incarnation) SweepTombstones(ctx context.Context, adopt func(context.Context) error) error {
	snapshot, err := i.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassTombstone.Key()), Limit: kv.MaxWidth}, kv.List(meta.ClassRetention.Key()))
	if err != nil {
		return err
	} else if err := i.releaseEnded(ctx, snapshot.Results[1].Pairs); err != nil || len(snapshot.Results[0].Pairs) == 0 {
		return err
	}
	var completion kv.Operation
	revoked := map[uint64]bool{}
	for _, pair := range snapshot.Results[0].Pairs {
		revoked[meta.GetKeyNumber(pair.Key, 0)] = true
		completion.Delete(pair.Key)
	}
	if err := i.adoptBroadcasts(ctx, revoked); err != nil {
		return err
	}
	for _, owned := range revokedKeys {
		if err := deleteOwnedKeys(ctx, i.Client, i.Committer.Commit, owned, revoked); err != nil {
			return err
		}
	}
	for _, retention := range decodeRetentions(snapshot.Results[1].Pairs) {
		if retention.Kind == meta.RetainedPins {
			delete(revoked, retention.Incarnation)
		}
	}
	if err := deleteOwnedKeys(ctx, i.Client, i.Committer.Commit, pinKeys, revoked); err != nil {
		return err
	}
	if err := adopt(ctx); err != nil {
		return err
	}
	_, err = i.Committer.Commit(&completion)
	return err
}

func deleteOwnedKeys(ctx context.Context, client *kv.Client, commit func(*kv.Operation) (int64, error), keys ownedKeys, revoked map[uint64]bool) error {
	if len(revoked) == 0 {
		return nil
	}
	deletion := &kv.Operation{}
	for pair, err := range client.Scan(ctx, keys.class.GetSpan()) {
		if err != nil {
			return err
		}
		if revoked[meta.GetKeyNumber(pair.Key, keys.index)] {
			deletion.Delete(pair.Key)
		}
		if deletion.GetWidth() == kv.MaxWidth {
			if _, err := commit(deletion); err != nil {
				return err
			}
			deletion = &kv.Operation{}
		}
	}
	_, err := commit(deletion)
	return err
}
