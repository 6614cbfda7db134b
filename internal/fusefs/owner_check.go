package fusefs

import (
	"context"
	"os"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

// For a call on a descriptor, the kernel compares the caller with its own copy of the owner and group, which predates another
// node's chown until the broadcast arrives, or if this node was fenced. So the node repeats each such check on the current record.

func (s *Server) isOwnerOrPrivileged(caller fuse.Caller, capability uint, file *vfs.Attributes) bool {
	return caller.Uid == file.UID || s.isPrivileged(caller, capability, file.UID)
}

func (s *Server) listGroups(caller fuse.Caller) []uint32 {
	groups, _ := s.proc.ListGroups(caller.Pid)
	return append(groups, caller.Gid)
}

func (s *Server) isMemberOrPrivileged(caller fuse.Caller, gid uint32, capability uint, file *vfs.Attributes) bool {
	return caller.Gid == gid || s.isPrivileged(caller, capability, file.UID) || slices.Contains(s.listGroups(caller), gid)
}

func (s *Server) hasAccess(caller fuse.Caller, file *vfs.Attributes, required uint32) bool {
	return s.isPrivileged(caller, unix.CAP_DAC_OVERRIDE, file.UID) || file.GrantsAccess(caller.Uid, s.listGroups(caller), false, required)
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

// mayKeepSetgid repeats in_group_or_capable. If it reports true for a setgid bit that the kernel has dropped, the kernel had an old
// group. Unlike isPrivileged, it makes no exception for root, whose bit the kernel rightly drops without CAP_FSETID.
func (s *Server) mayKeepSetgid(caller fuse.Caller, file *vfs.Attributes) bool {
	return slices.Contains(s.listGroups(caller), file.GID) ||
		(s.proc.HasCapability(caller.Pid, unix.CAP_FSETID) && s.proc.MapsUser(caller.Pid, file.UID) && s.proc.MapsGroup(caller.Pid, file.GID))
}

// hasDroppedSetgid reports whether setattr_prepare has removed S_ISGID from the mode of a chmod. Only the call's argument shows that.
func (s *Server) hasDroppedSetgid(ctx context.Context, in *fuse.SetAttrIn) (bool, error) {
	if in.Valid&fuse.FATTR_MODE == 0 || in.Mode&unix.S_ISGID != 0 {
		return false, nil
	}
	call, isKnown := s.proc.ReadCall(ctx, in.Pid)
	if !isKnown {
		return false, ctx.Err()
	}
	return call.GetRequestedMode()&unix.S_ISGID != 0, nil
}

// selectAttributeOwnerCheck repeats may_setattr and setattr_prepare.
func (s *Server) selectAttributeOwnerCheck(in *fuse.SetAttrIn, hasDroppedSetgid bool) vfs.OwnerCheck {
	const bothTimesNow = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	caller, valid, gid, mode := in.Caller, in.Valid, in.Gid, in.Mode
	return func(file *vfs.Attributes) bool {
		switch {
		case valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0:
			return s.isOwnerOrPrivileged(caller, unix.CAP_CHOWN, file) &&
				(valid&fuse.FATTR_GID == 0 || gid == file.GID || s.isMemberOrPrivileged(caller, gid, unix.CAP_CHOWN, file))
		case valid&fuse.FATTR_MODE != 0:
			return s.isOwnerOrPrivileged(caller, unix.CAP_FOWNER, file) && (!hasDroppedSetgid || !s.mayKeepSetgid(caller, file)) &&
				(mode&unix.S_ISGID == 0 || s.isMemberOrPrivileged(caller, file.GID, unix.CAP_FSETID, file))
		case valid&(fuse.FATTR_ATIME|fuse.FATTR_MTIME) != 0:
			return s.isOwnerOrPrivileged(caller, unix.CAP_FOWNER, file) || (valid&bothTimesNow == bothTimesNow && s.hasAccess(caller, file, unix.W_OK))
		}
		return true
	}
}

// setgidEffect is the kernel's decision about the setgid bit at a change of an access ACL.
type setgidEffect int

const (
	// ignoresSetgid is for the removal of the ACL.
	ignoresSetgid setgidEffect = iota
	keepsSetgid
	dropsSetgid
)

// selectXattrOwnerCheck repeats set_posix_acl, fuse_set_acl and xattr_permission.
func (s *Server) selectXattrOwnerCheck(header *fuse.InHeader, name string, effect setgidEffect) vfs.OwnerCheck {
	caller := header.Caller
	return func(file *vfs.Attributes) bool {
		if name == accessACLXattr && file.Mode&unix.S_ISGID != 0 {
			if (effect == keepsSetgid && !s.isMemberOrPrivileged(caller, file.GID, unix.CAP_FSETID, file)) || (effect == dropsSetgid && s.mayKeepSetgid(caller, file)) {
				return false
			}
		}
		isSticky := file.Mode&unix.S_IFMT == unix.S_IFDIR && file.Mode&unix.S_ISVTX != 0
		needsOwner := strings.HasPrefix(name, "system.posix_acl_") || (isSticky && strings.HasPrefix(name, "user."))
		return !needsOwner || s.isOwnerOrPrivileged(caller, unix.CAP_FOWNER, file)
	}
}

// checkLinkSource repeats may_linkat.
func (o *operations) checkLinkSource(ctx context.Context, caller fuse.Caller, inode uint64) error {
	if caller.Uid == 0 {
		return nil
	}
	file, err := o.fs.GetAttributesForRefresh(ctx, inode)
	if err != nil || o.server.isOwnerOrPrivileged(caller, unix.CAP_FOWNER, &file) {
		return ctx.Err() // The link reports any other error.
	}
	const setgidProgram = unix.S_ISGID | unix.S_IXGRP
	isSafe := file.Mode&(unix.S_IFMT|unix.S_ISUID) == unix.S_IFREG && file.Mode&setgidProgram != setgidProgram
	if isSafe && o.server.hasAccess(caller, &file, unix.R_OK|unix.W_OK) {
		return nil
	} else if protection, _ := os.ReadFile("/proc/sys/fs/protected_hardlinks"); string(protection) == "0\n" {
		return nil
	}
	return unix.EPERM
}
