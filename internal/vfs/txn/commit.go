package txn

import (
	"sync"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

func (t *Transaction) commit() error {
	m := t.manager
	if err := t.applyContentPolicy(); err != nil {
		return err
	} else if err := t.requireTouchable(); err != nil {
		return err
	}
	changes := t.changeBuffer[:0]
	for index, edit := range t.edits {
		if changes = append(changes, m.files.DescribeChange(edit.inode, edit.record, t.PromisesVisibility)); edit.record.IsDirectory() && edit.record.Links == 0 {
			if err := t.deleteDirectory(edit.inode, edit.record); err != nil {
				return err
			}
			m.config.Quotas.LogChange(&t.Operation, edit.previous, nil)
		} else {
			meta.PutInode(&t.Operation, edit.record)
			m.config.Quotas.LogChange(&t.Operation, edit.previous, edit.record)
		}
		if edit.record.Revision == 0 {
			t.TrackReaders(meta.ClassEntry.Key(), edit.record.Number)
		}
		changes[index].IsBroadcastExclusive = t.isBroadcastExclusive
		if edit.mayTakeLease {
			t.edits[index].leased = m.config.Cache.AskForClosingLease(&t.Operation, edit.inode, edit.record)
		}
	}
	if t.orphaned != nil {
		m.config.Reclaimer.PlanUnlink(&t.Operation, t.orphaned)
		defer m.config.Horizon.Release(m.config.Horizon.Acquire())
	}
	revision, err := m.files.CommitChanges(&t.Operation, changes...)
	if err != nil {
		return err
	}
	for index, edit := range t.edits {
		n, record := edit.inode, edit.record
		if m.files.NoteVersion(changes[index], record); record.IsDirectory() {
			n.NoteDirectoryVersion(edit.previous, record, revision.value)
		}
		m.config.Cache.NoteEdit(n, record, revision.value, edit.leased)
		m.files.FinishEdit(n, record, edit.receipt, n == t.Victim)
		if ticket := t.tickets[n]; ticket != nil {
			ticket.MarkConsumed()
			delete(t.tickets, n)
			m.config.Table.Release(n)
		}
	}
	for _, directory := range t.touched {
		directory.NoteTouch(t.now, revision.value)
	}
	if t.orphaned != nil {
		m.config.Reclaimer.AddUnlinked(t.orphaned)
	}
	return nil
}

// CommitRecord writes the next version of an inode that no other node can have locked, together with operation. It sets record.Revision.
func (m *Manager) CommitRecord(n *metacache.Inode, record *meta.Inode, operation *kv.Operation) error {
	meta.RequireUnchanged(operation, record)
	m.config.Quotas.LogChange(operation, n.GetRecord(), record) // If the remembered version is a later one, the commit fails.
	change := m.files.DescribeChange(n, record, true)
	meta.PutInode(operation, record)
	leased := m.config.Cache.AskForClosingLease(operation, n, record)
	revision, err := m.files.CommitPublication(operation, change, record)
	if err == nil {
		m.config.Cache.NoteVersion(n, record, revision.value, leased)
	}
	return err
}

// Commit applies operation, which writes no inode or entry. It returns kv.ErrConflict if a condition is false.
func (m *Manager) Commit(operation *kv.Operation) (Revision, error) {
	revision, err := m.incarnation.Committer.Commit(operation)
	return Revision{revision}, err
}

// DeferDeletion deletes key with a later commit, unless it has been written again after revision.
func (m *Manager) DeferDeletion(key string, revision Revision) {
	var operation kv.Operation
	revision.RequireUnchanged(&operation, key)
	operation.Delete(key)
	m.incarnation.Committer.DeferRelease(&operation)
}

var idleOperations = sync.Pool{New: func() any { return new(kv.Operation) }}

// NewOperation returns an empty operation with reused buffers, for RecycleOperation.
func NewOperation() *kv.Operation { return idleOperations.Get().(*kv.Operation) }

// RecycleOperation follows the last use of operation.
func RecycleOperation(operation *kv.Operation) {
	operation.Reset()
	idleOperations.Put(operation)
}
