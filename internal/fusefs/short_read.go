package fusefs

import (
	"context"
	"slices"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

// maxShortReads bounds the distinct short reads that a handle remembers.
const maxShortReads = 256

// shortRead is a call that ended at the end of the file. io_uring continues it from its first offset.
type shortRead struct {
	// thread and missingBytes describe the continuation. Each is 0 if it is unknown.
	thread, missingBytes uint32
	// starts has the offsets that can be the first.
	starts []byteRange
	end    uint64
	// count is how often the call was not yet continued.
	count int
}

// checkRead fails the continuation of a short read. io_uring then reports the bytes that it already has.
func (s *Server) checkRead(ctx context.Context, history *transferHistory, in *fuse.ReadIn) (seriesStart uint64, err error) {
	needsAnnouncement := in.Pid == 0 && !s.hasDeclinedPolls.Load()
	if history.takeShortRead(in, needsAnnouncement) && s.mayUseRing(ctx, history, &in.InHeader, in.Size) {
		return 0, syscall.EINTR
	}
	return s.checkPosition(ctx, history, transferRequest{&in.InHeader, readSubmission, in.Offset, in.Size, in.Flags})
}

// noteRead follows a READ that returned length bytes. seriesStart is the result of checkRead.
func (s *Server) noteRead(ctx context.Context, history *transferHistory, in *fuse.ReadIn, seriesStart uint64, length int) {
	if length == 0 && seriesStart == in.Offset { // The position has no reason to advance.
		history.lastOffset.Store(0)
		history.lastSeriesStart.Store(0)
	}
	if length == int(in.Size) || !s.ringProbe.getDefects(in.Flags).repeatsShortRead {
		return
	}
	covered := byteRange{seriesStart, in.Offset + uint64(length)}
	if starts := s.findSplitReads(ctx, history, in, covered); len(starts) > 0 {
		read := shortRead{starts: starts, end: covered.end}
		if !isRingThread(in.Pid, "wrk-") { // The submitting thread continues the read of a worker.
			read.thread = in.Pid
		}
		history.addShortRead(read)
	} else if length > 0 {
		history.addShortRead(shortRead{missingBytes: in.Size - uint32(length), starts: []byteRange{{in.Offset, in.Offset + 1}}, end: covered.end})
	}
}

// findSplitReads returns the offsets of the io_uring reads that exceed one request, and of which in can be the
// last. Their requests do not reveal their length.
func (s *Server) findSplitReads(ctx context.Context, history *transferHistory, in *fuse.ReadIn, covered byteRange) (starts []byteRange) {
	mayBeSplit := covered.start < in.Offset || (covered.end > in.Offset && int(in.Size) >= fullRequestBytes)
	if (!mayBeSplit && in.Pid == 0) || !s.mayUseRing(ctx, history, &in.InHeader, in.Size) {
		return nil
	}
	queues := s.listRingSubmissions(in.Pid, in.NodeId)
	if starts = s.findCutVectors(in, queues, covered.end); len(starts) > 0 || !mayBeSplit {
		return starts
	}
	hasOwnEntry := false
	for _, entry := range slices.Concat(queues...) {
		start := entry.getStart(covered.start)
		if entry.kind != readSubmission || entry.isRegistered || start < covered.start || !entry.maySend(in.Offset, in.Size, start) {
			continue
		}
		hasOwnEntry = true
		if entry.memory.countBytes() > uint64(in.Size) && start < covered.end {
			starts = append(starts, byteRange{start, start + 1})
		}
	}
	if !hasOwnEntry && isCertainlyRing(ctx, history, in.Pid) {
		return listRequestStarts(covered.start, in.Offset)
	}
	return starts
}

// findCutVectors is findSplitReads for a vector of so many buffers that the kernel cuts it into requests of any length.
// Only the newest entry of each queue that can have sent in counts. end is where the data has ended.
func (s *Server) findCutVectors(in *fuse.ReadIn, queues [][]submission, end uint64) (starts []byteRange) {
	request := transferRequest{kind: readSubmission, offset: in.Offset, length: in.Size}
	for _, queue := range queues {
		index := slices.IndexFunc(queue, request.mayComeFrom)
		if index < 0 || !queue[index].memory.mayBeCutByBuffers() {
			continue
		}
		entry := queue[index]
		candidates, byteCount := []uint64{entry.offset}, entry.memory.countBytes()
		if entry.offset == uring.CurrentPosition {
			candidates = s.listPositions(in.Pid, in.NodeId)
		}
		for _, start := range candidates {
			if start <= in.Offset && start < end && in.Offset-start < byteCount && byteCount > uint64(in.Size) {
				starts = append(starts, byteRange{start, start + 1})
			}
		}
	}
	return starts
}

func (h *transferHistory) addShortRead(read shortRead) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, r := range h.shortReads {
		if r.thread == read.thread && r.missingBytes == read.missingBytes && r.end == read.end && slices.Equal(r.starts, read.starts) {
			h.shortReads[index].count++
			return
		}
	}
	read.count = 1
	h.shortReads = append(h.shortReads[len(h.shortReads)/maxShortReads:], read)
}

// takeShortRead reports whether in can continue a short read. With needsAnnouncement, a POLL must have announced it.
func (h *transferHistory) takeShortRead(in *fuse.ReadIn, needsAnnouncement bool) (isContinuation bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range h.shortReads {
		switch r := &h.shortReads[index]; {
		case r.thread != 0 && r.thread != in.Pid:
		case r.end == in.Offset: // The caller has received its result, or the kernel has advanced the position.
			r.count = 0
		case needsAnnouncement && h.announcedCount == 0:
		case !isContinuation && (r.missingBytes == 0 || r.missingBytes == in.Size) &&
			slices.ContainsFunc(r.starts, func(b byteRange) bool { return b.start <= in.Offset && in.Offset < b.end }):
			r.count--
			isContinuation, h.announcedCount = true, max(h.announcedCount-1, 0)
		}
	}
	h.shortReads = slices.DeleteFunc(h.shortReads, func(r shortRead) bool { return r.count == 0 })
	if len(h.shortReads) == 0 {
		h.announcedCount = 0
	}
	return isContinuation
}

func (h *transferHistory) announceContinuation() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.announcedCount++
}

// listRequestStarts returns where the requests of one call can have started, if all but the last were full.
func listRequestStarts(seriesStart, lastOffset uint64) (starts []byteRange) {
	span := min(lastOffset-seriesStart, maxCallBytes)
	for count := range span/uint64(fullRequestBytes) + 1 {
		starts = append(starts, byteRange{lastOffset - min(count*transport.MaxTransferBytes, span), lastOffset - count*uint64(fullRequestBytes) + 1})
	}
	return starts
}

func isCertainlyRing(ctx context.Context, history *transferHistory, thread uint32) bool {
	if call, isKnown := procinfo.Host.ReadLatestCall(ctx, thread); isKnown {
		return call.Number == unix.SYS_IO_URING_ENTER
	}
	return history.isPolledByRing.Load() || isRingThread(thread, "")
}

// isRingThread reports whether io_uring has started thread, in a role whose name starts with rolePrefix.
func isRingThread(thread uint32, rolePrefix string) bool {
	return strings.HasPrefix(procinfo.Host.ReadName(thread), "iou-"+rolePrefix)
}
