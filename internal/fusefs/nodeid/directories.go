// Package nodeid maps FUSE node ids to inodes. A node id is an inode number, except for a moved file or directory.
//
// Lock order: Directories.mutex is a leaf.
package nodeid

import (
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/wait"
)

// MovedBit turns the inode number of a file into a second node id for it.
const MovedBit = 1 << 62

// Entry is a name in a directory. Parent is a node id in this package, and elsewhere also an inode number.
type Entry struct {
	Parent uint64
	Name   string
}

// aliasBit marks a node id that is not an inode number.
const aliasBit = 1 << 63

// ambiguousInode is the number of no inode.
const ambiguousInode = aliasBit

// InodeDirectory is the node id of a synthetic directory.
const InodeDirectory = aliasBit | MovedBit

// directoryNode is a directory that the kernel knows under one name.
type directoryNode struct {
	id, inode uint64
	// entry has the node id of the parent.
	entry       Entry
	lookupCount uint64
	// isUnhashed means that a later lookup of entry has found no directory, so the kernel no longer finds the dentry by name.
	isUnhashed bool
	// boundAt is the monotonic time of the last lookup or rename that has led to entry.
	boundAt time.Duration
	// addedAt is the monotonic time of the lookup that has got this node id first.
	addedAt time.Duration
	// version changes with each rename or lookup that may move the dentry. No other node has had it, not even one with the same id.
	version     uint64
	permissions permissionHistory
}

// Directories gives a directory a new node id when another node has moved it, unless the caller uses NoteMove.
//
// The kernel keeps one dentry for each directory node. If a lookup finds the node under another
// parent, it moves the dentry, but fails with ESTALE if the old parent or the mount's rename mutex is
// locked at that instant. Under a new id nothing has to move. The old id stays valid for processes
// that are inside the directory. The new id also keeps rename(2) from taking its source and target
// for the same directory.
type Directories struct {
	mutex       sync.Mutex
	aliasCount  uint64
	lastVersion uint64
	byID        map[uint64]*directoryNode
	// byEntry has the nodes of each entry in the order of their last lookups.
	byEntry         map[Entry][]*directoryNode
	byInode         map[uint64][]*directoryNode
	rootPermissions permissionHistory
}

// AddLookup returns the node id for a reply that says that entry leads to the directory inode.
func (d *Directories) AddLookup(entry Entry, inode uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.findLatest(entry); node != nil && node.inode == inode {
		node.lookupCount, node.boundAt = node.lookupCount+1, wait.GetMonotonicTime()
		return node.id
	}
	index := slices.IndexFunc(d.byInode[inode], func(node *directoryNode) bool { return node.entry == entry })
	if index < 0 {
		index = len(d.byInode[inode])
		d.addNode(inode, d.byID[inode] != nil)
	}
	node := d.byInode[inode][index]
	node.lookupCount++
	d.setEntry(node, entry)
	return node.id
}

// AddPrivateNode is AddLookup with a node id that no other reply gets.
func (d *Directories) AddPrivateNode(inode uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.addNode(inode, true)
	node.lookupCount++
	return node.id
}

// addNode requires the mutex.
func (d *Directories) addNode(inode uint64, isAlias bool) *directoryNode {
	if d.byID == nil {
		d.byID, d.byEntry, d.byInode = map[uint64]*directoryNode{}, map[Entry][]*directoryNode{}, map[uint64][]*directoryNode{}
	}
	node := &directoryNode{id: inode, inode: inode, addedAt: wait.GetMonotonicTime()}
	if isAlias {
		d.aliasCount++
		node.id = aliasBit | d.aliasCount
	}
	d.byID[node.id], d.byInode[inode] = node, append(d.byInode[inode], node)
	return node
}

func removeNode[Key Entry | uint64](index map[Key][]*directoryNode, key Key, node *directoryNode) {
	if index[key] = slices.DeleteFunc(index[key], func(other *directoryNode) bool { return other == node }); len(index[key]) == 0 {
		delete(index, key)
	}
}

// advanceVersion requires the mutex.
func (d *Directories) advanceVersion(node *directoryNode) {
	d.lastVersion++
	node.version = d.lastVersion
}

// setEntry requires the mutex. The zero entry only removes the node from byEntry.
func (d *Directories) setEntry(node *directoryNode, entry Entry) {
	d.advanceVersion(node)
	removeNode(d.byEntry, node.entry, node)
	if node.entry, node.isUnhashed, node.boundAt = entry, false, wait.GetMonotonicTime(); entry != (Entry{}) {
		d.byEntry[entry] = append(d.byEntry[entry], node)
	}
}

