package fusefs

import (
	"iter"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// maxControlBlocks is the default of fs.aio-max-nr.
const maxControlBlocks = 1 << 16

// transferOpcode is the meaning of an opcode of io_submit or io_uring.
type transferOpcode struct{ isWrite, isVector bool }

// aioOpcodes has the transfers of linux/aio_abi.h.
var aioOpcodes = map[uint16]transferOpcode{0: {}, 1: {isWrite: true}, 7: {isVector: true}, 8: {isWrite: true, isVector: true}}

// submission is a transfer of io_submit or io_uring, as found in its caller's memory.
type submission struct {
	// flags has the RWF flags.
	flags  uint32
	offset uint64
	memory transferMemory
}

// controlBlock is the start of struct iocb, on a little-endian machine.
type controlBlock struct {
	_                      [3]uint32
	flags                  uint32
	opcode, _              uint16
	descriptor             uint32
	buffer, length, offset uint64
}

func isAppend(hasAppendFlag bool, callFlags uint32) bool {
	return callFlags&unix.RWF_APPEND != 0 || (hasAppendFlag && callFlags&unix.RWF_NOAPPEND == 0)
}

// isAppendOf reports whether e, if it has sent r, is an append.
func (r transferRequest) isAppendOf(e submission) bool {
	return r.isWrite && isAppend(r.hasAppendFlag(), e.flags)
}

// mayStart reports whether r has a length that the first request for byteCount bytes in bufferCount buffers can have.
func (r transferRequest) mayStart(byteCount, bufferCount uint64) bool {
	if byteCount <= uint64(r.length) {
		return byteCount == uint64(r.length)
	} else if bufferCount == 1 {
		return int(r.length) >= fullRequestBytes
	}
	return r.length >= minCutRequestBytes && mayExceedOneRequest(byteCount, bufferCount)
}

// listSubmittedTransfers returns the reads or the writes of inode in an io_submit. It reads them one at a time.
func (s *Server) listSubmittedTransfers(call procinfo.Call, inode uint64, isWrite bool) iter.Seq[submission] {
	pointerBytes := uint64(8)
	if call.Is32Bit {
		pointerBytes = 4
	}
	return func(yield func(submission) bool) {
		isFile := s.matchDescriptors(call.Thread, inode)
		for index := range min(call.Arguments[1], maxControlBlocks) {
			var blocks []controlBlock
			if pointers := s.proc.ReadWords(call, call.Arguments[2]+index*pointerBytes, 1); pointers != nil {
				blocks = procinfo.ReadArray[controlBlock](s.proc, call.Thread, pointers[0], 1)
			}
			if blocks == nil {
				return // So does the kernel.
			}
			block := blocks[0]
			if opcode, isTransfer := aioOpcodes[block.opcode]; isTransfer && opcode.isWrite == isWrite && isFile(block.descriptor) &&
				!yield(submission{block.flags, block.offset, s.locateMemory(call, block.buffer, block.length, opcode.isVector)}) {
				return
			}
		}
	}
}

// matchDescriptors returns a function that reports whether a descriptor of thread is one of inode. It remembers its latest result.
func (s *Server) matchDescriptors(thread uint32, inode uint64) (isFile func(descriptor uint32) bool) {
	latest, isMatch := int64(-1), false
	return func(descriptor uint32) bool {
		if int64(descriptor) != latest {
			latest, isMatch = int64(descriptor), s.isPathOf(s.proc.GetDescriptorPath(thread, int(descriptor)), inode)
		}
		return isMatch
	}
}

// describeSubmittedWrite returns the write of an io_submit whose first request is r. No request names its control block, so
// all that can have sent r must agree. An append must be a single request, because only an offset identifies a later one.
func (s *Server) describeSubmittedWrite(call procinfo.Call, r transferRequest) (write writeCall, err error) {
	for block := range s.listSubmittedTransfers(call, r.inode, true) {
		if !r.isAppendOf(block) && block.offset != r.offset {
			continue
		}
		length := block.memory.countBytes()
		if !r.mayStart(length, block.memory.countBuffers()) {
			continue
		} else if (r.isAppendOf(block) && length > uint64(r.length)) || (write.length != 0 && write.length != length) {
			return writeCall{}, errUnidentifiedTransfer
		} else if write.length != 0 && write.placement != selectPlacement(r.isAppendOf(block)) {
			write.placement = atOffsetIfUnambiguous
		} else {
			write = writeCall{placement: selectPlacement(r.isAppendOf(block)), length: length, memory: block.memory}
		}
	}
	if write.length == 0 {
		return writeCall{}, errUnidentifiedTransfer
	}
	return write, nil
}
