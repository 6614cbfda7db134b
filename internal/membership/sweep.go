package membership

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ownerIndexes has, for each class of keys that die with an incarnation, the index of the
// incarnation among the numbers of a key.
var ownerIndexes = []struct {
	class meta.Class
	index int
}{
	{meta.ClassLock, 2}, {meta.ClassPin, 1}, {meta.ClassAdvisory, 1}, {meta.ClassAdvisoryWait, 1},
	{meta.ClassSubscription, 1}, {meta.ClassRecall, 0}, {meta.ClassSequence, 0}, {meta.ClassOpenWriter, 1},
}

// SweepTombstones deletes the keys of revoked incarnations, and calls adopt to take over
// their deferred work. A tombstone is swept again if its sweeper dies first.
func (i *Incarnation) SweepTombstones(ctx context.Context, adopt func(context.Context) error) error {
	snapshot, err := i.Client.Read(ctx, kv.Query{Span: kv.Prefix(meta.ClassTombstone.Key()), Limit: kv.MaxWidth})
	if err != nil || len(snapshot.Results[0].Pairs) == 0 {
		return err
	}
	var completion kv.Operation
	revoked := map[uint64]bool{}
	for _, pair := range snapshot.Results[0].Pairs {
		revoked[meta.GetKeyNumber(pair.Key, 0)] = true
		completion.Delete(pair.Key)
	}
	for _, owned := range ownerIndexes {
		if err := i.deleteOwnedKeys(ctx, owned.class, owned.index, revoked); err != nil {
			return err
		}
	}
	if err := adopt(ctx); err != nil {
		return err
	}
	_, err = i.Committer.Commit(&completion)
	return err
}

func (i *Incarnation) deleteOwnedKeys(ctx context.Context, class meta.Class, ownerIndex int, revoked map[uint64]bool) error {
	deletion := &kv.Operation{}
	for pair, err := range i.Client.Scan(ctx, kv.Prefix(class.Key())) {
		if err != nil {
			return err
		}
		if revoked[meta.GetKeyNumber(pair.Key, ownerIndex)] {
			deletion.Delete(pair.Key)
		}
		if deletion.GetWidth() == kv.MaxWidth {
			if _, err := i.Committer.Commit(deletion); err != nil {
				return err
			}
			deletion = &kv.Operation{}
		}
	}
	_, err := i.Committer.Commit(deletion)
	return err
}
