package fusefs

import (
	"context"
	"iter"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

// A program can overwrite a queue entry while its transfer runs, and completed entries stay. So a request of io_uring is served
// only if an entry describes it, and no entry of another kind can have sent it. An entry never
// decides where data goes. Where ringProbe finds that the kernel does not advance offsets, an entry must have an explicit one.

// ringOpcodes has the vectored, fixed, plain and vectored fixed transfers of linux/io_uring.h.
var ringOpcodes = map[uint8]transferOpcode{
	1: {isVector: true}, 4: {}, 22: {}, 60: {isVector: true},
	2: {isWrite: true, isVector: true}, 5: {isWrite: true}, 23: {isWrite: true}, 61: {isWrite: true, isVector: true},
}

// ringSubmission is a queue entry.
type ringSubmission struct {
	submission
	descriptor uint32
	// isRegistered means that descriptor is an index of the ring's own table, and can be any file.
	isRegistered bool
	// transfer is set by findRingSubmissions.
	transfer ringTransfer
}

// listRingSubmissions returns the reads or the writes in the queues of the process of thread.
func (s *Server) listRingSubmissions(ctx context.Context, thread uint32, isWrite bool) iter.Seq[ringSubmission] {
	caller := procinfo.Call{Thread: thread}
	caller.Is32Bit, _ = s.proc.Is32Bit(ctx, thread)
	return func(yield func(ringSubmission) bool) {
		for entry := range s.proc.ReadRingEntries(thread) {
			if opcode, isTransfer := ringOpcodes[entry.Opcode]; isTransfer && opcode.isWrite == isWrite {
				memory := s.locateMemory(caller, entry.Buffer, uint64(entry.Length), opcode.isVector)
				e := ringSubmission{submission: submission{entry.Flags, entry.Offset, memory}, descriptor: entry.Descriptor, isRegistered: entry.EntryFlags&uring.RegisteredFile != 0}
				if !yield(e) {
					return
				}
			}
		}
	}
}

// findRingSubmissions returns the entries of the file of r that can have sent it, and admits r to the progress of their transfers.
func (s *Server) findRingSubmissions(ctx context.Context, progress *ringProgress, r transferRequest) (found []ringSubmission, senders []ringTransfer, err error) {
	var queued []ringTransfer
	isFile := s.matchDescriptors(r.thread, r.inode)
	for e := range s.listRingSubmissions(ctx, r.thread, r.isWrite) {
		isAppend := r.isAppendOf(e.submission)
		t := ringTransfer{byteRange{e.offset, e.offset}, r.isWrite, e.memory.countBuffers()}
		if e.offset == uring.CurrentPosition || isAppend {
			t.start = r.offset
		}
		if t.start > r.offset || (r.isWrite && t.start != r.offset) {
			continue
		} else if t.end = t.start + e.memory.countBytes(); t.end <= r.offset || (!e.isRegistered && !isFile(e.descriptor)) {
			continue
		}
		switch {
		case e.offset != uring.CurrentPosition && !isAppend:
		case !r.mayStart(t.end-t.start, t.bufferCount) || (!isAppend && !s.mayBeAtPosition(r)):
			continue
		case (e.offset == uring.CurrentPosition && !s.ringProbe.advancesOffset(r.descriptorFlags)) || (isAppend && t.end-t.start > uint64(r.length)):
			return nil, nil, errUnidentifiedTransfer
		}
		e.transfer = t
		found, queued = append(found, e), append(queued, t)
	}
	senders, err = progress.admitRequest(r, queued)
	return slices.DeleteFunc(found, func(e ringSubmission) bool { return !slices.Contains(senders, e.transfer) }), senders, err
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

// describeRingWrite returns the write of io_uring whose first request is r. The kernel sends an append at its own size, so only
// an offset that has not been that size confirms entries that are no appends.
func (s *Server) describeRingWrite(ctx context.Context, file *openFile, header *fuse.InHeader, r transferRequest) (writeCall, error) {
	progress := &file.history.ring
	entries, senders, err := s.findRingSubmissions(ctx, progress, r)
	if err != nil {
		return writeCall{}, err
	} else if slices.ContainsFunc(senders, func(t ringTransfer) bool { return t.end != senders[0].end }) {
		progress.noteReply(r, senders, 0)
		return writeCall{}, errUnidentifiedTransfer
	}
	write := writeCall{placement: atOffsetIfUnambiguous, length: senders[0].end - r.offset, memory: entries[0].memory, ringTransfers: senders}
	// The kernel sends no FLUSH for the close of a registered file, and its RELEASE follows the completion.
	write.isSynchronous = slices.ContainsFunc(entries, func(e ringSubmission) bool { return e.isRegistered })
	if !slices.ContainsFunc(entries, func(e ringSubmission) bool { return r.isAppendOf(e.submission) }) {
		if size, isKnown := s.readKernelSize(ctx, header); isKnown && !file.GetKernelCopy().TakeFormerSize(r.offset, size) {
			write.placement = atOffset
		}
	}
	return write, nil
}

func describeRead(in *fuse.ReadIn) transferRequest {
	return transferRequest{thread: in.Pid, inode: in.NodeId, offset: in.Offset, length: in.Size, descriptorFlags: in.Flags}
}

// admitRead precedes a program's READ. If that is from io_uring, it returns the transfers for ringProgress.noteReply.
func (s *Server) admitRead(ctx context.Context, history *transferHistory, r transferRequest) ([]ringTransfer, error) {
	mayHaveMappings := s.mayHaveCallerMappings(r.thread)
	if !mayHaveMappings && s.ringProbe.advancesOffset(r.descriptorFlags) {
		return nil, nil // The answer is the same for any call.
	}
	origin, err := s.identifyTransfer(ctx, history, r)
	if err != nil || !origin.isRing {
		return nil, err
	}
	entries, senders, err := s.findRingSubmissions(ctx, &history.ring, r)
	if err == nil && mayHaveMappings && s.hasBufferInMappings(r.thread, entries) {
		history.ring.noteReply(r, senders, 0)
		return nil, errUnidentifiedTransfer
	}
	return senders, err
}

// hasBufferInMappings is true for a read whose data the node would have to store at its address, which a stale entry does not prove.
func (s *Server) hasBufferInMappings(thread uint32, entries []ringSubmission) bool {
	var buffers []unix.RemoteIovec
	for _, entry := range entries {
		buffers = append(buffers, entry.memory.listBuffers()...)
	}
	for _, mapping := range s.listCallerMappings(thread, buffers) {
		for _, buffer := range buffers {
			if uint64(buffer.Base) < mapping.End && mapping.Start < uint64(buffer.Base)+uint64(buffer.Len) {
				return true
			}
		}
	}
	return false
}
