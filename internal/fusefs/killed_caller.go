package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// The kernel keeps a killed thread until its request has a reply, and a handler whose commit is in flight cannot
// return without a quorum. So the request is abandoned: it gets EIO, which no program sees, while its handler keeps
// its locks and space until the outcome is known.
//
// The kernel then releases its own locks and closes the thread's files. Later requests therefore wait for the
// handler, so no call through this mount, and no release of the thread's advisory locks, precedes its effect.

const killPollInterval = time.Second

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
	thread, isRunning := s.device.FindCaller(unique)
	switch {
	case !isRunning:
	case s.operations.fs.CheckHealth() != nil && procinfo.Host.IsKilled(thread):
		s.device.Abandon(unique, s.abandoned.add)
	default:
		time.AfterFunc(killPollInterval, func() { s.watchForKill(unique) })
	}
}

// mayOvertakeAbandoned reports whether an abandoned request can be waiting for r, or r does not depend on any.
func mayOvertakeAbandoned(r transport.Request) bool {
	header := r.GetHeader()
	switch header.Opcode {
	case transport.OpOpenDirectory, transport.OpDestroy:
		return true
	case transport.OpFlush:
		return !procinfo.Host.IsKilled(header.Pid)
	case transport.OpRead:
		return transport.CastPrefix[fuse.ReadIn](r).ReadFlags&fuse.READ_LOCKOWNER == 0
	}
	return isWriteback(r) || dcache.IsOwnThread(header.Pid)
}

// waitForAbandoned fails only after an interrupt, and r must then not run.
func (s *Server) waitForAbandoned(ctx context.Context, r transport.Request, claim *transport.ReplyClaim) error {
	if !s.abandoned.isInUse.Load() || mayOvertakeAbandoned(r) {
		return nil
	}
	if header := r.GetHeader(); header.Opcode == transport.OpFlush { // It must run, because it releases locks.
		ctx = context.Background()
		s.watchForKill(header.Unique)
	}
	for _, finished := range s.abandoned.listRunning() {
		if finished == claim.Finished {
			break
		} else if err := waitForChannel(ctx, finished); err != nil {
			return err
		}
	}
	return nil
}

// discardReply releases the handle or lookup count in a successful reply that the kernel does not get.
func (s *Server) discardReply(opcode uint32, content []byte) {
	switch o := s.operations; opcode {
	case transport.OpCreate, transport.OpTemporaryFile:
		o.files.remove(transport.CastPrefix[fuse.CreateOut](content).Fh).Close()
	case transport.OpOpen:
		o.files.remove(transport.CastPrefix[fuse.OpenOut](content).Fh).Close()
	case transport.OpOpenDirectory:
		o.listings.remove(transport.CastPrefix[fuse.OpenOut](content).Fh).Close()
	case transport.OpLookup, transport.OpMakeDirectory:
		s.directories.DropLookup(transport.CastPrefix[fuse.EntryOut](content).NodeId)
	}
}
