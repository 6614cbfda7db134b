package procinfo

import (
	"iter"
	"math/bits"
	"os"
	"strings"
	"unsafe"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

const (
	entryBytes = uint64(unsafe.Sizeof(uring.Entry{}))
	// maxSlotCount is IORING_MAX_ENTRIES, for entries of twice the size. The kernel accepts a longer mapping.
	maxSlotCount = 2 * 32768
)

// listRingMappings returns the mappings of io_uring. Each ring has an inode of its own.
func (r *Reader) listRingMappings(thread uint32) (mappings []Mapping, isKnown bool) {
	return r.listMappings(thread, func(line string) bool {
		return strings.HasSuffix(line, " anon_inode:[io_uring]") && !strings.Contains(line, "/") // A file's name can end alike.
	})
}

// HasRing reports whether the process of thread has mapped an io_uring queue. Yama does not restrict it.
func (r *Reader) HasRing(thread uint32) (hasRing, isKnown bool) {
	mappings, isKnown := r.listRingMappings(thread)
	return len(mappings) > 0, isKnown
}

// ReadSubmissionQueues returns the entries of each io_uring queue in the process of thread, the newest first if
// the program uses the slots in rotation, as liburing does. Nothing marks an entry as completed.
func (r *Reader) ReadSubmissionQueues(thread uint32) (queues []iter.Seq[uring.Entry]) {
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
		if tail, isReadable := tailsByInode[m.inode]; isReadable && m.offset == uring.EntriesOffset {
			queues = append(queues, r.scanEntries(thread, m, tail))
		}
	}
	return queues
}

// scanEntries reads the slots of m backwards from tail, one page at a time, until a page is not readable.
func (r *Reader) scanEntries(thread uint32, m Mapping, tail uint32) iter.Seq[uring.Entry] {
	pageSlotCount := uint64(os.Getpagesize()) / entryBytes
	readPage := func(index uint64) []uring.Entry {
		return ReadArray[uring.Entry](r, thread, m.Start+index*pageSlotCount*entryBytes, pageSlotCount)
	}
	return func(yield func(uring.Entry) bool) {
		slotCount, page, pageIndex := min((m.End-m.Start)/entryBytes, maxSlotCount), readPage(0), uint64(0)
		if slotCount <= pageSlotCount { // The number of slots is a power of two, and the rest of the page is zero.
			usedCount := len(page)
			for usedCount > 1 && page[usedCount-1] == (uring.Entry{}) {
				usedCount--
			}
			slotCount = 1 << bits.Len(uint(max(usedCount, 1)-1))
		}
		for age := range slotCount {
			slot := (uint64(tail) + slotCount - 1 - age) % slotCount
			if slot/pageSlotCount != pageIndex {
				pageIndex = slot / pageSlotCount
				page = readPage(pageIndex)
			}
			if page == nil || !yield(page[slot%pageSlotCount]) {
				return
			}
		}
	}
}