// findLatest requires the mutex, and returns nil if the kernel finds no directory under entry.
func (d *Directories) findLatest(entry Entry) *directoryNode {
	if nodes := d.byEntry[entry]; len(nodes) > 0 && !nodes[len(nodes)-1].isUnhashed {
		return nodes[len(nodes)-1]
	}
	return nil
}

// FindNode returns the directory that the kernel finds under entry, or zeros.
func (d *Directories) FindNode(entry Entry) (id, inode uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.findLatest(entry); node != nil {
		return node.id, node.inode
	}
	return 0, 0
}

// GetVersion returns a number that grows before each move or new creation of the dentry of a node id, or 0 for an unknown id.
func (d *Directories) GetVersion(id uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.byID[id]; node != nil {
		return node.version
	}
	return 0
}

// WasAddedSince reports whether a node id is known, and was not at the monotonic time startTime.
func (d *Directories) WasAddedSince(id uint64, startTime time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.byID[id] != nil && d.byID[id].addedAt >= startTime
}

// NoteNoDirectory precedes a reply that says that entry is absent or leads to a file, for a lookup that began at startTime.
func (d *Directories) NoteNoDirectory(entry Entry, startTime time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.byEntry[entry] {
		node.isUnhashed = node.isUnhashed || node.boundAt < startTime
	}
}

// TryRepeatLookup counts a reply that confirms a dentry with a node id, unless the kernel has forgotten that.
func (d *Directories) TryRepeatLookup(id uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.byID[id]
	if node != nil {
		node.lookupCount++
	}
	return node != nil
}

// NoteRename follows a rename through this mount, after which the kernel moves its dentries itself.
func (d *Directories) NoteRename(source, target Entry, isExchange bool) (hasMovedDirectory bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	moved, replaced := d.findLatest(source), d.findLatest(target)
	if moved != nil {
		d.setEntry(moved, target)
	}
	if replaced != nil && isExchange {
		d.setEntry(replaced, source)
	}
	return moved != nil || replaced != nil
}

// GetParent returns the inode under which the kernel has the dentry of a node id, or 0.
func (d *Directories) GetParent(id uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.byID[id]
	if node == nil {
		return 0
	} else if node.entry.Parent&aliasBit != 0 && d.byID[node.entry.Parent] != nil {
		return d.byID[node.entry.Parent].inode
	}
	return node.entry.Parent &^ MovedBit
}

// GetName returns the name of the dentry of a node id, or "".
func (d *Directories) GetName(id uint64) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.byID[id]; node != nil {
		return node.entry.Name
	}
	return ""
}

// GetEntry returns the entry of the dentry of a node id, or zeros.
func (d *Directories) GetEntry(id uint64) Entry {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.byID[id]; node != nil {
		return node.entry
	}
	return Entry{}
}

// HasNodeNamed reports whether the kernel has a dentry of inode with name, under any parent.
func (d *Directories) HasNodeNamed(inode uint64, name string) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.ContainsFunc(d.byInode[inode], func(node *directoryNode) bool { return node.entry.Name == name })
}

// HasOtherNodeAt reports whether a second node id of the directory id has name in the inode parent.
func (d *Directories) HasOtherNodeAt(id, parent uint64, name string) bool {
	inode := d.GetInode(id)
	return slices.ContainsFunc(append(d.ListAliases(inode), inode), func(other uint64) bool {
		return other != id && d.GetParent(other) == parent && d.GetName(other) == name
	})
}

// FindRenamed returns the node id of a directory that the kernel knows under another name in the parent of entry, and
// not under entry, or 0. It ignores a name that was bound after startTime, which may be newer than entry.
func (d *Directories) FindRenamed(entry Entry, inode uint64, startTime time.Duration) (id uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.byInode[inode] {
		if node.entry == entry {
			return 0
		} else if id == 0 && node.entry.Parent == entry.Parent && node.boundAt < startTime {
			id = node.id
		}
	}
	return id
}

// walkToRoot requires the mutex, and yields the node of id and those of its ancestors, the nearest first. It ends at the root, at
// an unknown id, or in a cycle of entries, which Brent's algorithm finds after fewer than three steps for each distinct node.
func (d *Directories) walkToRoot(id uint64) iter.Seq[*directoryNode] {
	return func(yield func(*directoryNode) bool) {
		var checkpoint *directoryNode
		for node, count := d.byID[id], 1; node != nil && node != checkpoint && yield(node); count++ {
			if count&(count-1) == 0 {
				checkpoint = node
			}
			node = d.byID[node.entry.Parent&^MovedBit]
		}
	}
}

