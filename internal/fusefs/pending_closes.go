package fusefs

import (
	"context"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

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

	mutex sync.Mutex
	// markers has a channel for each marker in the kernel's queue, and lockingFiles one for each running RELEASE
	// of a file that has requested an advisory lock.
	markers      map[uint64]chan struct{}
	lockingFiles map[*openFile]chan struct{}
}

func isBackgroundRequest(r request) bool {
	switch r.getHeader().Opcode {
	case opRelease, opReleaseDirectory:
		return true
	}
	return mayOverlapNextRequest(r)
}

func addChannel[Key uint64 | *openFile](mutex *sync.Mutex, channels *map[Key]chan struct{}, key Key) chan struct{} {
	mutex.Lock()
	defer mutex.Unlock()
	if *channels == nil {
		*channels = map[Key]chan struct{}{}
	}
	(*channels)[key] = make(chan struct{})
	return (*channels)[key]
}

func closeChannel[Key uint64 | *openFile](mutex *sync.Mutex, channels *map[Key]chan struct{}, key Key) {
	mutex.Lock()
	defer mutex.Unlock()
	if channel := (*channels)[key]; channel != nil {
		close(channel)
		delete(*channels, key)
	}
}

// noteRequest must see the requests in the order of the device.
func (p *pendingCloses) noteRequest(r request, files *handleTable[openFile]) {
	if isBackgroundRequest(r) {
		p.startedCount.Add(1)
	}
	switch header := r.getHeader(); header.Opcode {
	case opNotifyReply:
		closeChannel(&p.mutex, &p.markers, header.Unique)
	case opRelease:
		if file := files.get(castPrefix[fuse.ReleaseIn](r).Fh); file.hasRequestedLock.Load() {
			addChannel(&p.mutex, &p.lockingFiles, file)
		}
	}
}

func (p *pendingCloses) noteClosed(file *openFile) {
	if file.hasRequestedLock.Load() {
		closeChannel(&p.mutex, &p.lockingFiles, file)
	}
}

// WaitForCloses implements vfs.Kernel.
func (s *Server) WaitForCloses(ctx context.Context, inode uint64) error {
	if err := s.waitForQueuedRequests(ctx, inode); err != nil {
		return err
	}
	var closes []chan struct{}
	s.closes.mutex.Lock()
	for file, closed := range s.closes.lockingFiles {
		if number, _ := file.Identify(); number == inode {
			closes = append(closes, closed)
		}
	}
	s.closes.mutex.Unlock()
	for _, closed := range closes {
		if err := waitForChannel(ctx, closed); err != nil {
			return err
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
		if err := wait.Sleep(ctx, grantPoll); err != nil {
			return err
		}
	}
}

// waitForMarker returns once the device's queue is dispatched. Its marker is the reply to an empty FUSE_NOTIFY_RETRIEVE,
// which joins that queue. With all background slots in use, requests wait in a backlog, which the marker overtakes.
func (s *Server) waitForMarker(ctx context.Context, inode uint64) (mayHaveBacklog bool, err error) {
	type notification struct {
		fuse.OutHeader
		fuse.NotifyRetrieveOut
	}
	p, message := &s.closes, make([]byte, unsafe.Sizeof(notification{}))
	marker, finishedCount := p.lastMarker.Add(1), p.finishedCount.Load()
	arrived := addChannel(&p.mutex, &p.markers, marker)
	*castPrefix[notification](message) = notification{
		fuse.OutHeader{Length: uint32(len(message)), Status: -fuse.NOTIFY_RETRIEVE_CACHE},
		fuse.NotifyRetrieveOut{NotifyUnique: marker, Nodeid: inode},
	}
	if !s.writeNotification(message) { // A request keeps its inode in the kernel until its reply.
		closeChannel(&p.mutex, &p.markers, marker)
		return false, nil
	}
	err = waitForChannel(ctx, arrived)
	return p.startedCount.Load()-finishedCount >= minBackgroundLimit, err
}

func waitForChannel(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
