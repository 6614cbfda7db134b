package procinfo

import (
	"math/bits"
	"slices"
	"strings"
	"unsafe"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

// listRingMappings returns the mappings of io_uring. Each ring has an inode of its own.
func (r *Reader) listRingMappings(thread uint32) (mappings []Mapping, isKnown bool) {
	return r.listMappings(thread, func(line string) bool { return strings.HasSuffix(line, " anon_inode:[io_uring]\n") })
}

// HasRing reports whether the process of thread has mapped an io_uring queue. Yama does not restrict it.
func (r *Reader) HasRing(thread uint32) (hasRing, isKnown bool) {
	mappings, isKnown := r.listRingMappings(thread)
	return len(mappings) > 0, isKnown
}

// ReadSubmissionQueues returns the entries of each io_uring queue in the process of thread, the newest first if
// the program uses the slots in rotation, as liburing does. Nothing marks an entry as completed.
func (r *Reader) ReadSubmissionQueues(thread uint32) (queues [][]uring.Entry) {
	mappings, _ := r.listRingMappings(thread)
	tailsByInode := map[uint64]uint32{}
	for _, m := range mappings {
		if m.offset != 0 {
			continue
		}
		if headAndTail := ReadArray[uint32](r, thread, m.Start, 2); headAndTail != nil {
			tailsByInode[m.inode] = headAndTail[1]
		}
	}
	for _, m := range mappings {
		if m.offset != uring.EntriesOffset {
			continue
		}
		entries := ReadArray[uring.Entry](r, thread, m.Start, (m.End-m.Start)/uint64(unsafe.Sizeof(uring.Entry{})))
		// The number of slots is a power of two, and the rest of the last page is zero.
		for len(entries) > 0 && entries[len(entries)-1] == (uring.Entry{}) {
			entries = entries[:len(entries)-1]
		}
		if len(entries) > 0 {
			oldest := min(int(tailsByInode[m.inode])%(1<<bits.Len(uint(len(entries)-1))), len(entries))
			slices.Reverse(entries[:oldest])
			slices.Reverse(entries[oldest:])
			queues = append(queues, entries)
		}
	}
	return queues
}
