package fusefs

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

// A store to a mapping sends no request, so its file would get a later time than an index that is written afterwards. Before a
// change, the node therefore counts the dirty pages of its mapped files, and gives those with new ones the present time.

const (
	// The counts take at most 1/storeCheckShare of the time, after a burst of storeCheckBurst. A store that they miss gets the
	// time of a later count, or of its writeback.
	storeCheckShare = 20
	storeCheckBurst = 100 * time.Millisecond
	// storeCheckTimeout keeps a change from waiting for another file's publication.
	storeCheckTimeout = time.Second
)

// storeCheckBudget is a token bucket of time.
type storeCheckBudget struct {
	// refilledAt is the monotonic time from which the bucket is not empty.
	refilledAt atomic.Int64
}

func (b *storeCheckBudget) isEmpty(now time.Duration) bool {
	return time.Duration(b.refilledAt.Load()) > now
}

func (b *storeCheckBudget) charge(start, end time.Duration) {
	refilledAt := max(time.Duration(b.refilledAt.Load()), start-storeCheckShare*storeCheckBurst)
	b.refilledAt.Store(int64(min(refilledAt, start) + storeCheckShare*(end-start)))
}

// noteStoreTimes precedes the handler of each request. It costs one load while the mount has no writable pages.
func (s *Server) noteStoreTimes(ctx context.Context, r transport.Request) {
	if !s.registry.IsRegistered() || !isChange(r) {
		return
	}
	header, start := r.GetHeader(), wait.GetMonotonicTime()
	// A process with a mapping is never skipped when it starts a file.
	startsFile := header.Opcode != transport.OpWrite || transport.CastPrefix[fuse.WriteIn](r).Offset == 0
	if s.storeChecks.isEmpty(start) && (!startsFile || len(s.listCallerMappings(header.Pid)) == 0) {
		return
	}
	defer func() { s.storeChecks.charge(start, wait.GetMonotonicTime()) }()
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	for _, inode := range s.connectionHold.listInodes() {
		if header.NodeId == inode && (header.Opcode != transport.OpSetAttributes || isTruncation(r)) { // It sets the time itself.
			continue
		} else if err := s.operations.fs.NoteDirtyPages(ctx, inode, func() (uint64, error) { return s.countDirtyPages(ctx, inode) }); err != nil {
			slog.Debug("cannot count the dirty pages", "inode", inode, "error", err)
		}
	}
}

func (s *Server) countDirtyPages(ctx context.Context, inode uint64) (uint64, error) {
	defer s.device.SuspendMemoryLimit()()
	var counts unix.Cachestat_t
	err := s.runOnProbeDescriptor(ctx, inode, func(descriptor int) error {
		return unix.Cachestat(uint(descriptor), new(unix.CachestatRange), &counts, 0)
	})
	if err != nil {
		return 0, err
	}
	return counts.Dirty, nil
}
