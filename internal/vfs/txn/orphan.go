package txn

import (
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// PlanOrphanChange replaces previous, which has no links and which no node has open, with next. A nil next deletes the inode.
// No node caches such a record under a lock, so the change needs no ticket.
func (m *Manager) PlanOrphanChange(operation *kv.Operation, previous, next *meta.Inode) {
	key := meta.ClassInode.BuildKey(operation, previous.Number)
	operation.RequireRevision(key, previous.Revision)
	if m.config.Quotas.LogChange(operation, previous, next); next == nil {
		operation.Delete(key)
	} else {
		meta.PutInode(operation, next)
	}
}

// CommitOrphans is Commit for an operation that may have the results of PlanOrphanChange. It returns the store's revision, which
// the reclaimer compares with read horizons.
func (m *Manager) CommitOrphans(operation *kv.Operation) (int64, error) {
	revision, err := m.Commit(operation)
	return revision.value, err
}
