package vfs

import "github.com/leasefs/leasefs/internal/meta"

// OwnerCheck reports whether the caller may make its change to an inode of the user ownerUID. If it reports
// false, the change fails with EPERM. A nil OwnerCheck allows every change.
type OwnerCheck func(ownerUID uint32) bool

func (c OwnerCheck) allowsChange(record *meta.Inode) bool { return c == nil || c(record.UID) }