// Ancestor is a directory above a dentry. Parent is the inode under which the kernel has it.
type Ancestor struct{ Node, Inode, Parent uint64 }

// ListAncestors returns the ancestors of a node id, the nearest first. It omits the root and the root's children, whose
// moves cannot take an ancestor away.
func (d *Directories) ListAncestors(id uint64) (ancestors []Ancestor) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for node := range d.walkToRoot(id) {
		if parent := d.byID[node.entry.Parent&^MovedBit]; parent != nil && node.id != id {
			ancestors = append(ancestors, Ancestor{node.id, node.inode, parent.inode})
		}
	}
	return ancestors
}

// IsDeeperThan reports whether the path of a node id has over depth components. It visits no more than that.
func (d *Directories) IsDeeperThan(id uint64, depth int) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for range d.walkToRoot(id) {
		if depth--; depth < 0 {
			return true
		}
	}
	return false
}

// TryAddLookup counts a reply that moves a node id to entry, unless another id of its directory is there.
func (d *Directories) TryAddLookup(id uint64, entry Entry) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.byID[id]
	if node == nil || slices.ContainsFunc(d.byEntry[entry], func(other *directoryNode) bool { return other != node && other.inode == node.inode }) {
		return false
	}
	node.lookupCount++
	d.advanceVersion(node)
	return true
}

// NoteMove binds a node id to entry, for a lookup that moves its dentry there.
func (d *Directories) NoteMove(id uint64, entry Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.byID[id]; node != nil {
		d.setEntry(node, entry)
	}
}

// HasNode reports whether a node id is that of a directory.
func (d *Directories) HasNode(id uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return id == fuse.FUSE_ROOT_ID || d.byID[id] != nil
}

// FindInode returns the directory that the kernel knows under entry, or 0. It returns ambiguousInode if
// there are several, because the last lookup may be that of another thread than the caller's.
func (d *Directories) FindInode(entry Entry) uint64 {
	switch inodes := d.ListInodes(entry); len(inodes) {
	case 0:
		return 0
	case 1:
		return inodes[0]
	}
	return ambiguousInode
}

// ListInodes returns the directories that the kernel may know under entry.
func (d *Directories) ListInodes(entry Entry) (inodes []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.byEntry[entry] {
		inodes = append(inodes, node.inode)
	}
	return inodes
}

// GetInode returns the inode number of any node id.
func (d *Directories) GetInode(id uint64) uint64 {
	if id&aliasBit == 0 {
		return id &^ MovedBit
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.byID[id]; node != nil {
		return node.inode
	}
	return ambiguousInode // The kernel can forget the node of an abandoned request.
}

// ListAliases returns the node ids of a directory other than its inode number.
func (d *Directories) ListAliases(inode uint64) (ids []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.byInode[inode] {
		if node.id != inode {
			ids = append(ids, node.id)
		}
	}
	return ids
}

// ListAllInodes returns the directories that the kernel knows, except the root.
func (d *Directories) ListAllInodes() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.byInode))
}

// AppendReversedPath appends the names under which the kernel knows a directory and its ancestors, from last to first.
func (d *Directories) AppendReversedPath(names []string, id uint64) (_ []string, isKnown bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for node := range d.walkToRoot(id) {
		names, id = append(names, node.entry.Name), node.entry.Parent&^MovedBit
	}
	if id != fuse.FUSE_ROOT_ID {
		return nil, false
	}
	return names, true
}

// DropLookups applies a FORGET, or undoes the lookup of a reply that the kernel does not get. It ignores ids that are not directories.
func (d *Directories) DropLookups(id, lookupCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.byID[id]
	if node == nil {
		return
	}
	if node.lookupCount -= lookupCount; node.lookupCount > 0 {
		return
	}
	d.setEntry(node, Entry{})
	delete(d.byID, id)
	removeNode(d.byInode, node.inode, node)
}

// IsReachable reports whether the names of AppendReversedPath still lead to a node id. A lookup can have replaced one of the dentries.
func (d *Directories) IsReachable(id uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for node := range d.walkToRoot(id) {
		if id = node.entry.Parent &^ MovedBit; d.findLatest(node.entry) != node {
			return false
		}
	}
	return id == fuse.FUSE_ROOT_ID
}
