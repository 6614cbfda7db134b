// Package permission repeats the kernel's permission checks, for a call that another node's change has overtaken.
//
// Each check grants at most what the kernel would, and refuses if it cannot read a credential that it needs.
package permission

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/vfs/acl"
)

// Caller has the credentials of one request. It reads /proc only if the request's own ids do not decide a check.
type Caller struct {
	request fuse.Caller
	// requestGroups has the supplementary groups that the request names.
	requestGroups []uint32
	proc          *procinfo.Reader

	reading     sync.Once
	credentials procinfo.Credentials
	areKnown    bool
}

// NewCaller describes a thread that waits for its reply.
func NewCaller(proc *procinfo.Reader, request fuse.Caller, requestGroups ...uint32) *Caller {
	return &Caller{request: request, requestGroups: requestGroups, proc: proc}
}

// getCredentials reports false also if the kernel acts with other credentials than the thread's own, as overlayfs does.
func (c *Caller) getCredentials() (_ procinfo.Credentials, areRequests bool) {
	c.reading.Do(func() { c.credentials, c.areKnown = c.proc.ReadCredentials(c.request.Pid) })
	return c.credentials, c.areKnown && c.credentials.FileSystemUID == c.request.Uid
}

// hasCapability calls isInScope only for a thread that has capability in its own user namespace.
func (c *Caller) hasCapability(capability uint, isInScope func(thread uint32) bool) bool {
	if credentials, areRequests := c.getCredentials(); areRequests {
		return credentials.Capabilities&(1<<capability) != 0 && isInScope(c.request.Pid)
	}
	return c.areKnown && c.request.Uid == 0 // The kernel has lent root's credentials to another user's thread.
}

// HasGlobalCapability repeats capable.
func (c *Caller) HasGlobalCapability(capability uint) bool {
	return c.hasCapability(capability, c.proc.SharesUserNamespace)
}

// HasCapabilityOver repeats capable_wrt_inode_uidgid.
func (c *Caller) HasCapabilityOver(file acl.Permissions, capability uint) bool {
	return c.hasCapability(capability, func(thread uint32) bool {
		return c.proc.SharesUserNamespace(thread) || (c.proc.MapsUser(thread, file.UID) && c.proc.MapsGroup(thread, file.GID))
	})
}

// ActsAsOwner repeats inode_owner_or_capable.
func (c *Caller) ActsAsOwner(file acl.Permissions) bool {
	return c.request.Uid == file.UID || c.hasCapability(unix.CAP_FOWNER, func(thread uint32) bool { return c.proc.MapsUser(thread, file.UID) })
}

func (c *Caller) listGroups() (groups []uint32, isComplete bool) {
	credentials, isComplete := c.getCredentials()
	if isComplete {
		groups = credentials.Groups
	}
	return slices.Concat(groups, c.requestGroups, []uint32{c.request.Gid}), isComplete
}

func (c *Caller) isMember(gid uint32) bool {
	if c.request.Gid == gid {
		return true
	}
	groups, _ := c.listGroups()
	return slices.Contains(groups, gid)
}

// MayKeepSetgid repeats in_group_or_capable.
func (c *Caller) MayKeepSetgid(file acl.Permissions) bool {
	return c.isMember(file.GID) || c.HasCapabilityOver(file, unix.CAP_FSETID)
}

// MayChangeUser repeats chown_ok.
func (c *Caller) MayChangeUser(file acl.Permissions, uid uint32) bool {
	return (c.request.Uid == file.UID && uid == file.UID) || c.HasCapabilityOver(file, unix.CAP_CHOWN)
}

// MayChangeGroup repeats chgrp_ok.
func (c *Caller) MayChangeGroup(file acl.Permissions, gid uint32) bool {
	return (c.request.Uid == file.UID && (gid == file.GID || c.isMember(gid))) || c.HasCapabilityOver(file, unix.CAP_CHOWN)
}

// HasAccess repeats generic_permission for unix.R_OK, unix.W_OK or both.
func (c *Caller) HasAccess(file acl.Permissions, required uint32) bool {
	groups, isComplete := c.listGroups()
	return file.GrantsAccess(c.request.Uid, groups, !isComplete, required) || c.HasCapabilityOver(file, unix.CAP_DAC_OVERRIDE) ||
		(required == unix.R_OK && c.HasCapabilityOver(file, unix.CAP_DAC_READ_SEARCH))
}

// CheckOpen repeats may_create_in_sticky and may_open for an open with O_CREAT that finds the regular file in directory.
func (c *Caller) CheckOpen(directory, file acl.Permissions, flags uint32) error {
	required := [...]uint32{unix.O_RDONLY: unix.R_OK, unix.O_WRONLY: unix.W_OK, unix.O_RDWR: unix.R_OK | unix.W_OK, unix.O_ACCMODE: unix.R_OK | unix.W_OK}[flags&unix.O_ACCMODE]
	if flags&unix.O_TRUNC != 0 {
		required |= unix.W_OK
	}
	if directory.Mode&unix.S_ISVTX != 0 && file.UID != directory.UID && file.UID != c.request.Uid {
		if level := readProtectionLevel("regular"); (level >= 1 && directory.Mode&unix.S_IWOTH != 0) || (level >= 2 && directory.Mode&unix.S_IWGRP != 0) {
			return unix.EACCES
		}
	}
	if !c.HasAccess(file, required) {
		return unix.EACCES
	} else if flags&unix.O_NOATIME != 0 && !c.ActsAsOwner(file) {
		return unix.EPERM
	}
	return nil
}

// MayLink repeats may_linkat.
func (c *Caller) MayLink(file acl.Permissions) bool {
	const setgidProgram = unix.S_ISGID | unix.S_IXGRP
	isSafe := file.Mode&(unix.S_IFMT|unix.S_ISUID) == unix.S_IFREG && file.Mode&setgidProgram != setgidProgram
	return c.ActsAsOwner(file) || (isSafe && c.HasAccess(file, unix.R_OK|unix.W_OK)) || readProtectionLevel("hardlinks") == 0
}

// MayListXattr reports whether a list of extended attributes shows name.
func (c *Caller) MayListXattr(name string) bool {
	return !strings.HasPrefix(name, "trusted.") || c.HasGlobalCapability(unix.CAP_SYS_ADMIN)
}

// readProtectionLevel returns the setting fs.protected_KIND, or the strictest level if that is unreadable.
func readProtectionLevel(kind string) int {
	content, _ := os.ReadFile("/proc/sys/fs/protected_" + kind)
	if level, err := strconv.Atoi(strings.TrimSpace(string(content))); err == nil {
		return level
	}
	return 2
}
