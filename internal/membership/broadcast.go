package membership

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// adoptBroadcasts makes this incarnation the sender, and a recipient, of each broadcast that one in revoked has not completed.
func (i *Incarnation) adoptBroadcasts(ctx context.Context, revoked map[uint64]bool) error {
	for pair, err := range i.Client.Scan(ctx, meta.ClassRecall.GetSpan()) {
		if err != nil {
			return err
		}
		broadcast, isBroadcast := meta.ParseBroadcast(pair.Key)
		if !isBroadcast || broadcast.Recipient != broadcast.Sender || !revoked[broadcast.Sender] {
			continue
		}
		var operation kv.Operation
		broadcast.Recipient = i.ID
		operation.Put(broadcast.GetKey(), nil)
		broadcast.Sender = i.ID
		operation.Put(broadcast.GetKey(), nil)
		if _, err := i.Committer.Commit(&operation); err != nil {
			return err
		}
	}
	return nil
}
