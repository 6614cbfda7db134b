package fusefs

import (
	"fmt"
	"os"
	"strings"
	"unsafe"
)

// The constants are from linux/aio_abi.h and linux/io_uring.h.
const (
	aioWrite       = 1
	aioVectorWrite = 8
	// maxControlBlocks is the default of fs.aio-max-nr.
	maxControlBlocks = 1 << 16

	ringEntriesOffset   = 0x1000_0000
	ringFixedFile       = 1
	ringVectorRead      = 1
	ringFixedVectorRead = 60
	// currentPosition is the offset with which an io_uring entry asks for the descriptor's position.
	currentPosition = 1<<64 - 1
)

type submissionKind int

const (
	readSubmission submissionKind = iota + 1
	writeSubmission
	truncateSubmission
)

// ringKinds has the opcodes of ftruncate, and of the vectored, fixed, plain and vectored fixed transfers.
var ringKinds = map[uint8]submissionKind{
	ringVectorRead: readSubmission, 4: readSubmission, 22: readSubmission, ringFixedVectorRead: readSubmission,
	2: writeSubmission, 5: writeSubmission, 23: writeSubmission, 61: writeSubmission,
	55: truncateSubmission,
}

// submission is an asynchronous operation, as found in its caller's memory.
type submission struct {
	kind  submissionKind
	flags uint32
	// length is 0 for a write through io_uring, whose callers may already have reused their vectors.
	offset, length uint64
	// path leads to the file.
	path string
}

// controlBlock is the start of struct iocb, on a little-endian machine.
type controlBlock struct {
	_                      [3]uint32
	flags                  uint32
	opcode, _              uint16
	descriptor             uint32
	buffer, length, offset uint64
}

// ringEntry is struct io_uring_sqe.
type ringEntry struct {
	opcode, entryFlags uint8
	descriptor         uint32
	offset, buffer     uint64
	length, flags      uint32
	_                  [4]uint64
}

// countReadBytes returns the length of a read, or 0 for another operation.
func (e ringEntry) countReadBytes(thread uint32) uint64 {
	switch {
	case e.opcode == ringVectorRead || e.opcode == ringFixedVectorRead:
		return countVectorBytes(thread, e.buffer, uint64(e.length))
	case ringKinds[e.opcode] == readSubmission:
		return uint64(e.length)
	}
	return 0
}

// listSubmittedWrites returns the writes to inode of an io_submit.
func (s *Server) listSubmittedWrites(call systemCall, inode uint64) (writes []submission) {
	for _, address := range readCallerMemory[uint64](call.thread, call.arguments[2], min(call.arguments[1], maxControlBlocks)) {
		for _, block := range readCallerMemory[controlBlock](call.thread, address, 1) {
			path := getDescriptorPath(call.thread, uint64(block.descriptor))
			if (block.opcode != aioWrite && block.opcode != aioVectorWrite) || !s.isPathOf(path, inode) {
				continue
			} else if block.opcode == aioVectorWrite {
				block.length = countVectorBytes(call.thread, block.buffer, block.length)
			}
			writes = append(writes, submission{writeSubmission, block.flags, block.offset, min(block.length, maxCallBytes), path})
		}
	}
	return writes
}

// listRingSubmissions returns the entries for inode in the io_uring queues of a thread's process. They
// include completed ones, and lack those that were overwritten or that name a registered file.
func (s *Server) listRingSubmissions(thread uint32, inode uint64) (submissions []submission) {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", thread)) // The thread may be hidden.
	pathsByDescriptor := map[uint32]string{}
	for line := range strings.Lines(string(mappings)) {
		for _, entry := range readRingEntries(thread, line) {
			kind := ringKinds[entry.opcode]
			if kind == 0 || entry.entryFlags&ringFixedFile != 0 {
				continue
			}
			path, isChecked := pathsByDescriptor[entry.descriptor]
			if !isChecked {
				if path = getDescriptorPath(thread, uint64(entry.descriptor)); !s.isPathOf(path, inode) {
					path = ""
				}
				pathsByDescriptor[entry.descriptor] = path
			}
			if path != "" {
				submissions = append(submissions, submission{kind, entry.flags, entry.offset, entry.countReadBytes(thread), path})
			}
		}
	}
	return submissions
}

// readRingEntries returns nil unless a line of /proc/TID/maps describes a submission queue.
func readRingEntries(thread uint32, line string) []ringEntry {
	if !strings.HasSuffix(line, "anon_inode:[io_uring]\n") {
		return nil
	}
	var start, end, offset uint64
	if _, err := fmt.Sscanf(line, "%x-%x %s %x", &start, &end, new(string), &offset); err != nil || offset != ringEntriesOffset {
		return nil
	}
	return readCallerMemory[ringEntry](thread, start, (end-start)/uint64(unsafe.Sizeof(ringEntry{})))
}
