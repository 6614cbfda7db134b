package fusefs

import (
	"os"
	"slices"
	"unsafe"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// The constants are from linux/aio_abi.h and linux/io_uring.h.
const (
	aioWrite       = 1
	aioVectorWrite = 8
	// maxControlBlocks is the default of fs.aio-max-nr.
	maxControlBlocks = 1 << 16

	ringEntriesOffset = 0x1000_0000
	ringFixedFile     = 1
	// currentPosition is the offset with which an io_uring entry asks for the descriptor's position.
	currentPosition = 1<<64 - 1
)

// ringMappingName ends the lines of /proc/TID/maps for the queues of io_uring.
const ringMappingName = " anon_inode:[io_uring]\n"

type submissionKind int

const (
	readSubmission submissionKind = iota + 1
	writeSubmission
	truncateSubmission
)

// ringKinds has the opcodes of ftruncate, and of the vectored, fixed, plain and vectored fixed transfers.
var ringKinds = map[uint8]submissionKind{
	1: readSubmission, 4: readSubmission, 22: readSubmission, 60: readSubmission,
	2: writeSubmission, 5: writeSubmission, 23: writeSubmission, 61: writeSubmission,
	55: truncateSubmission,
}

var ringVectorOpcodes = []uint8{1, 2, 60, 61}

// submission is an asynchronous operation, as found in its caller's memory.
type submission struct {
	kind   submissionKind
	flags  uint32
	offset uint64
	// certainBytes is the length, or 0 for a vector of io_uring, which its caller may already have reused.
	certainBytes uint64
	buffers      callerBuffers
	descriptor   uint32
}

func (s submission) getPath(thread uint32) string {
	return procinfo.Host.GetDescriptorPath(thread, int(s.descriptor))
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

func (e ringEntry) toSubmission(thread uint32) submission {
	certainBytes, isVector := uint64(e.length), slices.Contains(ringVectorOpcodes, e.opcode)
	if isVector {
		certainBytes = 0
	}
	return submission{ringKinds[e.opcode], e.flags, e.offset, certainBytes, listBuffers(thread, e.buffer, uint64(e.length), isVector), e.descriptor}
}

// mayBeCutAt reports whether a request of pieceBytes can be full although the write has more. Each buffer
// can leave two pages of a request almost empty.
func (s submission) mayBeCutAt(pieceBytes uint32) bool {
	return s.kind == writeSubmission && s.buffers.countBytes() > uint64(pieceBytes) &&
		int(pieceBytes)+2*len(s.buffers)*os.Getpagesize() >= fullRequestBytes
}

// listSubmittedWrites returns the writes to inode of an io_submit.
func (s *Server) listSubmittedWrites(call procinfo.Call, inode uint64) (writes []submission) {
	for _, address := range procinfo.ReadArray[uint64](procinfo.Host, call.Thread, call.Arguments[2], min(call.Arguments[1], maxControlBlocks)) {
		for _, block := range procinfo.ReadArray[controlBlock](procinfo.Host, call.Thread, address, 1) {
			path := procinfo.Host.GetDescriptorPath(call.Thread, int(block.descriptor))
			if (block.opcode == aioWrite || block.opcode == aioVectorWrite) && s.isPathOf(path, inode) {
				buffers := listBuffers(call.Thread, block.buffer, block.length, block.opcode == aioVectorWrite)
				writes = append(writes, submission{writeSubmission, block.flags, block.offset, buffers.countBytes(), buffers, block.descriptor})
			}
		}
	}
	return writes
}

// listRingSubmissions returns the entries for inode in the io_uring queues of a thread's process. They
// include completed ones, and lack those that were overwritten or that name a registered file.
func (s *Server) listRingSubmissions(thread uint32, inode uint64) (submissions []submission) {
	matchesByDescriptor := map[uint32]bool{}
	mappings, _ := procinfo.Host.ListRingMappings(thread)
	for _, mapping := range mappings {
		for _, entry := range readRingEntries(thread, mapping) {
			if ringKinds[entry.opcode] == 0 || entry.entryFlags&ringFixedFile != 0 {
				continue
			}
			isMatch, isChecked := matchesByDescriptor[entry.descriptor]
			if !isChecked {
				isMatch = s.isPathOf(procinfo.Host.GetDescriptorPath(thread, int(entry.descriptor)), inode)
				matchesByDescriptor[entry.descriptor] = isMatch
			}
			if !isMatch {
				continue
			}
			submissions = append(submissions, entry.toSubmission(thread))
		}
	}
	return submissions
}

// readRingEntries returns nil unless mapping is a submission queue.
func readRingEntries(thread uint32, mapping procinfo.Mapping) []ringEntry {
	if mapping.Offset != ringEntriesOffset {
		return nil
	}
	return procinfo.ReadArray[ringEntry](procinfo.Host, thread, mapping.Start, (mapping.End-mapping.Start)/uint64(unsafe.Sizeof(ringEntry{})))
}
