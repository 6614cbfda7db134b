package vfs

import (
	"encoding/binary"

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

	aclTagOwner = 0x01
	aclTagGroup = 0x04
	aclTagMask  = 0x10
	aclTagOther = 0x20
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
