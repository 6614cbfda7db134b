package vfs

import (
	"context"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/execution"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// StartExecution is execution.File.Start. If it reports false, the file needs no protection, and EndExecution must not be called.
func (h *Handle) StartExecution(ctx context.Context) (isStarted bool, _ error) {
	var magic [len(execution.ELFMagic)]byte
	if _, err := h.Read(ctx, 0, magic[:]); err != nil || string(magic[:]) != execution.ELFMagic {
		return false, err
	}
	s, err := h.getSession(ctx)
	if err != nil {
		return false, err
	}
	n := h.inode
	err = n.open.executions.Start(ctx, s.executions, func() (*meta.Inode, error) {
		// The record must have the stores that have followed a linker's close, and any shared appends. The first fill needs this lock too.
		if n.GetMode() == metacache.Exclusive {
			if err := s.inodeLocks.Release(&n.lock); err != nil {
				return nil, err
			}
		}
		if err := s.inodeLocks.LockShared(ctx, &n.lock); err != nil {
			return nil, err
		}
		defer n.Mutex.Unlock()
		return n.GetRecord(), nil
	})
	return err == nil, err
}

// EndExecution precedes Close.
func (h *Handle) EndExecution() { h.inode.open.executions.End(h.inode.GetNumber()) }

// CheckNotExecuting returns syscall.ETXTBSY if another node runs a file.
// It follows the kernel's permission check, for which this node has just read the mode.
func (fs *FileSystem) CheckNotExecuting(ctx context.Context, number uint64) error {
	s, n, err := fs.acquireInode(ctx, number)
	if err != nil {
		return err
	}
	defer fs.table.release(n)
	n.open.executions.NoteNotRunning()
	record := n.GetRecord()
	if record == nil {
		if record, err = s.getRecord(ctx, n); err != nil {
			return err
		}
	}
	return s.executions.CheckNotRunning(ctx, record)
}

// reclaimExecutionLocks takes the locks of a lost session again, before next serves.
func (fs *FileSystem) reclaimExecutionLocks(next *session) {
	var group errgroup.Group
	group.SetLimit(leaveConcurrency)
	for _, n := range fs.table.listAll() {
		if n.open.executions.IsRunning() {
			group.Go(func() error { return n.open.executions.Reclaim(next.executions, n.GetNumber()) })
		}
	}
	if err := group.Wait(); err != nil {
		slog.Warn("other nodes can open a running program for writing", "error", err)
	}
}
