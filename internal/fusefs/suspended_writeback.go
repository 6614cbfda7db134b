package fusefs

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

// A kernel that copies pages for their writeback keeps those copies in a queue of the file, which fsync, close, truncations and
// direct transfers suspend (fuse_set_nowrite). Neither an invalidation nor a request reveals that queue. But a direct read
// returns only when it has no page of the read's range (fuse_direct_io), so this process probes it with such reads.

const (
	// writebackProbeHandle is the file handle of all probes.
	writebackProbeHandle     = math.MaxUint64
	firstWritebackProbeDelay = 2 * time.Millisecond
	// writebackProbeTimeout ends a deadlock with the call that has suspended the queue.
	writebackProbeTimeout = 5 * time.Second
	// A probe can block its thread for as long as the kernel's queue is suspended. Beyond maxWritebackProbeCount such threads,
	// probes run one at a time, and add at most one blocked thread in each writebackProbeStallTimeout.
	maxWritebackProbeCount     = 96
	writebackProbeStallTimeout = 500 * time.Millisecond
)

var writebackProbes = wait.NewLimiter(maxWritebackProbeCount, writebackProbeStallTimeout)

// WaitForSuspendedWriteback implements vfs.Kernel. A probe that finds a page also waits for the kernel's lock of the file, whose
// next holder can be waiting for the caller. Further probes therefore start beside it.
func (s *Server) WaitForSuspendedWriteback(ctx context.Context, inode uint64, regions []uint64) (isComplete bool) {
	if !s.device.CopiesPagesForWriteback {
		return true
	}
	defer s.device.SuspendMemoryLimit()()
	err := runOverlappingProbes(ctx, writebackProbes, func(ctx context.Context) error { return s.probeWriteback(ctx, inode, regions) })
	if err != nil {
		slog.Debug("cannot probe the kernel's writeback", "inode", inode, "error", err)
	}
	return err == nil
}

// runOverlappingProbes returns the first result of probe, which it starts at growing intervals, or an error after writebackProbeTimeout.
// Each call holds limiter until it returns. Its context ends with the wait.
func runOverlappingProbes(ctx context.Context, limiter *wait.Limiter, probe func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, writebackProbeTimeout)
	defer cancel()
	results := make(chan error, 1)
	for delay := firstWritebackProbeDelay; ctx.Err() == nil; delay *= 2 {
		if release, err := limiter.Acquire(ctx); err == nil {
			go func() {
				defer release()
				err := probe(ctx)
				select {
				case results <- err:
					cancel()
				default:
				}
			}()
		}
		_ = wait.Sleep(ctx, delay)
	}
	select {
	case err := <-results:
		return err
	default:
		return ctx.Err()
	}
}

// runOnProbeDescriptor runs task on an isolated thread, with a descriptor of inode that vfs never sees.
func (s *Server) runOnProbeDescriptor(ctx context.Context, inode uint64, task func(descriptor int) error) error {
	path, release := s.findInodePath(ctx, 0, inode)
	defer release()
	if path == "" {
		return errUnreachableInode
	}
	return runOnPath(ctx, path, func(path string) error {
		descriptor, err := openForProbe(path, inode)
		if err != nil {
			return err
		}
		return task(descriptor)
	})
}

// probeWriteback returns nil once the kernel has no writeback in the regions of inode. It returns only with its thread, even after the end of ctx.
func (s *Server) probeWriteback(ctx context.Context, inode uint64, regions []uint64) error {
	return s.runOnProbeDescriptor(context.WithoutCancel(ctx), inode, func(descriptor int) error { return waitForCopies(ctx, descriptor, regions) })
}

// waitForCopies is probeWriteback for a descriptor of openForProbe.
func waitForCopies(ctx context.Context, descriptor int, regions []uint64) error {
	for index := 0; index < len(regions) && ctx.Err() == nil; {
		// The null buffer ends the read before it sends a request.
		switch _, err := childcall.Syscall(unix.SYS_PREAD64, uintptr(descriptor), 0, pageset.RegionBytes, uintptr(regions[index])); {
		case errors.Is(err, unix.EFAULT):
			index++
		case errors.Is(err, unix.EIO), errors.Is(err, unix.ENOSPC): // The kernel reports the error of an earlier writeback once.
		default:
			return cmp.Or[error](err, unix.EINVAL) // A read that succeeds has not waited.
		}
	}
	return ctx.Err()
}

// tryAnswerWritebackProbe answers r if that opens or releases the descriptor of a probe, which vfs never sees.
func (s *Server) tryAnswerWritebackProbe(r transport.Request) (isAnswered bool) {
	header := r.GetHeader()
	isProbe := func() bool {
		stat := ownStats.Get(header.Pid)
		return stat != nil && stat.isWritebackProbe
	}
	switch {
	case header.Opcode == transport.OpOpen && isProbe():
		sendReply(s, header.Unique, fuse.OK, fuse.OpenOut{Fh: writebackProbeHandle, OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH})
	case header.Opcode == transport.OpGetXattr && isProbe(): // The kernel caches no ACL after this error, and root's open succeeds.
		sendReply(s, header.Unique, fuse.EACCES, struct{}{})
	case header.Opcode == transport.OpRelease && transport.CastPrefix[fuse.ReleaseIn](r).Fh == writebackProbeHandle:
		sendReply(s, header.Unique, fuse.OK, struct{}{})
	default:
		return false
	}
	return true
}
