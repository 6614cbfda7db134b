package fusefs

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

// The kernel keeps a killed thread until its request has a reply, and a handler whose commit is in flight cannot
// return without a quorum. So the request is abandoned: it gets EIO, which no program sees, while its handler keeps
// its locks and space until the outcome is known.
//
// The kernel then releases its own locks and closes the thread's files. Later requests therefore wait for the
// handler, so no call through this mount, and no release of the thread's advisory locks, precedes its effect.

const (
	killPollInterval   = time.Second
	lockHolderInterval = 100 * time.Millisecond
)

// abandonedRequests has a channel for each abandoned request, which is closed when its handler has returned.
type abandonedRequests struct {
	isInUse atomic.Bool

	// mutex is a leaf.
	mutex   sync.Mutex
	running []<-chan struct{}
}

func (a *abandonedRequests) add(finished <-chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.running = append(a.running, finished)
	a.isInUse.Store(true)
}

// listRunning returns the requests in the order in which they were abandoned.
func (a *abandonedRequests) listRunning() []<-chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.running = slices.DeleteFunc(a.running, func(finished <-chan struct{}) bool { return interruption(finished).Err() != nil })
	a.isInUse.Store(len(a.running) > 0)
	return slices.Clone(a.running)
}

// watchForKill polls until a request ends, because the kernel reports only the first signal to its thread.
func (s *Server) watchForKill(unique uint64) {
	if s.abandonIfKilled(unique) {
		time.AfterFunc(killPollInterval, func() { s.watchForKill(unique) })
	}
}

// abandonKilledFlushes covers the exit of a thread that has dequeued its fatal signal, such as SIGABRT. No signal is
// pending then, so the kernel sends no INTERRUPT.
func (s *Server) abandonKilledFlushes(ctx context.Context) {
	for wait.Sleep(ctx, killPollInterval) == nil {
		if flushes := s.device.ListRequests(transport.OpFlush); len(flushes) > 0 && s.isBlocked() {
			for _, unique := range flushes {
				if thread, _, _ := s.device.FindCaller(unique); s.proc.IsExitingBySignal(thread) {
					s.abandonIfKilled(unique)
				}
			}
		}
	}
}

// isBlocked reports whether a handler may wait without a bound: for a quorum, or for the publication of retained writes.
func (s *Server) isBlocked() bool {
	return s.operations.fs.CheckHealth() != nil || s.operations.fs.HasRetainedWrites()
}

// abandonIfKilled abandons the request with the id unique if isBlocked and mayAbandon.
func (s *Server) abandonIfKilled(unique uint64) (isCallerWaiting bool) {
	thread, opcode, isRunning := s.device.FindCaller(unique)
	if !isRunning || !s.isBlocked() {
		return isRunning
	}
	if opcode == transport.OpFlush { // Other calls can run under a temporary signal mask.
		s.proc.ForwardFatalSignal(thread)
	}
	if !s.mayAbandon(thread, opcode) {
		return true
	}
	s.device.Abandon(unique, s.abandoned.add)
	return false
}

// mayAbandon keeps the FLUSH of a thread that exit_group(2) or execve(2) of its own process has killed, because the
// process's exit status does not show that its files are unpublished.
func (s *Server) mayAbandon(thread, opcode uint32) bool {
	if opcode != transport.OpFlush {
		return s.proc.IsKilled(thread)
	}
	return s.proc.IsKilled(thread) && s.proc.HasSignalInExitStatus(thread) || s.proc.IsFatalSignalNext(thread)
}

