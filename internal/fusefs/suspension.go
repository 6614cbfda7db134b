package fusefs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

// A deferred request keeps the kernel's locks, for which a running one can be waiting. So each attempt to suspend the
// server has a timeout, after which it serves all requests again.

const (
	attemptTimeout = 1200 * time.Millisecond
	attemptPause   = 500 * time.Millisecond
	// deferredStatus is the result of a handler that has had no effect, and must run again after the suspension.
	deferredStatus fuse.Status = -1
)

// Suspend returns nil once Export may follow. Otherwise the server continues as before, and the error tells why it has not become idle.
func (s *Server) Suspend(ctx context.Context) error {
	for {
		err := s.trySuspend(ctx)
		if err == nil {
			return nil
		}
		if s.cancelSuspension(); wait.Sleep(ctx, attemptPause) != nil {
			return err
		}
	}
}

func (s *Server) cancelSuspension() {
	s.operations.fs.CancelSuspension()
	s.pathCalls.SetSuspended(false)
	s.device.ResumeRequests()
}

func (s *Server) trySuspend(ctx context.Context) (err error) {
	fs := s.operations.fs
	isSuperseded := s.state.StartLockRequest()
	if s.state.FinishLockRequest(); isSuperseded {
		return errors.New("another node has been mounted at the mount point")
	} else if err := errors.Join(fs.CheckHealth(), s.checkNoLostLocks()); err != nil {
		return err
	}
	s.device.DeferRequests(func(transport.Request) bool { return false })
	if err := s.runSuspensionStep(ctx, "wait for the fence of a node that has locked an unfinished file", fs.WaitForAdoptableEntries); err != nil {
		return err
	} else if err := s.runSuspensionStep(ctx, "release the locks of caches", fs.StopCaching); err != nil {
		return err
	} else if err := s.dropPagesForSuspension(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	// Only this process could answer the lookups that move a dentry.
	resumeFollowers, err := s.operations.followers.suspend(ctx)
	if err != nil {
		return fmt.Errorf("follow another node's rename: %w", err)
	}
	defer func() {
		if err != nil {
			resumeFollowers()
		}
	}()
	s.pathCalls.SetSuspended(true)
	s.device.DeferRequests(s.mayDefer)
	isIdle := func() bool {
		s.device.CancelLockWaits()
		return s.device.IsIdle() && s.pathCalls.IsIdle() && !fs.HasIncompleteWrite() && !calltrace.HasStoppedCalls() &&
			len(s.operations.followers.listExchanges()) == 0 // The successor would commit its RENAME.
	}
	if err := waitForIdleness(ctx, isIdle); err != nil {
		return err
	} else if err := s.runSuspensionStep(ctx, "publish the buffered writes", fs.PublishForHandover); err != nil {
		return err
	}
	s.device.DeferRequests(func(r transport.Request) bool { return r.GetHeader().Opcode != transport.OpInterrupt })
	if err := waitForIdleness(ctx, isIdle); err != nil {
		return err
	}
	return errors.Join(fs.CheckSuspended(), s.checkNoLostLocks())
}

// dropPagesForSuspension has no short timeout, because dirty pages can take long. But an incomplete write ends the attempt after
// attemptTimeout: it can be waiting for a deferred fill, and a release of its lock would cut it in the end.
func (s *Server) dropPagesForSuspension(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wait.Sleep(ctx, attemptTimeout) == nil {
			if s.operations.fs.HasIncompleteWrite() {
				cancel(errors.New("a large write is running"))
			}
		}
	}()
	return s.runSuspensionStep(ctx, "drop the mapped pages", s.operations.fs.DropPages)
}

// checkNoLostLocks fails while this process refuses callers that its successor would not know.
func (s *Server) checkNoLostLocks() error {
	if s.lostLocks.searchCount.Load() > 0 || s.lostLocks.killer.HasRefusals() {
		return errors.New("the holder of a lost advisory lock is still running")
	}
	return nil
}

// runSuspensionStep leaves step running if ctx ends first. No later step starts before it has returned.
func (s *Server) runSuspensionStep(ctx context.Context, name string, step func() error) error {
	if err := s.suspensionStep.Lock(ctx); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	result := make(chan error, 1)
	go func() {
		defer s.suspensionStep.Unlock()
		result <- step()
	}()
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func waitForIdleness(ctx context.Context, isIdle func() bool) error {
	for !isIdle() {
		if wait.Sleep(ctx, drainPollInterval) != nil {
			return fmt.Errorf("calls have kept running for %s", attemptTimeout)
		}
	}
	return nil
}

// mayDefer is false for the requests that a running call or the publication can need.
func (s *Server) mayDefer(r transport.Request) bool {
	switch header := r.GetHeader(); header.Opcode {
	case transport.OpRelease, transport.OpReleaseDirectory, transport.OpForget, transport.OpBatchForget, transport.OpInterrupt, transport.OpNotifyReply:
		return false
	case transport.OpWrite:
		return !isWriteback(r) && !s.operations.files.get(transport.CastPrefix[fuse.WriteIn](r).Fh).IsAwaitingPiece()
	case transport.OpRead: // The handler of a page fill tells the drop of pages not to wait for it.
		return transport.CastPrefix[fuse.ReadIn](r).ReadFlags&fuse.READ_LOCKOWNER != 0 && !dcache.IsOwnThread(header.Pid)
	default:
		return !dcache.IsOwnThread(header.Pid) && !s.operations.retries.HasPending(header.Pid)
	}
}

// needsRepetition reports whether a handler's status leaves its request to transport.Device.Defer.
func needsRepetition(status fuse.Status, claim *transport.ReplyClaim) bool {
	return status == deferredStatus || (status == fuse.EINTR && claim.MustDefer())
}
