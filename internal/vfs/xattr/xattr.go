// Package xattr applies changes of extended attributes to an inode's record. It has no state.
package xattr

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
)

// maxBytes bounds the names and values of one inode, which are stored in its record.
const maxBytes = 128 << 10

// IsSupported reports whether a file can have the attribute name.
func IsSupported(name string) bool {
	prefix, _, _ := strings.Cut(name, ".")
	return name == acl.AccessXattr || name == acl.DefaultXattr || prefix == "user" || prefix == "trusted" || prefix == "security"
}

// Set applies setxattr(2) with its flags. An access ACL also sets the permission bits. The caller must discard record after an error.
func Set(record *meta.Inode, attribute meta.Xattr, flags uint32, clearsSetgid bool) error {
	if _, exists := record.GetXattr(attribute.Name); exists && flags&unix.XATTR_CREATE != 0 {
		return syscall.EEXIST
	} else if !exists && flags&unix.XATTR_REPLACE != 0 {
		return syscall.ENODATA
	}
	if record.SetXattr(attribute.Name, attribute.Value); attribute.Name == acl.AccessXattr {
		if acl.CopyToMode(record); clearsSetgid {
			record.Mode &^= syscall.S_ISGID
		}
	}
	byteCount := 0
	for _, xattr := range record.Xattrs {
		byteCount += len(xattr.Name) + len(xattr.Value)
	}
	if byteCount > maxBytes {
		return syscall.ENOSPC
	}
	return nil
}

// Remove applies removexattr(2). The removal of meta.LostWritesXattr accepts a marked file.
func Remove(record *meta.Inode, name string) error {
	if _, exists := record.GetXattr(name); !exists && name == meta.LostWritesXattr {
		if completeness.Accept(record) {
			return nil
		}
		return syscall.ENODATA
	} else if !exists && name != acl.AccessXattr && name != acl.DefaultXattr {
		return syscall.ENODATA
	}
	record.RemoveXattr(name)
	return nil
}
