package fusefs

import (
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// InvalidateDirectory implements vfs.Kernel.
func (s *Server) InvalidateDirectory(inode uint64) {
	s.grants.waitForExpiry(func(g *grant) bool { return g.inode == inode && g.coveringDirectory == 0 })
	s.invalidateAttributes(inode)
}

// InvalidateAttributes implements vfs.Kernel. The caller of a GETATTR keeps the inode in the kernel.
func (s *Server) InvalidateAttributes(directory uint64) { s.invalidateAttributes(directory) }

// invalidateAttributes drops the attributes of a directory under all its node ids.
func (s *Server) invalidateAttributes(inode uint64) {
	// The kernel also discards the attributes in replies to requests from before this notification.
	for _, id := range append(s.directories.listAliases(inode), inode) {
		s.invalidateInode(id)
	}
}

// InvalidatePages implements vfs.Kernel.
func (s *Server) InvalidatePages(inode, offset, length uint64) {
	s.invalidatePageRange(inode, int64(offset), int64(length))
}

// invalidatePageRange writes back and drops pages. A length of 0 means up to the end of the file.
func (s *Server) invalidatePageRange(inode uint64, offset, length int64) {
	defer s.device.SuspendMemoryLimit()()
	s.device.NotifyAndWait(encodeInvalidation(fuse.NotifyInvalInodeOut{Ino: inode, Off: offset, Length: length}))
}

// invalidateInode drops an inode's attributes. It reports whether the kernel has the inode.
func (s *Server) invalidateInode(inode uint64) (isKnown bool) {
	return s.device.Notify(encodeInvalidation(fuse.NotifyInvalInodeOut{Ino: inode, Off: -1}))
}

func encodeInvalidation(invalidation fuse.NotifyInvalInodeOut) unix.Iovec {
	type notification struct {
		fuse.OutHeader
		fuse.NotifyInvalInodeOut
	}
	message := make([]byte, unsafe.Sizeof(notification{}))
	*transport.CastPrefix[notification](message) = notification{
		fuse.OutHeader{Length: uint32(len(message)), Status: -fuse.NOTIFY_INVAL_INODE},
		invalidation,
	}
	return transport.NewPart(message)
}

// expireName returns once the kernel has no valid dentry of a name. If it has one, that needs the parent's lock.
func (s *Server) expireName(parentNode uint64, name string) {
	const expireOnly = 1 // FUSE_EXPIRE_ONLY
	type notification struct {
		fuse.OutHeader
		fuse.NotifyInvalEntryOut
	}
	message := slices.Concat(make([]byte, unsafe.Sizeof(notification{})), []byte(name+"\x00"))
	*transport.CastPrefix[notification](message) = notification{
		fuse.OutHeader{Length: uint32(len(message)), Status: -fuse.NOTIFY_INVAL_ENTRY},
		fuse.NotifyInvalEntryOut{Parent: parentNode &^ movedBit, NameLen: uint32(len(name)), Flags: expireOnly},
	}
	s.device.NotifyAndWait(transport.NewPart(message))
}
