package fusefs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// splicedPageLifetime lets a splice use the pages that it has filled.
const splicedPageLifetime = 20 * time.Millisecond

// splicedPages has the pages that were filled for splices from one descriptor.
//
// Some kernels serve sendfile, splice and copy_file_range from the page cache despite FOPEN_DIRECT_IO. The
// inode's lock keeps those pages current, but only until a paused node is fenced. So the node drops them after their use.
type splicedPages struct {
	mutex sync.Mutex
	// isSpliced means that a fill was for a splice.
	isSpliced bool
	// pending is empty unless a timer will drop it.
	pending byteRange
}

// expireSplicedPages precedes the reply to a page fill.
func (s *Server) expireSplicedPages(ctx context.Context, file *openFile, in *fuse.ReadIn) {
	p := &file.splicedPages
	p.mutex.Lock()
	isSpliced := p.isSpliced
	if p.mutex.Unlock(); !isSpliced && (file.isMapped.Load() || !s.isFillForSplice(ctx, file, in.Pid)) {
		return
	}
	inode, filled := in.NodeId, byteRange{in.Offset, in.Offset + uint64(in.Size)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isSpliced = true; p.pending.end != 0 {
		p.pending = byteRange{min(p.pending.start, filled.start), max(p.pending.end, filled.end)}
		return
	}
	p.pending = filled
	time.AfterFunc(splicedPageLifetime, func() {
		p.mutex.Lock()
		expired := p.pending
		p.pending = byteRange{}
		p.mutex.Unlock()
		s.device.InvalidatePageRange(inode, int64(expired.start), int64(expired.end-expired.start))
		file.GetKernelCopy().NoteExpiredPages()
	})
}

func (s *Server) isFillForSplice(ctx context.Context, file *openFile, thread uint32) bool {
	// The caller of a splice soon blocks, but that of a readahead may keep running.
	call, state := s.proc.PollCall(ctx, thread, procinfo.ShortRunTime)
	isSplice := state == procinfo.BlockedInCall && call.IsSplice()
	if !isSplice && state != procinfo.StillRunning && state != procinfo.InExecve {
		file.isMapped.Store(true)
	}
	return isSplice
}

// restartSplice precedes the reply to a fill that has failed with kernelcopy.ErrRefusedSplice. The kernel ignores the error of readahead.
func (o *operations) restartSplice(ctx context.Context, header *fuse.InHeader) {
	if o.server.proc.IsReadingPage(ctx, header.Pid) {
		outcome := make(chan error, 1)
		outcome <- nil
		o.newCallControl(ctx, header).TryRestartAfter(outcome) // A traced caller gets EINTR.
	}
}
