package fusefs

import (
	"context"
	"iter"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// On some kernels, FUSE does not advance the offset of an io_uring transfer. The position of its descriptor then stays, and
// io_uring continues a short transfer at its first offset, which repeats or misplaces data. So a request is served only
// if it is a whole transfer at an explicit offset: some queue entry describes exactly that request, and no entry
// that is anything else can have sent it. An entry can be stale, so it never decides where data goes.

const (
	// currentPosition is the offset with which an entry asks for the descriptor's position.
	currentPosition = 1<<64 - 1
	// registeredFileFlag is IOSQE_FIXED_FILE. The descriptor of such an entry is an index of the ring's own table, and can be any file.
	registeredFileFlag = 1
)

// ringOpcodes has the vectored, fixed, plain and vectored fixed transfers of linux/io_uring.h.
var ringOpcodes = map[uint8]transferOpcode{
	1: {isVector: true}, 4: {}, 22: {}, 60: {isVector: true},
	2: {isWrite: true, isVector: true}, 5: {isWrite: true}, 23: {isWrite: true}, 61: {isWrite: true, isVector: true},
}

// ringSubmission is a queue entry.
type ringSubmission struct {
	submission
	descriptor   uint32
	isRegistered bool
}

// listRingSubmissions returns the reads or the writes in the queues of the process of thread.
func (s *Server) listRingSubmissions(ctx context.Context, thread uint32, isWrite bool) iter.Seq[ringSubmission] {
	caller := procinfo.Call{Thread: thread}
	caller.Is32Bit, _ = s.proc.Is32Bit(ctx, thread)
	return func(yield func(ringSubmission) bool) {
		for entry := range s.proc.ReadRingEntries(thread) {
			if opcode, isTransfer := ringOpcodes[entry.Opcode]; isTransfer && opcode.isWrite == isWrite {
				memory := s.locateMemory(caller, entry.Buffer, uint64(entry.Length), opcode.isVector)
				if !yield(ringSubmission{submission{entry.Flags, entry.Offset, memory}, entry.Descriptor, entry.EntryFlags&registeredFileFlag != 0}) {
					return
				}
			}
		}
	}
}

// findRingSubmissions returns the entries that can have sent r. There is at least one, and r is the whole of each.
func (s *Server) findRingSubmissions(ctx context.Context, r transferRequest) (found []ringSubmission, err error) {
	isFile := s.matchDescriptors(r.thread, r.inode)
	for e := range s.listRingSubmissions(ctx, r.thread, r.isWrite) {
		if e.offset != r.offset && e.offset != currentPosition && !r.isAppendOf(e.submission) {
			continue
		}
		switch length, isPossible := r.mayStart(e.memory); {
		case !isPossible || (!e.isRegistered && !isFile(e.descriptor)):
		case e.offset == currentPosition && !r.isAppendOf(e.submission) && !s.mayBeAtPosition(r):
		case e.offset == currentPosition || length > uint64(r.length):
			return nil, errUnidentifiedTransfer
		default:
			found = append(found, e)
		}
	}
	if found == nil {
		return nil, errUnidentifiedTransfer
	}
	return found, nil
}

// mayBeAtPosition is false if the caller has descriptors of the file, and none has the offset of r as its position.
func (s *Server) mayBeAtPosition(r transferRequest) bool {
	hasDescriptor, isFile := false, s.matchDescriptors(r.thread, r.inode)
	for _, descriptor := range s.proc.ListDescriptors(r.thread) {
		if !isFile(uint32(descriptor)) {
			continue
		} else if position, isKnown := s.proc.ReadPosition(r.thread, descriptor); !isKnown || position == r.offset {
			return true
		}
		hasDescriptor = true
	}
	return !hasDescriptor
}

// describeRingWrite returns the write of io_uring that consists of r. The kernel sends an append at its own size, so only
// another offset confirms entries that are no appends.
func (s *Server) describeRingWrite(ctx context.Context, header *fuse.InHeader, r transferRequest) (writeCall, error) {
	entries, err := s.findRingSubmissions(ctx, r)
	if err != nil {
		return writeCall{}, err
	}
	write := writeCall{placement: atOffsetIfUnambiguous, length: uint64(r.length)}
	// The kernel sends no FLUSH for the close of a registered file, and its RELEASE follows the completion.
	write.isSynchronous = slices.ContainsFunc(entries, func(e ringSubmission) bool { return e.isRegistered })
	if !slices.ContainsFunc(entries, func(e ringSubmission) bool { return r.isAppendOf(e.submission) }) {
		if size, isKnown := s.readKernelSize(ctx, header); isKnown && size != r.offset {
			write.placement = atOffset
		}
	}
	return write, nil
}

// admitRead precedes a program's READ. Its caller must pass the length of each reply that isRing to noteRingRead.
func (s *Server) admitRead(ctx context.Context, history *transferHistory, in *fuse.ReadIn) (isRing bool, err error) {
	r := transferRequest{thread: in.Pid, inode: in.NodeId, offset: in.Offset, length: in.Size}
	origin, err := s.identifyTransfer(ctx, history, r)
	if err != nil || !origin.isRing {
		return false, err
	}
	entries, err := s.findRingSubmissions(ctx, r)
	requested := byteRange{in.Offset, in.Offset + uint64(in.Size)}
	shortRead := history.findShortRead(requested, err != nil)
	switch {
	case err != nil && shortRead != (byteRange{}):
		// After any error, io_uring reports the bytes that it has. It would first repeat the request after errUnidentifiedTransfer.
		return true, syscall.EINTR
	case err == nil && (s.hasRingRead(ctx, in.Pid, shortRead) || s.mayReadIntoMapping(in.Pid, entries)):
		return true, errUnidentifiedTransfer
	}
	return true, err
}

// hasRingRead reports whether an entry in the process of thread reads that range of any file.
func (s *Server) hasRingRead(ctx context.Context, thread uint32, read byteRange) bool {
	if read == (byteRange{}) {
		return false
	}
	for e := range s.listRingSubmissions(ctx, thread, false) {
		if e.offset == read.start && e.memory.countBytes() == read.end-read.start {
			return true
		}
	}
	return false
}

// mayReadIntoMapping reports whether a buffer of entries is in a shared mapping of this mount. The node would have to store
// the data at its address, which a stale entry does not prove.
func (s *Server) mayReadIntoMapping(thread uint32, entries []ringSubmission) bool {
	fillCount := s.operations.fs.CountWritableFills()
	if fillCount == 0 {
		return false
	}
	for _, mapping := range s.callerMappings.listMappings(thread, s.device.Number, fillCount) {
		for _, entry := range entries {
			for _, buffer := range entry.memory.listBuffers() {
				if uint64(buffer.Base) < mapping.End && mapping.Start < uint64(buffer.Base)+uint64(buffer.Len) {
					return true
				}
			}
		}
	}
	return false
}

// noteRingRead precedes the reply to a READ of io_uring that returns length bytes.
func (h *transferHistory) noteRingRead(in *fuse.ReadIn, length int) {
	if length == 0 || length == int(in.Size) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	read := byteRange{in.Offset, in.Offset + uint64(in.Size)}
	h.shortReads.set(byteRange{read.start, read.end - uint64(length)}, read)
	h.shortReads.set(byteRange{read.start + uint64(length), read.end}, read) // This kernel may advance the offset.
}

// findShortRead returns the read that a READ of requested can continue, or the zero value. It forgets that only if
// isContinuation, because the continuation can still follow a request that an entry describes.
func (h *transferHistory) findShortRead(requested byteRange, isContinuation bool) byteRange {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isContinuation {
		defer h.shortReads.remove(requested)
	}
	return h.shortReads.get(requested)
}
