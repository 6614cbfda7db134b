package vfs

import (
	"encoding/binary"
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
)

// The kernel validates and enforces POSIX ACLs. The file system keeps them consistent with the mode
// and applies default ACLs. An ACL is a version followed by entries of tag, permissions and id.
const (
	accessACLXattr  = "system.posix_acl_access"
	defaultACLXattr = "system.posix_acl_default"

	aclHeaderBytes = 4
	aclEntryBytes  = 8
	// minimalACLBytes is the size of an ACL that says no more than the mode.
	minimalACLBytes = aclHeaderBytes + 3*aclEntryBytes

	aclTagOwner      = 0x01
	aclTagNamedUser  = 0x02
	aclTagGroup      = 0x04
	aclTagNamedGroup = 0x08
	aclTagMask       = 0x10
	aclTagOther      = 0x20
)

// visitModeEntries calls visit with the permissions of the three entries that mirror the mode, and
// the shift of their bits in it.
func visitModeEntries(acl []byte, visit func(permissions *byte, shift int)) {
	groupTag := uint16(aclTagMask)
	if len(acl) <= minimalACLBytes {
		groupTag = aclTagGroup
	}
	for offset := aclHeaderBytes; offset+aclEntryBytes <= len(acl); offset += aclEntryBytes {
		switch binary.LittleEndian.Uint16(acl[offset:]) {
		case aclTagOwner:
			visit(&acl[offset+2], 6)
		case groupTag:
			visit(&acl[offset+2], 3)
		case aclTagOther:
			visit(&acl[offset+2], 0)
		}
	}
}

func copyACLToMode(record *meta.Inode) {
	acl, _ := record.GetXattr(accessACLXattr)
	visitModeEntries([]byte(acl), func(permissions *byte, shift int) {
		record.Mode = record.Mode&^(7<<shift) | uint32(*permissions&7)<<shift
	})
	if len(acl) <= minimalACLBytes {
		record.RemoveXattr(accessACLXattr)
	}
}

func copyModeToACL(record *meta.Inode) {
	if value, exists := record.GetXattr(accessACLXattr); exists {
		acl := []byte(value)
		visitModeEntries(acl, func(permissions *byte, shift int) { *permissions = byte(record.Mode >> shift & 7) })
		record.SetXattr(accessACLXattr, string(acl))
	}
}

// inheritACL applies the parent's default ACL to a new inode, and reports whether there is one.
func inheritACL(record, parent *meta.Inode) bool {
	value, exists := parent.GetXattr(defaultACLXattr)
	if !exists {
		return false
	}
	if record.IsDirectory() {
		record.SetXattr(defaultACLXattr, value)
	}
	acl := []byte(value)
	visitModeEntries(acl, func(permissions *byte, shift int) { *permissions &= byte(record.Mode >> shift & 7) })
	record.SetXattr(accessACLXattr, string(acl))
	copyACLToMode(record)
	return true
}

// GrantsAccess reports whether the mode and ACL give the required permission bits to a user in groups. With
// mayHaveOtherGroups, they must do so whatever its other groups are.
func (a *Attributes) GrantsAccess(uid uint32, groups []uint32, mayHaveOtherGroups bool, required uint32) bool {
	covers := func(permissions uint32) bool { return permissions&required == required }
	if uid == a.UID {
		return covers(a.Mode >> 6)
	}
	var isMember, isGrantedToMember, isDeniedToAGroup bool
	mask := a.Mode >> 3 & 7
	visitGroup := func(gid, permissions uint32) {
		if slices.Contains(groups, gid) {
			isMember, isGrantedToMember = true, isGrantedToMember || covers(permissions&mask)
		}
		isDeniedToAGroup = isDeniedToAGroup || !covers(permissions&mask)
	}
	acl := []byte(a.ACL)
	if len(acl) == 0 || mask == 0 { // The kernel ignores an ACL with an empty mask.
		acl = nil
		visitGroup(a.GID, mask)
	}
	for offset := aclHeaderBytes; offset+aclEntryBytes <= len(acl); offset += aclEntryBytes {
		permissions, id := uint32(acl[offset+2]), binary.LittleEndian.Uint32(acl[offset+4:])
		switch tag := binary.LittleEndian.Uint16(acl[offset:]); {
		case tag == aclTagNamedUser && id == uid:
			return covers(permissions & mask)
		case tag == aclTagGroup:
			visitGroup(a.GID, permissions)
		case tag == aclTagNamedGroup:
			visitGroup(id, permissions)
		}
	}
	if isMember {
		return isGrantedToMember
	}
	return covers(a.Mode) && (!mayHaveOtherGroups || !isDeniedToAGroup)
}
