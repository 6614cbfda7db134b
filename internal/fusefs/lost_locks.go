package fusefs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/lockholder"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/vfs"
)

// Package lockholder kills the holders of lost advisory locks. The code here starts it, and keeps the requests that those
// processes have already made from taking effect.

const (
	// mappingSearchTimeout ends only the rejoin's wait for a search, which can itself be waiting for the rejoin.
	mappingSearchTimeout = time.Second
	searchRetryInterval  = time.Second
	// verdictTimeout ends the wait of a failed write for a stalled search, which can be waiting for an execve and so for its inode lock.
	verdictTimeout = 5 * time.Second
)

var errHolderAlive = fmt.Errorf("%w: the holder of a lost advisory lock may still run", kv.ErrFenced)

type lostLocks struct {
	killer       lockholder.Killer
	predecessors lockholder.Predecessors
	// searchCount is the number of running searches for holders.
	searchCount atomic.Int32
}

// NoteLostLocks implements vfs.Kernel.
func (s *Server) NoteLostLocks(locks []vfs.LostLock) {
	isLost := map[*vfs.Handle]bool{}
	for _, lock := range locks {
		isLost[lock.Handle] = true
	}
	var files []mountstate.File
	for _, open := range s.operations.files.list() {
		if file, isOpen := open.state.Read(); isOpen && isLost[open.Handle] {
			files = append(files, file)
		}
	}
	if len(files) == 0 {
		return
	}
	l, remaining, finished := &s.lostLocks, []mountstate.File(nil), make(chan struct{})
	l.searchCount.Add(1)
	isKilled := s.repeatSearch(func() (err error) {
		remaining, err = l.killer.KillDescriptorHolders(files)
		return err
	})
	go func() {
		defer close(finished)
		if isKilled && s.repeatSearch(func() error { return l.killer.KillMappingHolders(files, remaining) }) &&
			s.repeatSearch(func() error { return l.killer.KillPossibleHolders(s.listMappableFiles()) }) {
			l.searchCount.Add(-1)
		}
	}()
	select {
	case <-finished:
	case <-time.After(mappingSearchTimeout):
	}
}

func (s *Server) listMappableFiles() (files []lockholder.MappableFile) {
	for _, open := range s.operations.files.list() {
		if inode, opener := open.Identify(); open.IsMappableForWriting() {
			files = append(files, lockholder.MappableFile{Inode: inode, Opener: opener})
		}
	}
	return files
}

// admitPageFill precedes the reply with a page of file. No program gets one that it can store to while a holder may be alive. The
// timeout is for a fault that holds the mmap lock, which a search needs.
func (l *lostLocks) admitPageFill(file *openFile) error {
	isAdmitted := false
	l.killer.WaitUnlessStalled(verdictTimeout, func() bool {
		isAdmitted = (l.searchCount.Load() == 0 && !l.killer.IsInitAHolder()) || !file.MayHaveWritablePages()
		return isAdmitted || l.killer.IsInitAHolder()
	})
	if !isAdmitted {
		return errHolderAlive
	}
	return nil
}

// admitLockRequest fails once the mount point leads to a later node. finish must be called in any case, after the request.
func (s *Server) admitLockRequest() (finish func(), _ error) {
	// A node in another mount namespace can have the same path.
	if s.state.StartLockRequest() && readKernelCopy(s.mountPoint).device != s.device.Number {
		slog.Warn("refused an advisory lock, because another node has started at this node's mount point")
		return s.state.FinishLockRequest, syscall.ENOLCK
	}
	return s.state.FinishLockRequest, nil
}

// repeatSearch reports false if the connection ends before search succeeds.
func (s *Server) repeatSearch(search func() error) bool {
	eventloop.ReserveProcessors()
	defer eventloop.ReleaseProcessors()
	defer s.device.SuspendMemoryLimit()()
	for {
		err := s.lostLocks.killer.RunSearch(search)
		if err == nil || errors.Is(err, lockholder.ErrConnectionEnded) {
			return err == nil
		}
		slog.Error("cannot kill the holders of lost advisory locks; every change through this mount fails meanwhile", "error", err)
		time.Sleep(searchRetryInterval)
	}
}

// killerConnection implements lockholder.Connection.
type killerConnection struct{ server *Server }

func (c killerConnection) HasEnded() bool { return c.server.device.HasEnded() }

func (c killerConnection) HasRequestsOfExitedCallers() bool {
	return len(c.server.abandoned.listRunning()) > 0
}

