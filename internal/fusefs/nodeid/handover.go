package nodeid

// State is Directories for another process.
type State struct {
	AliasCount      uint64
	RootPermissions PermissionState
	// Nodes has those of one entry in the order of their last lookups.
	Nodes []NodeState
}

// NodeState is a directory that the kernel knows.
type NodeState struct {
	ID, Inode, LookupCount uint64
	Entry                  Entry
	IsUnhashed             bool
	Permissions            PermissionState
}

// PermissionState is the last permissions that the kernel was sent.
type PermissionState struct {
	Latest      Permissions
	IsUnapplied bool
}

func (h permissionHistory) export() PermissionState {
	return PermissionState{h.latest, h.changeCount != h.appliedCount}
}

func (p PermissionState) toHistory() permissionHistory {
	if p.IsUnapplied {
		return permissionHistory{latest: p.Latest, changeCount: 1}
	}
	return permissionHistory{latest: p.Latest}
}

// Export returns the argument for Import.
func (d *Directories) Export() State {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := State{AliasCount: d.aliasCount, RootPermissions: d.rootPermissions.export()}
	add := func(node *directoryNode) {
		state.Nodes = append(state.Nodes, NodeState{node.id, node.inode, node.lookupCount, node.entry, node.isUnhashed, node.permissions.export()})
	}
	for _, nodes := range d.byEntry {
		for _, node := range nodes {
			add(node)
		}
	}
	for _, node := range d.byID {
		if node.entry == (Entry{}) {
			add(node)
		}
	}
	return state
}

// Import precedes every other call.
func (d *Directories) Import(state State) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.aliasCount, d.rootPermissions = state.AliasCount, state.RootPermissions.toHistory()
	d.byID, d.byEntry, d.byInode = map[uint64]*directoryNode{}, map[Entry][]*directoryNode{}, map[uint64][]*directoryNode{}
	for _, exported := range state.Nodes {
		node := &directoryNode{id: exported.ID, inode: exported.Inode, lookupCount: exported.LookupCount, permissions: exported.Permissions.toHistory()}
		d.byID[node.id], d.byInode[node.inode] = node, append(d.byInode[node.inode], node)
		d.setEntry(node, exported.Entry)
		node.isUnhashed = exported.IsUnhashed
	}
}
