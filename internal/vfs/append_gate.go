package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// reopenGate requires appends.publishing. It follows a compaction that lacked blocks, without which no node can lock the file.
// An append record needs only the blocks that its writes have reserved. The edit of the record recalls the page locks.
func (n *inode) reopenGate(ctx context.Context, s *session) error {
	return s.transactions.Run(ctx, func(t *txn.Transaction) error {
		t.TicketRequest.IsSatisfied = func() bool { return n.getMode() == exclusive }
		if n.hasPageLock() { // Nobody recalls this node's own.
			if err := s.releaseLock(n); err != nil {
				return err
			}
		}
		records, err := t.Edit(&n.Inode)
		switch {
		case err != nil:
			return err
		case n.hasPageLock():
			return kv.ErrConflict
		case records[0].SharedAppend:
			t.Put(meta.ClassAppendGate.Key(n.number), nil)
		}
		return nil
	})
}
