package fusefs

import (
	"context"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// repeatedOffsetFlag is a bit of the flags of a READ or WRITE that only this package sets.
const repeatedOffsetFlag = 1 << 31

// lastTransfer is the last request of a file handle, with the full ones that directly precede it, because
// those can be pieces of the same call.
type lastTransfer struct {
	mutex                       sync.Mutex
	firstOffset, offset, length uint64
	repeatsWrite                bool
}

// add must be called in order of arrival. It returns repeatedOffsetFlag if the request starts where the
// previous call may have started, or continues such a write, whose first piece is then perhaps refused.
func (t *lastTransfer) add(offset uint64, length uint32, isWrite bool) (flags uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isRepeated := t.repeatsWrite
	if t.length < uint64(fullRequestBytes) || offset != t.offset+t.length {
		isRepeated = t.length > 0 && (offset == t.offset || offset == t.firstOffset)
		t.firstOffset, t.repeatsWrite = offset, isRepeated && isWrite
	}
	if t.offset, t.length = offset, uint64(length); isRepeated {
		return repeatedOffsetFlag
	}
	return 0
}

// noteEmptyRead forgets a call after which the position has no reason to advance.
func (t *lastTransfer) noteEmptyRead(offset uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if offset == t.firstOffset {
		t.length = 0
	}
}

// noteArrival precedes Read and Write, in order of arrival.
func (o *operations) noteArrival(r request) {
	if r.getHeader().Opcode == opRead {
		if in := castPrefix[fuse.ReadIn](r); in.ReadFlags&fuse.READ_LOCKOWNER != 0 {
			in.ReadFlags |= o.files.get(in.Fh).lastTransfer.add(in.Offset, in.Size, false)
		}
	} else if in := castPrefix[fuse.WriteIn](r); in.WriteFlags&fuse.WRITE_CACHE == 0 {
		file := o.files.get(in.Fh)
		if file.writes.enqueue(in); in.Flags&syscall.O_APPEND == 0 {
			in.WriteFlags |= file.lastTransfer.add(in.Offset, in.Size, true)
		}
	}
}

// checkPosition fails an io_uring transfer at a descriptor's position if the previous one has not advanced it.
func (s *Server) checkPosition(ctx context.Context, header *fuse.InHeader, flags, length uint32) error {
	if flags&repeatedOffsetFlag != 0 && s.classifyTransfer(ctx, header, length) != ordinaryTransfer &&
		slices.ContainsFunc(s.listRingSubmissions(header.Pid, header.NodeId), func(e submission) bool { return e.offset == currentPosition }) {
		return syscall.ESPIPE
	}
	return nil
}
