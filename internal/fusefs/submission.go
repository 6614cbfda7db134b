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

	ringEntriesOffset    = 0x1000_0000
	ringFixedFile        = 1
	ringVectorWrite      = 2
	ringFixedVectorWrite = 61
	// currentPosition is the offset with which an io_uring entry asks for the descriptor's position.
	currentPosition = 1<<64 - 1
)

// These end the lines of /proc/TID/maps that io_setup and io_uring add.
const (
	submitContextName = " /[aio] (deleted)\n"
	ringName          = " anon_inode:[io_uring]\n"
)

type submissionKind int

const (
	readSubmission submissionKind = iota + 1
	writeSubmission
	truncateSubmission
)

// ringKinds has the opcodes of ftruncate, and of the vectored, fixed, plain and vectored fixed transfers.
var ringKinds = map[uint8]submissionKind{
	1: readSubmission, 4: readSubmission, 22: readSubmission, 60: readSubmission,
	ringVectorWrite: writeSubmission, 5: writeSubmission, 23: writeSubmission, ringFixedVectorWrite: writeSubmission,
	55: truncateSubmission,
}

// submission is an asynchronous operation, as found in its caller's memory.
type submission struct {
	kind   submissionKind
	flags  uint32
	offset uint64
	// buffers is set for a write. The caller of io_uring may already have reused a vector.
	buffers    callerBuffers
	descriptor uint32
}

func (s submission) getPath(thread uint32) string {
	return getDescriptorPath(thread, uint64(s.descriptor))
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

// mayBeCutAt reports whether a request of pieceBytes can be full although the write has more. Each buffer
// can leave two pages of a request almost empty.
func (s submission) mayBeCutAt(pieceBytes uint32) bool {
	return s.buffers.countBytes() > uint64(pieceBytes) && int(pieceBytes)+2*len(s.buffers)*os.Getpagesize() >= fullRequestBytes
}

// listSubmittedWrites returns the writes to inode of an io_submit.
func (s *Server) listSubmittedWrites(call systemCall, inode uint64) (writes []submission) {
	for _, address := range readCallerMemory[uint64](call.thread, call.arguments[2], min(call.arguments[1], maxControlBlocks)) {
		for _, block := range readCallerMemory[controlBlock](call.thread, address, 1) {
			path := getDescriptorPath(call.thread, uint64(block.descriptor))
			if (block.opcode == aioWrite || block.opcode == aioVectorWrite) && s.isPathOf(path, inode) {
				buffers := listBuffers(call.thread, block.buffer, block.length, block.opcode == aioVectorWrite)
				writes = append(writes, submission{writeSubmission, block.flags, block.offset, buffers, block.descriptor})
			}
		}
	}
	return writes
}

// readMappings returns "" for a hidden thread.
func readMappings(thread uint32) string {
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", thread))
	return string(mappings)
}

func hasMapping(thread uint32, name string) bool { return strings.Contains(readMappings(thread), name) }

func hasAsynchronousContext(thread uint32) bool {
	return hasMapping(thread, submitContextName) || hasMapping(thread, ringName)
}

// listRingSubmissions returns the entries for inode in the io_uring queues of a thread's process. They
// include completed ones, and lack those that were overwritten or that name a registered file.
func (s *Server) listRingSubmissions(thread uint32, inode uint64) (submissions []submission) {
	matchesByDescriptor := map[uint32]bool{}
	for line := range strings.Lines(readMappings(thread)) {
		for _, entry := range readRingEntries(thread, line) {
			kind := ringKinds[entry.opcode]
			if kind == 0 || entry.entryFlags&ringFixedFile != 0 {
				continue
			}
			isMatch, isChecked := matchesByDescriptor[entry.descriptor]
			if !isChecked {
				isMatch = s.isPathOf(getDescriptorPath(thread, uint64(entry.descriptor)), inode)
				matchesByDescriptor[entry.descriptor] = isMatch
			}
			if !isMatch {
				continue
			}
			var buffers callerBuffers
			if kind == writeSubmission {
				buffers = listBuffers(thread, entry.buffer, uint64(entry.length), entry.opcode == ringVectorWrite || entry.opcode == ringFixedVectorWrite)
			}
			submissions = append(submissions, submission{kind, entry.flags, entry.offset, buffers, entry.descriptor})
		}
	}
	return submissions
}

// readRingEntries returns nil unless a line of /proc/TID/maps describes a submission queue.
func readRingEntries(thread uint32, line string) []ringEntry {
	if !strings.HasSuffix(line, ringName) {
		return nil
	}
	var start, end, offset uint64
	if _, err := fmt.Sscanf(line, "%x-%x %s %x", &start, &end, new(string), &offset); err != nil || offset != ringEntriesOffset {
		return nil
	}
	return readCallerMemory[ringEntry](thread, start, (end-start)/uint64(unsafe.Sizeof(ringEntry{})))
}
