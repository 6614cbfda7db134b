package fusefs

import (
	"context"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/permission"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/acl"
)

// For a call on a descriptor, the kernel compares the caller with its own copy of the owner and group, which predates another
// node's chown until the broadcast arrives, or if this node was fenced. So the node repeats each such check on the current record.

// overridesStickyBit reports whether caller may remove a file of another user from a sticky directory.
func (s *Server) overridesStickyBit(caller fuse.Caller, ownerUID, ownerGID uint32) bool {
	return permission.NewCaller(s.proc, caller).HasCapabilityOver(acl.Permissions{UID: ownerUID, GID: ownerGID}, unix.CAP_FOWNER)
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

// selectAttributeOwnerCheck repeats may_setattr and setattr_prepare. A kernel that has dropped a setgid bit which the caller may keep
// had an old group.
func (s *Server) selectAttributeOwnerCheck(in *fuse.SetAttrIn, hasDroppedSetgid bool) vfs.OwnerCheck {
	const bothTimesNow = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	caller, valid, uid, gid, mode := permission.NewCaller(s.proc, in.Caller), in.Valid, in.Uid, in.Gid, in.Mode
	return func(attributes *vfs.Attributes) bool {
		switch file := attributes.GetPermissions(); {
		case valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0:
			return (valid&fuse.FATTR_UID == 0 || caller.MayChangeUser(file, uid)) && (valid&fuse.FATTR_GID == 0 || caller.MayChangeGroup(file, gid))
		case valid&fuse.FATTR_MODE != 0:
			return caller.ActsAsOwner(file) && (!hasDroppedSetgid || !caller.MayKeepSetgid(file)) && (mode&unix.S_ISGID == 0 || caller.MayKeepSetgid(file))
		case valid&(fuse.FATTR_ATIME|fuse.FATTR_MTIME) != 0:
			return caller.ActsAsOwner(file) || (valid&bothTimesNow == bothTimesNow && caller.HasAccess(file, unix.W_OK))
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
	caller := permission.NewCaller(s.proc, header.Caller)
	return func(attributes *vfs.Attributes) bool {
		file := attributes.GetPermissions()
		if name == accessACLXattr && file.Mode&unix.S_ISGID != 0 && effect != ignoresSetgid && (effect == keepsSetgid) != caller.MayKeepSetgid(file) {
			return false
		}
		isSticky := file.Mode&unix.S_IFMT == unix.S_IFDIR && file.Mode&unix.S_ISVTX != 0
		needsOwner := strings.HasPrefix(name, "system.posix_acl_") || (isSticky && strings.HasPrefix(name, "user."))
		return !needsOwner || caller.ActsAsOwner(file)
	}
}

// checkLinkSource repeats may_linkat.
func (o *operations) checkLinkSource(ctx context.Context, request fuse.Caller, inode uint64) error {
	caller := permission.NewCaller(o.server.proc, request)
	if request.Uid == 0 && caller.HasGlobalCapability(unix.CAP_FOWNER) { // That saves a read of the store.
		return nil
	}
	file, err := o.fs.GetAttributesForRefresh(ctx, inode)
	if err != nil || caller.MayLink(file.GetPermissions()) {
		return ctx.Err() // The link reports any other error.
	}
	return unix.EPERM
}
