package fusefs

import (
	"context"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

// minBackgroundLimit is below the number of background requests at which the kernel stops queuing them on the
// device. For an unprivileged mount that limit depends on the machine's memory, and is 334 with 1 GiB.
const minBackgroundLimit = 256

// pendingCloses tracks the RELEASE requests, which the kernel queues before close(2) returns but does not wait for.
type pendingCloses struct {
	// startedCount and finishedCount count the requests that can occupy one of the kernel's background slots.
	startedCount, finishedCount atomic.Uint64
	lastMarker                  atomic.Uint64
	// heldCount is the number of running calls of tryHoldClose.
	heldCount atomic.Int32

	mutex sync.Mutex
	// markers has a channel for each marker in the kernel's queue.
	markers map[uint64]chan struct{}
	// lockingRequests has a *lockingRequest for each request id.
	lockingRequests sync.Map
}

// lockingRequest is a running background request for a file that has requested an advisory lock. It is either the
// RELEASE, or a readahead or writeback until whose reply the kernel delays the RELEASE.
type lockingRequest struct {
	inode    uint64
	answered chan struct{}
}

func isBackgroundRequest(r transport.Request) bool {
	switch r.GetHeader().Opcode {
	case transport.OpRelease, transport.OpReleaseDirectory:
		return true
	}
	return r.MayOverlapNextRequest()
}

func (p *pendingCloses) addMarker(marker uint64) (arrived chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.markers == nil {
		p.markers = map[uint64]chan struct{}{}
	}
	p.markers[marker] = make(chan struct{})
	return p.markers[marker]
}

func (p *pendingCloses) removeMarker(marker uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if arrived := p.markers[marker]; arrived != nil {
		close(arrived)
		delete(p.markers, marker)
	}
}

// noteRequest must see the requests in the order of the device.
func (p *pendingCloses) noteRequest(r transport.Request, files *handleTable[openFile]) {
	header := r.GetHeader()
	if header.Opcode == transport.OpNotifyReply {
		p.removeMarker(header.Unique)
	}
	if !isBackgroundRequest(r) {
		return
	}
	p.startedCount.Add(1)
	if header.Opcode == transport.OpReleaseDirectory {
		return
	}
	// READ and WRITE have the handle at the same offset.
	file := files.get(transport.CastPrefix[fuse.ReleaseIn](r).Fh)
	if file != nil && header.Opcode == transport.OpRelease {
		file.noteReleaseRequest()
	}
	if file != nil && file.hasRequestedLock.Load() {
		inode, _ := file.Identify()
		p.lockingRequests.Store(header.Unique, &lockingRequest{inode, make(chan struct{})})
	}
}

// noteReply follows the reply to a background request.
func (p *pendingCloses) noteReply(unique uint64) {
	p.finishedCount.Add(1)
	if value, exists := p.lockingRequests.LoadAndDelete(unique); exists {
		close(value.(*lockingRequest).answered)
	}
}

// WaitForCloses implements vfs.Kernel. The second pass is for the RELEASE requests that the first one has let through.
// The handler of a background request must not call it, because it would wait for its own reply.
func (s *Server) WaitForCloses(ctx context.Context, inode uint64) error {
	for range 2 {
		if err := s.waitForQueuedRequests(ctx, inode); err != nil {
			return err
		}
		var running []chan struct{}
		for _, value := range s.closes.lockingRequests.Range {
			if r := value.(*lockingRequest); r.inode == inode {
				running = append(running, r.answered)
			}
		}
		for _, answered := range running {
			if err := waitForChannel(ctx, answered); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForQueuedRequests returns once every request for a regular file that the kernel had queued is dispatched.
func (s *Server) waitForQueuedRequests(ctx context.Context, inode uint64) error {
	for {
		if mayHaveBacklog, err := s.waitForMarker(ctx, inode); err != nil || !mayHaveBacklog {
			return err
		}
		if err := wait.Sleep(ctx, dcache.PollInterval); err != nil {
			return err
		}
	}
}

// waitForMarker returns once the device's queue is dispatched. Its marker is the reply to an empty FUSE_NOTIFY_RETRIEVE,
// which joins that queue. With all background slots in use, requests wait in a backlog, which the marker overtakes.
func (s *Server) waitForMarker(ctx context.Context, inode uint64) (mayHaveBacklog bool, err error) {
	p := &s.closes
	marker, finishedCount := p.lastMarker.Add(1), p.finishedCount.Load()
	arrived := p.addMarker(marker)
	if !s.sendMarker(marker, inode) { // A request keeps its inode in the kernel until its reply.
		p.removeMarker(marker)
		return false, nil
	}
	select {
	case <-arrived:
	case <-ctx.Done():
		err = ctx.Err()
	case <-s.device.Stopped():
		// An ended connection has no queue, as when sendMarker fails. An error would discard a write that waits for a drop of pages.
		p.removeMarker(marker)
		return false, s.device.WaitForStop()
	}
	return p.startedCount.Load()-finishedCount >= minBackgroundLimit, err
}

// sendMarker fails if the kernel does not have inode, or the connection has ended.
func (s *Server) sendMarker(marker, inode uint64) bool {
	type notification struct {
		fuse.OutHeader
		fuse.NotifyRetrieveOut
	}
	message := make([]byte, unsafe.Sizeof(notification{}))
	send := func(node uint64) bool {
		*transport.CastPrefix[notification](message) = notification{
			fuse.OutHeader{Length: uint32(len(message)), Status: -fuse.NOTIFY_RETRIEVE_CACHE},
			fuse.NotifyRetrieveOut{NotifyUnique: marker, Nodeid: node},
		}
		return s.device.Notify(transport.NewPart(message))
	}
	return send(inode) || send(inode^nodeid.MovedBit)
}

func waitForChannel(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
