package inodelock

import (
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// A fill needs a lock, and a lock needs the compaction of all shared appends, which fails on a full volume or for a damaged
// chunk. The fill then takes a page lock: the key of a shared lock, on a file whose gate is closed. A compaction can still
// replace the record, but every change of the content recalls that key. So the page lock covers only the size and the kernel's
// read-only pages. The inode's mode stays unlocked, and all reads use a view.

// pageLock has the size of its file, including the appends.
type pageLock struct {
	size uint64
	// isDowngraded marks a content lock; see downgrade.go. It keeps pages, but admits no fill.
	isDowngraded bool
}

func (n *File) admitsFillUnderPageLock() bool {
	held := n.pageLock.Load()
	return held != nil && !held.isDowngraded
}

// HasPageLock reports whether the node holds a page lock.
func (n *File) HasPageLock() bool { return n.pageLock.Load() != nil }

// lockOrTakePageLock returns with the inode's mutex held, and with a page lock or after a successful call of takeLock.
func (m *Manager) lockOrTakePageLock(ctx context.Context, n *File, takeLock func(context.Context, *File) error) error {
	for {
		if n.admitsFillUnderPageLock() {
			if err := m.config.Appender.WaitForPublication(ctx, n.appends); err != nil {
				return err
			} else if err := m.config.Cache.LockInode(ctx, n.inode); err != nil || (n.admitsFillUnderPageLock() && !n.handles.AllowsWritableMapping()) {
				return err
			}
			n.inode.Mutex.Unlock()
		}
		err := takeLock(ctx, n)
		isCompactionFailure := (errors.Is(err, syscall.ENOSPC) || errors.Is(err, chunkio.ErrChecksum)) && n.appends.IsPreferred()
		if !isCompactionFailure || errors.Is(err, kv.ErrStoreFull) || n.handles.AllowsWritableMapping() {
			return err
		} else if err := m.takePageLock(ctx, n); err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

// takePageLock returns kv.ErrConflict if the file has changed since the failed compaction.
func (m *Manager) takePageLock(ctx context.Context, n *File) error {
	ticket, err := m.config.Locks.WaitForTicket(ctx, n.inode.GetNumber(), lock.TicketRequest{IsSatisfied: func() bool { return n.inode.GetMode() != metacache.Unlocked }})
	if err != nil {
		return err
	}
	if err = m.commitPageLock(ctx, n, ticket); err != nil {
		ticket.Release()
	} else {
		ticket.MarkConsumed()
	}
	return err
}

func (m *Manager) commitPageLock(ctx context.Context, n *File, ticket *lock.Ticket) error {
	if err := m.config.Cache.LockInode(ctx, n.inode); err != nil {
		return err
	}
	defer n.inode.Mutex.Unlock()
	v, err := m.config.Table.ReadView(ctx, n.inode, 0, 0)
	if err != nil {
		return err
	} else if !v.Record.SharedAppend || v.IsGateOpen {
		return kv.ErrConflict
	}
	if err = m.config.Cache.CommitSharedKey(v.Record, ticket); err == nil { // Only a change to the record opens the gate.
		n.pageLock.Store(&pageLock{size: v.GetSize()})
	}
	return err
}

// ReopenGate runs during the publication of shared appends. It follows a compaction that lacked blocks, without which no node can lock the file.
// An append record needs only the blocks that its writes have reserved. The edit of the record recalls the page locks.
func (m *Manager) ReopenGate(ctx context.Context, n *File) error {
	return m.config.Transactions.Run(ctx, func(t *txn.Transaction) error {
		t.TicketRequest.IsSatisfied = func() bool { return n.inode.GetMode() == metacache.Exclusive }
		if n.HasPageLock() { // Nobody recalls this node's own.
			if err := m.Release(n); err != nil {
				return err
			}
		}
		records, err := t.Edit(n.inode)
		switch {
		case err != nil:
			return err
		case n.HasPageLock():
			return kv.ErrConflict
		case records[0].SharedAppend:
			t.Put(meta.ClassAppendGate.Key(n.inode.GetNumber()), nil)
		}
		return nil
	})
}

// GetPageLockSize returns the size of the file under a page lock, including the appends.
func (n *File) GetPageLockSize() (size uint64, isHeld bool) {
	if held := n.pageLock.Load(); held != nil {
		return held.size, true
	}
	return 0, false
}
