package fusefs

import (
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/vfs"
)

// For a call on a descriptor, the kernel compares the caller with its own copy of the owner, which may predate
// another node's chown. So the node repeats that check on the record that it changes.

func newOwnerCheck(header *fuse.InHeader, overridingCapability uint) vfs.OwnerCheck {
	uid, thread := header.Uid, header.Pid
	return func(ownerUID uint32) bool {
		// The kernel can act with root's credentials on a thread whose own capabilities do not show that.
		return uid == ownerUID || uid == 0 || (mayHaveCapability(thread, overridingCapability) && mayMapUser(thread, ownerUID))
	}
}

func selectAttributeOwnerCheck(in *fuse.SetAttrIn) vfs.OwnerCheck {
	setsGivenTime := func(field, now uint32) bool { return in.Valid&(field|now) == field }
	switch {
	case in.Valid&(fuse.FATTR_UID|fuse.FATTR_GID) != 0:
		return newOwnerCheck(&in.InHeader, unix.CAP_CHOWN)
	case in.Valid&fuse.FATTR_MODE != 0, setsGivenTime(fuse.FATTR_ATIME, fuse.FATTR_ATIME_NOW), setsGivenTime(fuse.FATTR_MTIME, fuse.FATTR_MTIME_NOW):
		return newOwnerCheck(&in.InHeader, unix.CAP_FOWNER)
	}
	return nil
}

func selectXattrOwnerCheck(header *fuse.InHeader, name string) vfs.OwnerCheck {
	if !strings.HasPrefix(name, "system.posix_acl_") {
		return nil
	}
	return newOwnerCheck(header, unix.CAP_FOWNER)
}

// mayHaveCapability reports whether a thread has a capability below 32, or is outside this process's PID namespace.
func mayHaveCapability(thread uint32, capability uint) bool {
	var sets [2]unix.CapUserData
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(thread)}
	return thread == 0 || unix.Capget(&header, &sets[0]) != nil || sets[0].Effective&(1<<capability) != 0
}

// mayMapUser reports whether the user namespace of a thread maps uid, or is unknown. A capability applies only to
// the files of mapped users, and any user can create a namespace in which it has all capabilities.
func mayMapUser(thread, uid uint32) bool {
	isMapped, isKnown := procinfo.Host.MapsUser(thread, uid)
	return isMapped || !isKnown
}
