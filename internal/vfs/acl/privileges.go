package acl

import (
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
)

// CapabilityXattr has the file capabilities.
const CapabilityXattr = "security.capability"

// HasPrivileges reports whether a write may have to clear a setuid or setgid bit, or file capabilities.
func HasPrivileges(record *meta.Inode) bool {
	_, hasCapabilities := record.GetXattr(CapabilityXattr)
	return hasCapabilities || record.Mode&(syscall.S_ISUID|syscall.S_ISGID) != 0
}

// ClearPrivileges applies a write by another user.
func ClearPrivileges(record *meta.Inode) {
	record.Mode &^= syscall.S_ISUID
	if record.Mode&syscall.S_IXGRP != 0 {
		record.Mode &^= syscall.S_ISGID
	}
	ClearCapabilities(record)
}

// ClearCapabilities applies any write.
func ClearCapabilities(record *meta.Inode) {
	if len(record.Xattrs) > 0 {
		record.RemoveXattr(CapabilityXattr)
	}
}