// mayOvertakeAbandoned reports whether an abandoned request can be waiting for r, or r does not depend on any.
func (s *Server) mayOvertakeAbandoned(r transport.Request) bool {
	header := r.GetHeader()
	switch header.Opcode {
	case transport.OpOpenDirectory, transport.OpDestroy:
		return true
	case transport.OpRelease: // It ends locks and frees the handle. The kernel can send it on a thread of this process.
		return false
	case transport.OpGetXattr: // The kernel asks for this under a file's lock, before a write.
		if bytes.HasSuffix(r, []byte("security.capability\x00")) {
			return true
		}
	case transport.OpFlush:
		return !s.proc.IsKilled(header.Pid) && !s.proc.IsFatalSignalNext(header.Pid)
	case transport.OpRead:
		return transport.CastPrefix[fuse.ReadIn](r).ReadFlags&fuse.READ_LOCKOWNER == 0
	}
	return isWriteback(r) || dcache.IsOwnThread(header.Pid)
}

// waitForAbandoned fails only after an interrupt, and r must then not run.
func (s *Server) waitForAbandoned(ctx context.Context, r transport.Request, claim *transport.ReplyClaim) error {
	if !s.abandoned.isInUse.Load() || s.mayOvertakeAbandoned(r) {
		return nil
	}
	if header := r.GetHeader(); header.Opcode == transport.OpFlush { // It must run, because it releases locks.
		ctx = context.Background()
		s.watchForKill(header.Unique)
	}
	for _, finished := range s.abandoned.listRunning() {
		if finished == claim.Finished {
			break
		} else if err := s.waitAsLockHolder(ctx, r, finished); err != nil {
			return err
		}
	}
	return nil
}

// waitAsLockHolder keeps noting the kernel's locks of files that r holds, because the abandoned handler may wait for the
// next holder of such a lock.
func (s *Server) waitAsLockHolder(ctx context.Context, r transport.Request, finished <-chan struct{}) error {
	for {
		s.noteHeldLocks(r)
		select {
		case <-finished:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lockHolderInterval):
		}
	}
}

func (s *Server) noteHeldLocks(r transport.Request) {
	var nodes []uint64
	switch header := r.GetHeader(); header.Opcode {
	case transport.OpWrite:
		s.operations.files.get(transport.CastPrefix[fuse.WriteIn](r).Fh).GetKernelCopy().StartWriteRequest(header.Pid)
	case transport.OpSetAttributes, transport.OpSetXattr, transport.OpRemoveXattr, transport.OpFsync, transport.OpFallocate, transport.OpLseek:
		nodes = append(nodes, header.NodeId)
	case transport.OpLink:
		nodes = append(nodes, transport.CastPrefix[fuse.LinkIn](r).Oldnodeid)
	case transport.OpUnlink, transport.OpRename, transport.OpRename2:
		nodes = s.lookups.listFileNodes(header)
	}
	for _, node := range nodes {
		if node != 0 && s.operations.getInode(node) == node { // A second node id has a lock of its own.
			s.operations.fs.GetKernelCopies().NoteInodeLockHolder(node)
		}
	}
}

// listFileNodes returns the files that the caller of an UNLINK or RENAME has looked up for it. An element can be 0.
func (l *lastLookups) listFileNodes(header *fuse.InHeader) []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lookup := l.find(header.Pid)
	if lookup.preceding == nil || header.Opcode == transport.OpUnlink {
		return []uint64{lookup.nodeID}
	}
	return []uint64{lookup.nodeID, lookup.preceding.nodeID}
}

// discardReply releases the handle or lookup count in a successful reply that the kernel does not get.
func (s *Server) discardReply(opcode uint32, content []byte) {
	switch o := s.operations; opcode {
	case transport.OpCreate, transport.OpTemporaryFile:
		o.removeFile(transport.CastPrefix[fuse.CreateOut](content).Fh).Close()
	case transport.OpOpen:
		o.removeFile(transport.CastPrefix[fuse.OpenOut](content).Fh).Close()
	case transport.OpOpenDirectory:
		o.listings.remove(transport.CastPrefix[fuse.OpenOut](content).Fh).Close()
	case transport.OpLookup, transport.OpMakeDirectory:
		s.directories.DropLookups(transport.CastPrefix[fuse.EntryOut](content).NodeId, 1)
	}
}
