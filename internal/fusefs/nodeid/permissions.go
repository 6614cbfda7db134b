package nodeid

import "github.com/hanwen/go-fuse/v2/fuse"

// Permissions are the attributes of a directory by which the kernel grants access.
type Permissions struct{ Mode, UID, GID uint32 }

// permissionHistory counts the changes of Permissions between the replies about a node.
type permissionHistory struct {
	latest Permissions
	// appliedCount is the greatest changeCount after which the kernel is known to have applied a new reply.
	changeCount, appliedCount uint64
}

// findPermissions requires the mutex, and returns nil for an unknown id.
func (d *Directories) findPermissions(id uint64) *permissionHistory {
	if id == fuse.FUSE_ROOT_ID {
		return &d.rootPermissions
	} else if node := d.byID[id]; node != nil {
		return &node.permissions
	}
	return nil
}

// NotePermissions precedes a reply with the attributes of a node id. If the kernel may have other permissions, it returns
// the argument for NoteAppliedPermissions, and otherwise 0.
func (d *Directories) NotePermissions(id uint64, permissions Permissions) (changeCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	history := d.findPermissions(id)
	if history == nil {
		return 0
	} else if history.latest != permissions && history.latest != (Permissions{}) {
		history.changeCount++
	}
	if history.latest = permissions; history.changeCount == history.appliedCount {
		return 0
	}
	return history.changeCount
}

// NoteAppliedPermissions follows a refresh that began after NotePermissions had returned changeCount.
func (d *Directories) NoteAppliedPermissions(id, changeCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if history := d.findPermissions(id); history != nil {
		history.appliedCount = max(history.appliedCount, changeCount)
	}
}
