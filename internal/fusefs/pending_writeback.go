package fusefs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	writebackPoll = 100 * time.Microsecond
	// maxBacklogWait limits the wait for writeback that may be queued behind that of other files.
	maxBacklogWait = 10 * time.Second
)

// pendingWriteback counts the WRITE requests for dirty pages. Linux 6.12 copies such a page and ends its writeback at
// once, so neither an invalidation nor munmap waits for the request.
type pendingWriteback struct {
	mutex sync.Mutex
	// runningCounts has no zero values.
	runningCounts map[uint64]int
	finishedCount uint64
}

func isWriteback(r transport.Request) bool {
	return r.GetHeader().Opcode == transport.OpWrite && transport.CastPrefix[fuse.WriteIn](r).WriteFlags&fuse.WRITE_CACHE != 0
}

// noteStart must see the requests in the order of the device.
func (p *pendingWriteback) noteStart(inode uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.runningCounts == nil {
		p.runningCounts = map[uint64]int{}
	}
	p.runningCounts[inode]++
}

func (p *pendingWriteback) noteEnd(inode uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishedCount++
	if p.runningCounts[inode]--; p.runningCounts[inode] == 0 {
		delete(p.runningCounts, inode)
	}
}

func (p *pendingWriteback) getState(inode uint64) (isRunning, isAnyRunning bool, finishedCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.runningCounts[inode] > 0, len(p.runningCounts) > 0, p.finishedCount
}

// WaitForWriteback implements vfs.Kernel.
func (s *Server) WaitForWriteback(ctx context.Context, inode uint64) error {
	defer s.device.SuspendMemoryLimit()()
	for lastSeenAt := time.Now(); ; {
		_, _, finishedBefore := s.writeback.getState(inode)
		mayHaveBacklog, err := s.waitForMarker(ctx, inode)
		if err != nil {
			return err
		}
		// Suspended fills also occupy background slots, so only a backlog in which writeback advances is waited for.
		isRunning, isAnyRunning, finishedCount := s.writeback.getState(inode)
		if isRunning {
			lastSeenAt = time.Now()
		} else if !mayHaveBacklog || (!isAnyRunning && finishedCount == finishedBefore) || time.Since(lastSeenAt) > maxBacklogWait {
			return nil
		}
		if err := wait.Sleep(ctx, writebackPoll); err != nil {
			return err
		}
	}
}
