package fusefs

import (
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

// For a call on a descriptor, the kernel compares the caller with its own copy of the owner, which may predate
// another node's chown. So the node repeats that check on the record that it changes.

func (s *Server) newOwnerCheck(header *fuse.InHeader, overridingCapability uint) vfs.OwnerCheck {
	caller := header.Caller
	return func(ownerUID uint32) bool {
		return caller.Uid == ownerUID || s.isPrivileged(caller, overridingCapability, ownerUID)
	}
}

// isPrivileged reports false for a caller other than root that this process cannot inspect. The kernel can act with
// root's credentials on a thread whose own capabilities do not show that.
func (s *Server) isPrivileged(caller fuse.Caller, capability uint, ownerUID uint32) bool {
	return caller.Uid == 0 || (s.proc.HasCapability(caller.Pid, capability) && s.proc.MapsUser(caller.Pid, ownerUID))
}

// overridesStickyBit reports whether caller may remove a file of another user from a sticky directory.
func (s *Server) overridesStickyBit(caller fuse.Caller, ownerUID, ownerGID uint32) bool {
	return s.isPrivileged(caller, unix.CAP_FOWNER, ownerUID) && (caller.Uid == 0 || s.proc.MapsGroup(caller.Pid, ownerGID))
}

func (s *Server) selectAttributeOwnerCheck(in *fuse.SetAttrIn) vfs.OwnerCheck {
	setsGivenTime := func(field, now uint32) bool { return in.Valid&(field|now) == field }
	switch {
	case in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0:
		return s.newOwnerCheck(&in.InHeader, unix.CAP_CHOWN)
	case in.Valid&fuse.FATTR_MODE != 0, setsGivenTime(fuse.FATTR_ATIME, fuse.FATTR_ATIME_NOW), setsGivenTime(fuse.FATTR_MTIME, fuse.FATTR_MTIME_NOW):
		return s.newOwnerCheck(&in.InHeader, unix.CAP_FOWNER)
	}
	return nil
}

func (s *Server) selectXattrOwnerCheck(header *fuse.InHeader, name string) vfs.OwnerCheck {
	if !strings.HasPrefix(name, "system.posix_acl_") {
		return nil
	}
	return s.newOwnerCheck(header, unix.CAP_FOWNER)
}
