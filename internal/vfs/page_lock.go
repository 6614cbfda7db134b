package vfs

import (
	"context"
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
)

// A fill needs a lock, and a lock needs the compaction of all shared appends, which fails on a full volume or for a damaged
// chunk. The fill then takes a page lock: the key of a shared lock, on a file whose gate is closed. A compaction can still
// replace the record, but every change of the content recalls that key. So the page lock covers only the size and the kernel's
// read-only pages. The inode's mode stays unlocked, and all reads use a view.

// pageLock has the size of its file, including the appends.
type pageLock struct{ size uint64 }

func (n *inode) hasPageLock() bool { return n.pageLock.Load() != nil }

// lockOrTakePageLock returns with the inode's mutex held, and with a page lock or after a successful call of takeLock.
func (s *session) lockOrTakePageLock(ctx context.Context, n *inode, takeLock func(context.Context, *inode) error) error {
	for {
		if n.hasPageLock() {
			if err := s.waitForAppends(ctx, n); err != nil {
				return err
			} else if err := s.lockInode(ctx, n); err != nil || (n.hasPageLock() && !n.allowsWritableMapping()) {
				return err
			}
			n.mutex.Unlock()
		}
		err := takeLock(ctx, n)
		isCompactionFailure := (errors.Is(err, syscall.ENOSPC) || errors.Is(err, chunkio.ErrChecksum)) && n.prefersSharedAppend()
		if !isCompactionFailure || errors.Is(err, kv.ErrStoreFull) || n.allowsWritableMapping() {
			return err
		} else if err := s.takePageLock(ctx, n); err != nil && !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

// takePageLock returns kv.ErrConflict if the file has changed since the failed compaction.
func (s *session) takePageLock(ctx context.Context, n *inode) error {
	ticket, err := s.locks.WaitForTicket(ctx, n.number, lock.TicketRequest{IsSatisfied: func() bool { return n.getMode() != unlocked }})
	if err != nil {
		return err
	}
	if err = s.commitPageLock(ctx, n, ticket); err != nil {
		ticket.Release()
	} else {
		ticket.MarkConsumed()
	}
	return err
}

func (s *session) commitPageLock(ctx context.Context, n *inode, ticket *lock.Ticket) error {
	if err := s.lockInode(ctx, n); err != nil {
		return err
	}
	defer n.mutex.Unlock()
	v, err := s.fs.readView(ctx, n, 0, 0)
	if err != nil {
		return err
	} else if !v.Record.SharedAppend || v.IsGateOpen {
		return kv.ErrConflict
	}
	if err = s.metadata.CommitSharedKey(v.Record, ticket); err == nil { // Only a change to the record opens the gate.
		n.pageLock.Store(&pageLock{size: v.GetSize()})
	}
	return err
}

// readUnderPageLockAndUnlock requires the inode's mutex, a page lock and a hold on the horizon. The kernel has locked the
// pages, so a recall cannot end before the reply.
func (s *session) readUnderPageLockAndUnlock(ctx context.Context, n *inode, offset uint64, destination []byte) (int, error) {
	n.mutex.Unlock()
	v, err := s.fs.readView(ctx, n, offset/meta.ExtentBlockSize, meta.CountExtentBlocks(offset+uint64(len(destination))))
	if err != nil {
		return 0, err
	}
	return s.reader.ReadFromView(ctx, v, offset, destination)
}
