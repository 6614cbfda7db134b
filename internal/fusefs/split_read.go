package fusefs

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

type byteRange struct{ start, end uint64 }

// splitRead is an io_uring read that exceeds one request, and that ended at the end of the file. The
// submitting thread continues it from its first offset, with a length that the requests do not reveal.
type splitRead struct {
	// thread is 0 if a worker began the read, because the submitting thread is then unknown.
	thread uint32
	end    uint64
	// starts has the offset of each queue entry that can be this read.
	starts []uint64
}

// noteSplitRead reports whether in, which returned length bytes, was the last request of a splitRead.
// seriesStart is the result of extendFullReads.
func (s *Server) noteSplitRead(ctx context.Context, history *transferHistory, in *fuse.ReadIn, seriesStart uint64, length int) bool {
	covered := byteRange{seriesStart, in.Offset + uint64(length)}
	mayBeSplit := covered.start < in.Offset || (length > 0 && int(in.Size) >= fullRequestBytes)
	if length == int(in.Size) || !mayBeSplit || !s.mayUseRing(ctx, &in.InHeader) {
		return false
	}
	read := splitRead{thread: in.Pid, end: covered.end}
	for _, entry := range s.listRingSubmissions(in.Pid, in.NodeId) {
		if entry.offset == currentPosition {
			entry.offset = covered.start
		}
		if entry.length > uint64(in.Size) && covered.start <= entry.offset && entry.offset <= in.Offset &&
			entry.offset < covered.end && covered.end < entry.offset+entry.length {
			read.starts = append(read.starts, entry.offset)
		}
	}
	if len(read.starts) == 0 {
		return false
	} else if isRingWorker(in.Pid) {
		read.thread = 0
	}
	history.mutex.Lock()
	defer history.mutex.Unlock()
	history.splitReads = append(history.splitReads[len(history.splitReads)/maxShortReads:], read)
	return true
}

// extendFullReads returns the first offset of in and the full requests of its thread that directly precede it.
// It must run before the read, whose early reply lets the next request arrive.
func (h *transferHistory) extendFullReads(in *fuse.ReadIn) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	covered := byteRange{in.Offset, in.Offset + uint64(in.Size)}
	if previous := h.fullReadsByThread[in.Pid]; previous.end == in.Offset {
		covered.start = previous.start
	}
	switch {
	case int(in.Size) < fullRequestBytes:
		delete(h.fullReadsByThread, in.Pid)
	case h.fullReadsByThread == nil:
		h.fullReadsByThread = map[uint32]byteRange{in.Pid: covered}
	default:
		h.fullReadsByThread[in.Pid] = covered
	}
	return covered.start
}

// takeSplitRead reports whether in continues a splitRead.
func (h *transferHistory) takeSplitRead(in *fuse.ReadIn) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A kernel that advances the position continues at the end, which needs no refusal.
	index := slices.IndexFunc(h.splitReads, func(r splitRead) bool {
		return (r.thread == 0 || r.thread == in.Pid) && (r.end == in.Offset || slices.Contains(r.starts, in.Offset))
	})
	if index < 0 {
		return false
	}
	repeatsData := h.splitReads[index].end != in.Offset
	h.splitReads = slices.Delete(h.splitReads, index, index+1)
	return repeatsData
}

func isRingWorker(thread uint32) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", thread)) // The thread waits for the reply, so it exists.
	return bytes.HasPrefix(name, []byte("iou-wrk-"))
}