// isChange reports whether a request changes the volume for a program.
func isChange(r transport.Request) bool {
	switch r.GetHeader().Opcode {
	case transport.OpWrite:
		return !isWriteback(r)
	case transport.OpOpen:
		return transport.CastPrefix[fuse.OpenIn](r).Flags&syscall.O_TRUNC != 0
	case transport.OpSetAttributes, transport.OpSetXattr, transport.OpRemoveXattr, transport.OpFallocate,
		transport.OpCreate, transport.OpMakeNode, transport.OpMakeDirectory, transport.OpSymlink, transport.OpLink,
		transport.OpUnlink, transport.OpRemoveDirectory, transport.OpRename, transport.OpRename2:
		return true
	}
	return false
}

// isAdmittedByHandler reports whether the handler of a change can read its caller's memory, and takes its own admission after that.
// Such a read under an admission would deadlock: the holder of the mmap lock can wait for a fill, and so for the next session.
func isAdmittedByHandler(r transport.Request) bool {
	opcode := r.GetHeader().Opcode
	return opcode == transport.OpWrite || opcode == transport.OpSetAttributes
}

// admitChange fails if the caller may rely on a lost lock. The admission must be ended in any case.
func (o *operations) admitChange(ctx context.Context, header *fuse.InHeader) (admission vfs.Admission, err error) {
	l := &o.server.lostLocks
	var isSearching bool
	for { // checkCaller must precede the admission, which can wait for a search.
		finishedCount := l.killer.CountFinishedSearches()
		if err = l.checkCaller(ctx, header.Pid); err == nil {
			admission, err = o.fs.AdmitChange(ctx)
		}
		if isSearching = l.searchCount.Load() > 0; err != nil || l.killer.CountFinishedSearches() == finishedCount {
			break
		}
		admission.End()
		admission = vfs.Admission{}
	}
	if header.Opcode == transport.OpWrite {
		err = o.server.confirmWrite(ctx, &admission, header.Pid, err)
	}
	if l.killer.IsKilled(header.Pid) {
		return admission, lockholder.ErrCallerKilled
	} else if err == nil && (isSearching || l.searchCount.Load() > 0 || l.killer.IsInitAHolder()) {
		err = errHolderAlive
	}
	if err != nil && dcache.IsOwnThread(header.Pid) { // The node's own requests change no file, and expect the handler's answer.
		return admission, nil
	}
	return admission, err
}

// confirmWrite returns err, or the error of a fence that the node has yet to notice. A write that a fence fails marks its file, which
// the next holder of a lock may have rewritten. So such a failure first waits to learn whether its caller is killed instead.
func (s *Server) confirmWrite(ctx context.Context, admission *vfs.Admission, thread uint32, err error) error {
	if err == nil && admission.IsFenced(ctx) {
		admission.End()
		*admission, err = vfs.Admission{}, kv.ErrFenced
	}
	if errors.Is(err, kv.ErrFenced) && !errors.Is(err, errHolderAlive) {
		s.waitForHolderVerdict(thread)
	}
	return err
}

// waitForHolderVerdict returns once thread has been killed for a lost lock, or will not be.
func (s *Server) waitForHolderVerdict(thread uint32) {
	if s.state == nil {
		return
	}
	l := &s.lostLocks
	l.killer.WaitUnlessStalled(verdictTimeout, func() bool {
		return l.killer.IsKilled(thread) || len(s.state.ListLockedFiles()) == 0 || (s.operations.fs.CheckHealth() == nil && l.searchCount.Load() == 0)
	})
}

// checkCaller refuses a possible holder of a lost lock of this mount or an earlier one.
func (l *lostLocks) checkCaller(ctx context.Context, thread uint32) error {
	err := l.killer.CheckCaller(ctx, thread)
	if err == nil {
		err = l.predecessors.CheckCaller(ctx, thread)
	}
	if errors.Is(err, lockholder.ErrPossibleHolder) {
		return errHolderAlive
	}
	return err
}

// checkOpen precedes the handler of r. It refuses a possible holder a writable descriptor, with which it could store to a mapping. The
// handler repeats that once listMappableFiles has the file.
func (s *Server) checkOpen(ctx context.Context, r transport.Request) error {
	header := r.GetHeader()
	if header.Opcode != transport.OpOpen && header.Opcode != transport.OpCreate && header.Opcode != transport.OpTemporaryFile {
		return nil
	} else if err := s.state.Reserve(); err != nil {
		slog.Error("cannot open another file", "error", err)
		return syscall.ENFILE
	} else if header.Opcode != transport.OpOpen || transport.CastPrefix[fuse.OpenIn](r).Flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		return nil
	}
	return s.lostLocks.checkCaller(ctx, header.Pid)
}
