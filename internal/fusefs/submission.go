package fusefs

import (
	"iter"
	"slices"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

const (
	// maxControlBlocks is the default of fs.aio-max-nr.
	maxControlBlocks = 1 << 16
	// maxRingSubmissions bounds the queue entries that one request keeps. Older ones count as overwritten.
	maxRingSubmissions = 4096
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
	2: writeSubmission, 5: writeSubmission, 23: writeSubmission, 61: writeSubmission,
	55: truncateSubmission,
}

var ringVectorOpcodes = []uint8{1, 2, 60, 61}

// aioKinds has the opcodes of the plain and the vectored transfers in linux/aio_abi.h.
var aioKinds = map[uint16]submissionKind{0: readSubmission, 1: writeSubmission, 7: readSubmission, 8: writeSubmission}

const firstAIOVectorOpcode = 7

// submission is an asynchronous operation, as found in its caller's memory.
type submission struct {
	kind   submissionKind
	flags  uint32
	offset uint64
	// certainBytes is the length, or 0 for a vector of io_uring, which its caller may already have reused.
	certainBytes uint64
	memory       transferMemory
	// isRegistered means that the entry names a registered file, which can be any.
	isRegistered bool
}

// controlBlock is the start of struct iocb, on a little-endian machine.
type controlBlock struct {
	_                      [3]uint32
	flags                  uint32
	opcode, _              uint16
	descriptor             uint32
	buffer, length, offset uint64
}

func convertRingEntry(caller procinfo.Call, e uring.Entry) submission {
	certainBytes, isVector := min(uint64(e.Length), maxCallBytes), slices.Contains(ringVectorOpcodes, e.Opcode)
	if isVector {
		certainBytes = 0
	}
	memory := locateMemory(caller, e.Buffer, uint64(e.Length), isVector)
	return submission{ringKinds[e.Opcode], e.Flags, e.Offset, certainBytes, memory, e.EntryFlags&uring.RegisteredFile != 0}
}

// mayHavePiece reports whether one of the transfer's requests can have pieceBytes.
func (s submission) mayHavePiece(pieceBytes uint32) bool {
	return s.certainBytes == 0 || s.certainBytes == uint64(pieceBytes) || s.certainBytes > uint64(max(int(pieceBytes), fullRequestBytes))
}

// maySend reports whether the transfer can send a request for pieceBytes at offset, if its descriptor is at position.
func (s submission) maySend(offset uint64, pieceBytes uint32, position uint64) bool {
	start := s.getStart(position)
	if offset < start {
		return false
	} else if s.certainBytes == 0 {
		return offset == start || offset-start < s.memory.countBytes()
	}
	end := offset - start + uint64(pieceBytes)
	return (offset == start || offset-start >= uint64(fullRequestBytes)) &&
		(end == s.certainBytes || (end < s.certainBytes && int(pieceBytes) >= fullRequestBytes))
}

func (s submission) getStart(position uint64) uint64 {
	if s.offset == uring.CurrentPosition {
		return position
	}
	return s.offset
}

// listSubmittedTransfers returns the reads or the writes of inode in an io_submit. It reads them one at a time.
func (s *Server) listSubmittedTransfers(call procinfo.Call, inode uint64, kind submissionKind) iter.Seq[submission] {
	pointerBytes := uint64(8)
	if call.Is32Bit {
		pointerBytes = 4
	}
	return func(yield func(submission) bool) {
		for index := range min(call.Arguments[1], maxControlBlocks) {
			var blocks []controlBlock
			if pointers := procinfo.Host.ReadWords(call, call.Arguments[2]+index*pointerBytes, 1); pointers != nil {
				blocks = procinfo.ReadArray[controlBlock](procinfo.Host, call.Thread, pointers[0], 1)
			}
			if blocks == nil {
				return // So does the kernel.
			}
			if block := blocks[0]; aioKinds[block.opcode] == kind && s.isPathOf(procinfo.Host.GetDescriptorPath(call.Thread, int(block.descriptor)), inode) {
				memory := locateMemory(call, block.buffer, block.length, block.opcode >= firstAIOVectorOpcode)
				if !yield(submission{kind, block.flags, block.offset, memory.countBytes(), memory, false}) {
					return
				}
			}
		}
	}
}

// listRingSubmissions returns, for each io_uring queue of a thread's process, the entries that can be for inode, the
// newest first. They include completed ones and lack overwritten ones, so they must not decide where data goes.
func (s *Server) listRingSubmissions(thread uint32, inode uint64) (queues [][]submission) {
	matchesByDescriptor := map[uint32]bool{}
	isMatch := func(descriptor uint32) bool {
		if _, isChecked := matchesByDescriptor[descriptor]; !isChecked {
			if len(matchesByDescriptor) == maxRingSubmissions {
				clear(matchesByDescriptor)
			}
			matchesByDescriptor[descriptor] = s.isPathOf(procinfo.Host.GetDescriptorPath(thread, int(descriptor)), inode)
		}
		return matchesByDescriptor[descriptor]
	}
	keptCount := 0
	for _, entries := range procinfo.Host.ReadSubmissionQueues(thread) {
		var queue []submission
		caller := procinfo.Call{Thread: thread}
		caller.Is32Bit, _ = procinfo.Host.Is32Bit(thread)
		for entry := range entries {
			if keptCount == maxRingSubmissions {
				return append(queues, queue)
			} else if ringKinds[entry.Opcode] != 0 && (entry.EntryFlags&uring.RegisteredFile != 0 || isMatch(entry.Descriptor)) {
				queue, keptCount = append(queue, convertRingEntry(caller, entry)), keptCount+1
			}
		}
		queues = append(queues, queue)
	}
	return queues
}
