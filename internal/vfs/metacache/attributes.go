package metacache

import (
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/acl"
)

// Attributes is the result of stat.
type Attributes struct {
	Inode                              uint64
	Mode, UID, GID, Links, Device      uint32
	Size, Blocks                       uint64
	AccessTime, ModifyTime, ChangeTime int64
	// ACL is the value of the access ACL's extended attribute.
	ACL string
	// Parent and Name are meaningful only for a directory.
	Parent uint64
	Name   string
	// MayHaveOldTimes means that a directory's ModifyTime and ChangeTime are only the latest that this node has seen.
	// No program may get them, so the kernel must not cache the attributes, and Lease applies only to the name.
	MayHaveOldTimes bool
	// IsSizeRaised tells Kernel.RefreshAttributes that the kernel has had Size already, so that a lower one is newer.
	IsSizeRaised bool
	// Lease tells whether the kernel may cache the attributes.
	Lease CacheLease

	// MappedWriter is meta.Inode.GetMappedWriter.
	MappedWriter uint64
}

// GrantsAccess is acl.Permissions.GrantsAccess.
func (a *Attributes) GrantsAccess(uid uint32, groups []uint32, mayHaveOtherGroups bool, required uint32) bool {
	return a.GetPermissions().GrantsAccess(uid, groups, mayHaveOtherGroups, required)
}

// GetPermissions returns the fields that decide access.
func (a *Attributes) GetPermissions() acl.Permissions {
	return acl.Permissions{Mode: a.Mode, UID: a.UID, GID: a.GID, ACL: a.ACL}
}

// GetAttributesOf omits shared appends and the times from changes of entries.
func GetAttributesOf(record *meta.Inode) Attributes {
	accessACL, _ := record.GetXattr(acl.AccessXattr)
	return Attributes{
		ACL: accessACL, Inode: record.Number, Mode: record.Mode, UID: record.UID, GID: record.GID, Links: record.Links,
		Device: record.Device, Size: record.Size, Blocks: record.CountChargedBlocks(), Parent: record.Parent, Name: record.Name,
		AccessTime: record.AccessTime, ModifyTime: record.ModifyTime, ChangeTime: record.ChangeTime, MappedWriter: record.GetMappedWriter(),
	}
}

// ApplyDirectoryTime sets the times of a directory.
func (a *Attributes) ApplyDirectoryTime(times meta.DirectoryTime) {
	a.ModifyTime, a.ChangeTime = times.ModifyTime, max(a.ChangeTime, times.ChangeTime)
}

// ApplyRememberedTime completes the attributes of a directory without a request to the store.
func (a *Attributes) ApplyRememberedTime(directory *Inode) {
	a.MayHaveOldTimes = true
	if version := directory.GetLatestTimes(); version != nil {
		a.ApplyDirectoryTime(version.DirectoryTime)
	}
}
