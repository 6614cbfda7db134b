package vfs

import (
	"context"
	"log/slog"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel refuses writers of a running program only on its own node. So a node that runs one holds a shared
// execution lock, for which writers on other nodes check.

// elfMagic starts the files that stay mapped while they run. A script is closed before its interpreter starts.
const elfMagic = "\x7fELF"

// executions has one execution lock for all of a node's processes that run a file.
type executions struct {
	// mutex is held across the commits that take and release the lock.
	mutex wait.Mutex
	count int
	// lockSession holds the lock, unless it has ended.
	lockSession *session
	// program is nil while no process runs the file.
	program atomic.Pointer[runningProgram]
}

// StartExecution makes CheckNotExecuting fail on other nodes until EndExecution, except while this node is fenced.
// If it reports false, the file needs no protection, and EndExecution must not be called.
func (h *Handle) StartExecution(ctx context.Context) (isStarted bool, _ error) {
	var magic [len(elfMagic)]byte
	if _, err := h.Read(ctx, 0, magic[:]); err != nil || string(magic[:]) != elfMagic {
		return false, err
	}
	s, err := h.getSession(ctx)
	if err != nil {
		return false, err
	}
	e := &h.inode.open.executions
	if err := e.mutex.Lock(ctx); err != nil {
		return false, err
	}
	defer e.mutex.Unlock()
	if err := e.noteProgram(ctx, s, h.inode); err != nil {
		return false, err
	} else if e.lockSession != s {
		if err := s.getAdvisory(h.inode).TryLock(ctx, meta.NewExecutionLock(false)); err != nil {
			if e.count == 0 {
				e.program.Store(nil)
			}
			return false, err
		}
	}
	e.lockSession, e.count = s, e.count+1
	return true, nil
}

// EndExecution precedes Close.
func (h *Handle) EndExecution() {
	e := &h.inode.open.executions
	e.mutex.MustLock()
	defer e.mutex.Unlock()
	if e.count--; e.count == 0 {
		e.program.Store(nil)
		s := e.lockSession
		_ = s.getAdvisory(h.inode).Unlock(s.Lifetime, meta.AdvisoryLocks{meta.NewExecutionLock(false)}, func(bool) {}) // Nobody is left to report a failure to.
		e.lockSession = nil
	}
}

// CheckNotExecuting returns syscall.ETXTBSY if another node runs a file.
// It follows the kernel's permission check, for which this node has just read the mode.
func (fs *FileSystem) CheckNotExecuting(ctx context.Context, number uint64) error {
	s, n, err := fs.enter(ctx, number)
	if err != nil {
		return err
	}
	defer fs.table.release(n)
	n.open.executions.program.Store(nil) // The kernel has no execution left, although its RELEASE may still be running.
	record := n.record.Load()
	if record == nil {
		if record, err = s.getRecord(ctx, n); err != nil {
			return err
		}
	}
	if !record.MayBeRunning() {
		return nil
	}
	conflict, err := s.getAdvisory(n).FindConflict(ctx, meta.NewExecutionLock(true))
	if err == nil && conflict != nil {
		return syscall.ETXTBSY
	}
	return err
}

// reclaimExecutionLocks takes the locks of a lost session again, before next serves.
func (fs *FileSystem) reclaimExecutionLocks(next *session) {
	var group errgroup.Group
	group.SetLimit(leaveConcurrency)
	for _, n := range fs.table.listAll() {
		if e := &n.open.executions; e.program.Load() != nil {
			group.Go(func() (err error) {
				e.mutex.MustLock()
				defer e.mutex.Unlock()
				if e.count > 0 {
					if err = next.getAdvisory(n).TryLock(next.Lifetime, meta.NewExecutionLock(false)); err == nil {
						e.lockSession = next
					}
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		slog.Warn("other nodes can open a running program for writing", "error", err)
	}
}
