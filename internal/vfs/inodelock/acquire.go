package inodelock

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

var errLockHeld = errors.New("this node already holds the exclusive lock")

// LockShared returns with the inode's mutex and a lock held, recalling a writer if necessary.
func (m *Manager) LockShared(ctx context.Context, n *File) error {
	for isFirst := true; ; isFirst = false {
		if isCached, err := m.LockIfCached(ctx, n); isCached || err != nil {
			return err
		}
		if isFirst && n.inode.GetRecord() != nil {
			m.config.Cache.TryLockShared(ctx, n.inode)
		} else if err := m.lockSharedWithTicket(ctx, n); !errors.Is(err, kv.ErrConflict) && !errors.Is(err, metacache.ErrLockBusy) {
			return err
		}
	}
}

func (m *Manager) lockSharedWithTicket(ctx context.Context, n *File) error {
	ticket, err := m.config.Locks.WaitForTicket(ctx, n.inode.GetNumber(), lock.TicketRequest{IsSatisfied: func() bool { return n.inode.GetMode() != metacache.Unlocked }})
	if err != nil {
		return err
	}
	releaseTicket := sync.OnceFunc(ticket.Release)
	if err = m.config.AppendLog.EndSharedAppend(ctx, n.inode, releaseTicket); err == nil {
		err = m.config.Cache.LockInode(ctx, n.inode)
	}
	if err == nil {
		if err = metacache.ErrLockBusy; n.inode.GetMode() == metacache.Unlocked {
			err = m.config.Cache.CommitSharedLock(ctx, n.inode, ticket)
		}
		if err != nil {
			n.inode.Mutex.Unlock()
		}
	}
	if err != nil {
		releaseTicket()
	} else {
		ticket.MarkConsumed()
	}
	return err
}

// LockExclusive returns with the inode's mutex and the exclusive lock held, and no excess extent blocks.
// If isForAppend and other nodes write to the file too, it returns appendlog.ErrSharedAppend instead.
func (m *Manager) LockExclusive(ctx context.Context, n *File, isForAppend bool) error {
	if isHeld, err := m.LockIfExclusive(ctx, n); err != nil {
		return err
	} else if !isHeld {
		if err := m.acquireExclusive(ctx, n, isForAppend); err != nil {
			return err
		}
	}
	if err := m.files.FreeExcessExtentBlocks(ctx, n.inode); err != nil {
		n.inode.Mutex.Unlock()
		return err
	}
	return nil
}

// LockIfExclusive acquires the inode's mutex only if this node holds the exclusive lock.
func (m *Manager) LockIfExclusive(ctx context.Context, n *File) (isHeld bool, _ error) {
	if err := m.config.Cache.LockInode(ctx, n.inode); err != nil {
		return false, err
	}
	if isHeld = n.inode.GetMode() == metacache.Exclusive; !isHeld {
		n.inode.Mutex.Unlock()
	}
	return isHeld, nil
}

func (m *Manager) acquireExclusive(ctx context.Context, n *File, isForAppend bool) error {
	startsSharedAppend, successor := false, uint64(0)
	err := m.config.Transactions.Run(ctx, func(t *txn.Transaction) error {
		awaitsSharedAppend := isForAppend
		if t.IsFresh() && !t.HasTicket(n.inode) {
			if isHeld, err := m.LockIfExclusive(ctx, n); isHeld || err != nil {
				return cmp.Or(err, errLockHeld)
			}
		}
		// The writers of a node share one lock. All appenders leave the queue when the first has started shared append mode.
		t.TicketRequest = lock.TicketRequest{
			IsSatisfied: func() bool { return n.inode.GetMode() == metacache.Exclusive },
			IsObsolete:  func(latest *meta.Inode) bool { return awaitsSharedAppend && latest != nil && latest.SharedAppend },
		}
		if t.DelaysWakeUp = true; !isForAppend && !t.IsFresh() && n.handover.Load() != nil { // The queue is likely to last.
			return cmp.Or(t.LockInodes(n.inode), txn.ErrNeedsTicket)
		} else if isForAppend && t.IsFresh() {
			v, err := m.config.Table.ReadView(ctx, n.inode, 0, 0)
			if err != nil {
				return err
			} else if v.IsGateOpen {
				return appendlog.ErrSharedAppend
			}
			awaitsSharedAppend = !v.Record.SharedAppend
		}
		records, err := t.Edit(n.inode)
		if err != nil {
			return err
		}
		record := records[0]
		if record.SharedAppend {
			t.CanSkipCompaction = isForAppend
			return t.RequestEndOfSharedAppend(n.inode)
		}
		startsSharedAppend = isForAppend && t.WasContested() && n.inode.GetMode() == metacache.Unlocked && !n.HasPageLock() && !record.HasExcessExtentBlocks() &&
			!acl.HasPrivileges(record) && !appendlog.IsTooLargeToShare(record)
		if startsSharedAppend {
			record.SharedAppend = true
			completeness.Save(record)
			t.Put(meta.ClassAppendGate.Key(n.inode.GetNumber()), nil)
			t.Put(meta.ClassCompactionOwner.Key(n.inode.GetNumber()), meta.EncodeNumber(m.incarnation.ID))
			return nil
		}
		if n.inode.GetMode() == metacache.Shared || n.HasPageLock() {
			sharedKey := lock.GetSharedKey(n.inode.GetNumber(), m.incarnation.ID)
			t.RequirePresent(sharedKey) // The caches stay, and a node that skips this one deletes the key.
			t.Delete(sharedKey)
		}
		n.isContested.Store(t.WasContested())
		successor = t.GetSuccessor(n.inode)
		if isForFill := n.isLockingForFill.Load() && !n.handles.IsAwaitingRelease(); n.inode.GetMode() != metacache.Exclusive { // Another call can have taken the lock, and buffered writes.
			record.WriterHasPages = (isForFill || n.kernel.HasPages()) && n.handles.NeedsWriterHasPages()
		}
		record.Writer, t.KeepsMutex = m.incarnation.ID, true
		return nil
	})
	if errors.Is(err, errLockHeld) {
		return nil
	} else if err == nil && startsSharedAppend {
		go m.config.Locks.WakeAll(n.inode.GetNumber())
		m.config.AppendLog.StartCompaction(n.inode)
		return appendlog.ErrSharedAppend
	} else if err == nil {
		n.mayHaveOtherAppenders = true
		m.startHandover(n, successor)
	}
	return err
}

// LockIfCached publishes this node's shared appends, unless they are retained. It then reports whether the inode is under a
// valid lock, and if so returns with its mutex held.
func (m *Manager) LockIfCached(ctx context.Context, n *File) (bool, error) {
	if _, err := m.config.Appender.TryPublish(ctx, n.appends); err != nil {
		return false, err
	}
	return m.config.Cache.LockIfCached(ctx, n.inode)
}
