package transport

import (
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/childcall"
)

// InvalidatePageRange writes back and drops pages. A length of 0 means up to the end of the file.
func (d *Device) InvalidatePageRange(inode uint64, offset, length int64) {
	defer d.SuspendMemoryLimit()()
	d.NotifyAndWait(encodeInvalidation(fuse.NotifyInvalInodeOut{Ino: inode, Off: offset, Length: length}))
}

// InvalidateInode drops an inode's attributes. It reports whether the kernel has the inode.
func (d *Device) InvalidateInode(inode uint64) (isKnown bool) {
	return d.Notify(encodeInvalidation(fuse.NotifyInvalInodeOut{Ino: inode, Off: -1}))
}

func encodeInvalidation(invalidation fuse.NotifyInvalInodeOut) unix.Iovec {
	type notification struct {
		fuse.OutHeader
		fuse.NotifyInvalInodeOut
	}
	message := make([]byte, unsafe.Sizeof(notification{}))
	*CastPrefix[notification](message) = notification{
		fuse.OutHeader{Length: uint32(len(message)), Status: -fuse.NOTIFY_INVAL_INODE},
		invalidation,
	}
	return NewPart(message)
}

// ExpireName returns once the kernel has no valid dentry of a name. It needs the parent's lock.
func (d *Device) ExpireName(parentNode uint64, name string) (isFound bool) {
	const expireOnly = 1 // FUSE_EXPIRE_ONLY
	if d.LacksNameExpiry {
		name = "/" // No dentry is valid, and none has this name. The notification only waits for the lock.
	}
	type notification struct {
		fuse.OutHeader
		fuse.NotifyInvalEntryOut
	}
	message := slices.Concat(make([]byte, unsafe.Sizeof(notification{})), []byte(name+"\x00"))
	*CastPrefix[notification](message) = notification{
		fuse.OutHeader{Length: uint32(len(message)), Status: -fuse.NOTIFY_INVAL_ENTRY},
		fuse.NotifyInvalEntryOut{Parent: parentNode, NameLen: uint32(len(name)), Flags: expireOnly},
	}
	d.descriptor.Use(func(number uintptr) { isFound = childcall.Write(number, message) == 0 })
	return isFound
}
