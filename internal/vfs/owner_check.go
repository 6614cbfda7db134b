package vfs

import (
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// OwnerCheck reports whether the caller may make its change to an inode with the owner, mode and ACL of file. If it reports
// false, the change fails with EPERM. A nil OwnerCheck allows every change.
type OwnerCheck func(file *Attributes) bool

func (c OwnerCheck) allowsChange(record *meta.Inode) bool {
	return c == nil || c(new(metacache.GetAttributesOf(record)))
}
