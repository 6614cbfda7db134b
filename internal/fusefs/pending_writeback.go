package fusefs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

const writebackPoll = 100 * time.Microsecond

// pendingWriteback tracks the WRITE requests for dirty pages. Linux 6.12 copies such a page and ends its writeback at
// once, so neither an invalidation nor munmap waits for the request.
type pendingWriteback struct {
	mutex sync.Mutex
	// running is keyed by request id.
	running       map[uint64]runningWriteback
	finishedCount uint64
	// The channel of each backlog marker is found by the thread that opens it, and then by its handle.
	markersByThread sparse.Map[uint32, chan struct{}]
	markersByHandle sparse.Map[uint64, chan struct{}]
}

type runningWriteback struct {
	inode    uint64
	answered chan struct{}
}

func isWriteback(r transport.Request) bool {
	return r.GetHeader().Opcode == transport.OpWrite && transport.CastPrefix[fuse.WriteIn](r).WriteFlags&fuse.WRITE_CACHE != 0
}

// noteStart must see the requests in the order of the device.
func (p *pendingWriteback) noteStart(header *fuse.InHeader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		p.running = map[uint64]runningWriteback{}
	}
	p.running[header.Unique] = runningWriteback{header.NodeId, make(chan struct{})}
}

func (p *pendingWriteback) noteEnd(unique uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishedCount++
	close(p.running[unique].answered)
	delete(p.running, unique)
}

func (p *pendingWriteback) getState() (isAnyRunning bool, finishedCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.running) > 0, p.finishedCount
}

func (p *pendingWriteback) listRunning(inode uint64) (answered []chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, request := range p.running {
		if request.inode == inode {
			answered = append(answered, request.answered)
		}
	}
	return answered
}

func (p *pendingWriteback) noteOpenedDirectory(thread uint32, handle uint64) {
	if marker := p.markersByThread.Get(thread); marker != nil {
		p.markersByHandle.Set(handle, marker)
	}
}

func (p *pendingWriteback) noteReleasedDirectory(handle uint64) {
	if marker := p.markersByHandle.Get(handle); marker != nil {
		p.markersByHandle.Remove(handle, marker)
		close(marker)
	}
}

// sendBacklogMarker returns a channel that is closed once the kernel's present backlog of background requests is dispatched.
// The marker is a RELEASEDIR, which joins that backlog. It never arrives if this process cannot open the root.
func (s *Server) sendBacklogMarker() <-chan struct{} {
	marker := make(chan struct{})
	go func() {
		exit, _ := runOnIsolatedThread(context.Background(), func() error {
			thread := uint32(unix.Gettid())
			s.writeback.markersByThread.Set(thread, marker)
			defer s.writeback.markersByThread.Remove(thread, marker)
			_, err := unix.Open(s.mountPoint, unix.O_DIRECTORY, 0)
			return err
		})
		exit()
	}()
	return marker
}

// WaitForWriteback implements vfs.Kernel. The second pass is for the pages that the kernel holds back behind a request
// for their previous content.
func (s *Server) WaitForWriteback(ctx context.Context, inode uint64) error {
	defer s.device.SuspendMemoryLimit()()
	for range 2 {
		if err := s.waitForQueuedWriteback(ctx, inode); err != nil {
			return err
		}
		running := s.writeback.listRunning(inode)
		if len(running) == 0 {
			break
		}
		for _, answered := range running {
			if err := waitForChannel(ctx, answered); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForQueuedWriteback returns once the writeback that the kernel had queued is dispatched.
func (s *Server) waitForQueuedWriteback(ctx context.Context, inode uint64) error {
	for marker := (<-chan struct{})(nil); ; {
		_, finishedBefore := s.writeback.getState()
		mayHaveBacklog, err := s.waitForMarker(ctx, inode)
		// Suspended fills also occupy background slots, so only a backlog in which writeback advances is waited for.
		if isAnyRunning, finishedCount := s.writeback.getState(); err != nil || !mayHaveBacklog || (!isAnyRunning && finishedCount == finishedBefore) {
			return err
		} else if marker == nil {
			marker = s.sendBacklogMarker()
		}
		select {
		case <-marker:
			return nil
		default:
		}
		if err := wait.Sleep(ctx, writebackPoll); err != nil {
			return err
		}
	}
}
