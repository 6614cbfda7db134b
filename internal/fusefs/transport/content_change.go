package transport

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// FindUncheckedChange returns the file handle of a request that changes a file's content for a program which may drop the error.
// That excludes a synchronous write, whose program manages durability, and writeback, for which no call returns.
func (r Request) FindUncheckedChange() (handle uint64, isChange bool) {
	switch r.GetHeader().Opcode {
	case OpWrite:
		in := CastPrefix[fuse.WriteIn](r)
		return in.Fh, in.WriteFlags&fuse.WRITE_CACHE == 0 && in.Flags&syscall.O_DSYNC == 0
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
