package fusefs

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// aliasBit marks a node id that is not an inode number.
const aliasBit = 1 << 63

// ambiguousInode is the number of no inode.
const ambiguousInode = aliasBit

// directoryNode is a directory that the kernel knows under one name.
type directoryNode struct {
	id, inode uint64
	// entry has the node id of the parent.
	entry       entryName
	lookupCount uint64
	refresh     refreshState
}

// directoryNodes gives a directory a new node id when another node has renamed it.
//
// The kernel keeps one dentry for each directory node. If a lookup finds the node under another
// parent, it moves the dentry, but fails with ESTALE if the old parent or the mount's rename mutex is
// locked at that instant. Under a new id nothing has to move. The old id stays valid for processes
// that are inside the directory. The new id also keeps rename(2) from taking its source and target
// for the same directory; see lastLookups.
type directoryNodes struct {
	mutex      sync.Mutex
	aliasCount uint64
	byID       map[uint64]*directoryNode
	// byEntry has the nodes of each entry in the order of their last lookups.
	byEntry     map[entryName][]*directoryNode
	byInode     map[uint64][]*directoryNode
	rootRefresh refreshState
}

// addLookup returns the node id for a reply that says that entry leads to the directory inode.
func (d *directoryNodes) addLookup(entry entryName, inode uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.findLatest(entry); node != nil && node.inode == inode {
		node.lookupCount++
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

// addPrivateNode is addLookup with a node id that no other reply gets.
func (d *directoryNodes) addPrivateNode(inode uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.addNode(inode, true)
	node.lookupCount++
	return node.id
}

// addNode requires the mutex.
func (d *directoryNodes) addNode(inode uint64, isAlias bool) *directoryNode {
	if d.byID == nil {
		d.byID, d.byEntry, d.byInode = map[uint64]*directoryNode{}, map[entryName][]*directoryNode{}, map[uint64][]*directoryNode{}
	}
	node := &directoryNode{id: inode, inode: inode}
	if isAlias {
		d.aliasCount++
		node.id = aliasBit | d.aliasCount
	}
	d.byID[node.id], d.byInode[inode] = node, append(d.byInode[inode], node)
	return node
}

func removeNode[Key entryName | uint64](index map[Key][]*directoryNode, key Key, node *directoryNode) {
	if index[key] = slices.DeleteFunc(index[key], func(other *directoryNode) bool { return other == node }); len(index[key]) == 0 {
		delete(index, key)
	}
}

// setEntry requires the mutex. The zero entry only removes the node from byEntry.
func (d *directoryNodes) setEntry(node *directoryNode, entry entryName) {
	removeNode(d.byEntry, node.entry, node)
	if node.entry = entry; entry != (entryName{}) {
		d.byEntry[entry] = append(d.byEntry[entry], node)
	}
}

// findLatest requires the mutex, and returns nil if entry has no node.
func (d *directoryNodes) findLatest(entry entryName) *directoryNode {
	if nodes := d.byEntry[entry]; len(nodes) > 0 {
		return nodes[len(nodes)-1]
	}
	return nil
}

// noteRename follows a rename through this mount, after which the kernel moves its dentries itself.
func (d *directoryNodes) noteRename(source, target entryName, isExchange bool) (hasMovedDirectory bool) {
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

// getParent returns the inode under which the kernel has the dentry of a node id, or 0.
func (d *directoryNodes) getParent(id uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.byID[id]
	if node == nil {
		return 0
	} else if node.entry.parent&aliasBit != 0 && d.byID[node.entry.parent] != nil {
		return d.byID[node.entry.parent].inode
	}
	return node.entry.parent &^ movedBit
}

// tryAddLookup counts a reply that moves a node id to entry, unless another id of its directory is there.
func (d *directoryNodes) tryAddLookup(id uint64, entry entryName) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	node := d.byID[id]
	if node == nil || slices.ContainsFunc(d.byEntry[entry], func(other *directoryNode) bool { return other != node && other.inode == node.inode }) {
		return false
	}
	node.lookupCount++
	return true
}

// noteMove follows a reply of tryAddLookup that the kernel has accepted.
func (d *directoryNodes) noteMove(id uint64, entry entryName) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.byID[id]; node != nil {
		d.setEntry(node, entry)
	}
}

// hasNode reports whether a node id is that of a directory.
func (d *directoryNodes) hasNode(id uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return id == fuse.FUSE_ROOT_ID || d.byID[id] != nil
}

// findInode returns the directory that the kernel knows under entry, or 0. It returns ambiguousInode if
// there are several, because the last lookup may be that of another thread than the caller's.
func (d *directoryNodes) findInode(entry entryName) uint64 {
	switch inodes := d.listInodes(entry); len(inodes) {
	case 0:
		return 0
	case 1:
		return inodes[0]
	}
	return ambiguousInode
}

// listInodes returns the directories that the kernel may know under entry.
func (d *directoryNodes) listInodes(entry entryName) (inodes []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.byEntry[entry] {
		inodes = append(inodes, node.inode)
	}
	return inodes
}

// getInode returns the inode number of any node id.
func (d *directoryNodes) getInode(id uint64) uint64 {
	if id&aliasBit == 0 {
		return id &^ movedBit
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.byID[id]; node != nil {
		return node.inode
	}
	return ambiguousInode // The kernel can forget the node of an abandoned request.
}

// listAliases returns the node ids of a directory other than its inode number.
func (d *directoryNodes) listAliases(inode uint64) (ids []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.byInode[inode] {
		if node.id != inode {
			ids = append(ids, node.id)
		}
	}
	return ids
}

// applyForget handles a FORGET or BATCH_FORGET request.
func (d *directoryNodes) applyForget(r transport.Request) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if header := r.GetHeader(); header.Opcode == transport.OpForget {
		d.dropLookups(header.NodeId, transport.CastPrefix[fuse.ForgetIn](r).Nlookup)
		return
	}
	type forgetRecord struct{ id, lookupCount uint64 }
	const batchHeaderBytes = unsafe.Sizeof(fuse.InHeader{}) + 8
	for data := range slices.Chunk(r[batchHeaderBytes:], int(unsafe.Sizeof(forgetRecord{}))) {
		record := transport.CastPrefix[forgetRecord](data)
		d.dropLookups(record.id, record.lookupCount)
	}
}

// dropLookups requires the mutex, and ignores ids that are not directories.
func (d *directoryNodes) dropLookups(id, lookupCount uint64) {
	node := d.byID[id]
	if node == nil {
		return
	}
	if node.lookupCount -= lookupCount; node.lookupCount > 0 {
		return
	}
	d.setEntry(node, entryName{})
	delete(d.byID, id)
	removeNode(d.byInode, node.inode, node)
}
