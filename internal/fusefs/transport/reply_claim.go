package transport

import (
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	unclaimed uint32 = iota
	claimedByHandler
	abandoned
)

// ReplyClaim decides whether the kernel gets the reply of a request's handler, or that of Device.Abandon.
type ReplyClaim struct {
	state     atomic.Uint32
	mustDefer atomic.Bool
	// Finished is closed when the handler of an abandoned request has returned.
	Finished chan struct{}
}

// TryAcquire reports whether the handler's reply counts. Later calls give the same result.
func (c *ReplyClaim) TryAcquire() bool {
	return c.state.CompareAndSwap(unclaimed, claimedByHandler) || c.state.Load() == claimedByHandler
}

// IsAbandoned reports whether Device.Abandon has answered the request.
func (c *ReplyClaim) IsAbandoned() bool { return c.state.Load() == abandoned }

// Abandon cancels the running request with the id unique and answers it with EIO, unless its handler has acquired the
// ReplyClaim. Before the reply, it passes register the Finished channel.
func (d *Device) Abandon(unique uint64, register func(finished <-chan struct{})) {
	d.workers.mutex.Lock()
	w := *d.workers.findLink(unique)
	if w == nil || !w.claim.state.CompareAndSwap(unclaimed, abandoned) {
		d.workers.mutex.Unlock()
		return
	}
	w.interrupt()
	d.workers.mutex.Unlock()
	register(w.claim.Finished)
	reply := make([]byte, ReplyHeaderBytes)
	*CastPrefix[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(len(reply)), Status: -int32(syscall.EIO), Unique: unique}
	d.WriteReply(reply)
}
