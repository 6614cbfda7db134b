package transport

import (
	"github.com/hanwen/go-fuse/v2/fuse"
)

// The node answers these with ENOSYS, after which the kernel no longer sends them.
const opCopyFileRange, opCopyFileRange64 = 47, 53

// FindUncheckedChange returns the file handle of a request that changes a file's content for a program, which may drop the error.
// That excludes writeback, for which no call returns.
func (r Request) FindUncheckedChange() (handle uint64, isChange bool) {
	switch r.GetHeader().Opcode {
	case OpWrite:
		in := CastPrefix[fuse.WriteIn](r)
		return in.Fh, in.WriteFlags&fuse.WRITE_CACHE == 0
	case opCopyFileRange, opCopyFileRange64:
		return CastPrefix[struct {
			fuse.InHeader
			_            [3]uint64
			targetHandle uint64
		}](r).targetHandle, true
	case OpFallocate:
		return CastPrefix[fuse.FallocateIn](r).Fh, true
	case OpSetAttributes:
		// A RequestLog has only this much of it.
		in := CastPrefix[struct {
			fuse.InHeader
			valid, _ uint32
			handle   uint64
		}](r)
		return in.handle, in.valid&fuse.FATTR_SIZE != 0 && in.valid&fuse.FATTR_FH != 0
	}
	return 0, false
}
