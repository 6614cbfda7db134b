// Package acl keeps POSIX ACLs consistent with the mode of an inode record, and applies default ACLs. It has no state.
package acl

import (
	"encoding/binary"
	"slices"

	"github.com/leasefs/leasefs/internal/meta"
)

// The caller has validated each ACL. It is a version followed by entries of tag, permissions and id.
const (
	AccessXattr  = "system.posix_acl_access"
	DefaultXattr = "system.posix_acl_default"

	headerBytes = 4
	entryBytes  = 8
	// minimalACLBytes is the size of an ACL that says no more than the mode.
	minimalACLBytes = headerBytes + 3*entryBytes

	tagOwner      = 0x01
	tagNamedUser  = 0x02
	tagGroup      = 0x04
	tagNamedGroup = 0x08
	tagMask       = 0x10
	tagOther      = 0x20
)

// visitModeEntries calls visit with the permissions of the three entries that mirror the mode, and
// the shift of their bits in it.
func visitModeEntries(acl []byte, visit func(permissions *byte, shift int)) {
	groupTag := uint16(tagMask)
	if len(acl) <= minimalACLBytes {
		groupTag = tagGroup
	}
	for offset := headerBytes; offset+entryBytes <= len(acl); offset += entryBytes {
		switch binary.LittleEndian.Uint16(acl[offset:]) {
		case tagOwner:
			visit(&acl[offset+2], 6)
		case groupTag:
			visit(&acl[offset+2], 3)
		case tagOther:
			visit(&acl[offset+2], 0)
		}
	}
}

// CopyToMode sets the permission bits from the access ACL, and removes that if it says no more.
func CopyToMode(record *meta.Inode) {
	acl, _ := record.GetXattr(AccessXattr)
	visitModeEntries([]byte(acl), func(permissions *byte, shift int) {
		record.Mode = record.Mode&^(7<<shift) | uint32(*permissions&7)<<shift
	})
	if len(acl) <= minimalACLBytes {
		record.RemoveXattr(AccessXattr)
	}
}

// CopyFromMode updates the access ACL, if any, after a change of the permission bits.
func CopyFromMode(record *meta.Inode) {
	if value, exists := record.GetXattr(AccessXattr); exists {
		acl := []byte(value)
		visitModeEntries(acl, func(permissions *byte, shift int) { *permissions = byte(record.Mode >> shift & 7) })
		record.SetXattr(AccessXattr, string(acl))
	}
}

// Inherit applies the parent's default ACL to a new inode, and reports whether there is one.
func Inherit(record, parent *meta.Inode) bool {
	value, exists := parent.GetXattr(DefaultXattr)
	if !exists {
		return false
	}
	if record.IsDirectory() {
		record.SetXattr(DefaultXattr, value)
	}
	acl := []byte(value)
	visitModeEntries(acl, func(permissions *byte, shift int) { *permissions &= byte(record.Mode >> shift & 7) })
	record.SetXattr(AccessXattr, string(acl))
	CopyToMode(record)
	return true
}

// Permissions is what decides the access to an inode. ACL is the value of AccessXattr.
type Permissions struct {
	Mode, UID, GID uint32
	ACL            string
}

// GrantsAccess reports whether the mode and ACL give the required permission bits to a user in groups. With
// mayHaveOtherGroups, they must do so whatever its other groups are.
func (a Permissions) GrantsAccess(uid uint32, groups []uint32, mayHaveOtherGroups bool, required uint32) bool {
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
	for offset := headerBytes; offset+entryBytes <= len(acl); offset += entryBytes {
		permissions, id := uint32(acl[offset+2]), binary.LittleEndian.Uint32(acl[offset+4:])
		switch tag := binary.LittleEndian.Uint16(acl[offset:]); {
		case tag == tagNamedUser && id == uid:
			return covers(permissions & mask)
		case tag == tagGroup:
			visitGroup(a.GID, permissions)
		case tag == tagNamedGroup:
			visitGroup(id, permissions)
		}
	}
	if isMember {
		return isGrantedToMember
	}
	return covers(a.Mode) && (!mayHaveOtherGroups || !isDeniedToAGroup)
}

// HasSameOwnerAndACLs compares the UID, the GID and both ACLs.
func HasSameOwnerAndACLs(x, y *meta.Inode) bool {
	return x.UID == y.UID && x.GID == y.GID && hasSameXattr(x, y, AccessXattr) && hasSameXattr(x, y, DefaultXattr)
}

func hasSameXattr(x, y *meta.Inode, name string) bool {
	xValue, _ := x.GetXattr(name)
	yValue, _ := y.GetXattr(name)
	return xValue == yValue
}

// HasSamePermissions is HasSameOwnerAndACLs, and also compares the mode.
func HasSamePermissions(x, y *meta.Inode) bool { return x.Mode == y.Mode && HasSameOwnerAndACLs(x, y) }
