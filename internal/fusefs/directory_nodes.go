package fusefs

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// aliasBit marks a node id that is not an inode number.
const aliasBit = 1 << 63

// directoryNode is a directory that the kernel knows under one name.
type directoryNode struct {
	id, inode uint64
	// entry has the node id of the parent.
	entry       entryName
	lookupCount uint64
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
	byEntry    map[entryName]*directoryNode
	byInode    map[uint64][]*directoryNode
}

// addLookup returns the node id for a reply that says that entry leads to the directory inode.
func (d *directoryNodes) addLookup(entry entryName, inode uint64) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byID == nil {
		d.byID, d.byEntry, d.byInode = map[uint64]*directoryNode{}, map[entryName]*directoryNode{}, map[uint64][]*directoryNode{}
	}
	index := slices.IndexFunc(d.byInode[inode], func(node *directoryNode) bool { return node.entry == entry })
	if index < 0 {
		node := &directoryNode{id: inode, inode: inode}
		if d.byID[inode] != nil {
			d.aliasCount++
			node.id = aliasBit | d.aliasCount
		}
		index = len(d.byInode[inode])
		d.byID[node.id], d.byInode[inode] = node, append(d.byInode[inode], node)
	}
	node := d.byInode[inode][index]
	node.lookupCount++
	d.setEntry(node, entry)
	return node.id
}

// setEntry requires the mutex. The zero entry only removes the node from byEntry.
func (d *directoryNodes) setEntry(node *directoryNode, entry entryName) {
	if d.byEntry[node.entry] == node {
		delete(d.byEntry, node.entry)
	}
	if node.entry = entry; entry != (entryName{}) {
		d.byEntry[entry] = node
	}
}

// noteRename follows a rename through this mount, after which the kernel moves its dentries itself.
func (d *directoryNodes) noteRename(source, target entryName, isExchange bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	moved, replaced := d.byEntry[source], d.byEntry[target]
	if moved != nil {
		d.setEntry(moved, target)
	}
	if replaced != nil && isExchange {
		d.setEntry(replaced, source)
	}
}

// findInode returns the directory that the kernel last found under entry and still knows, or 0.
func (d *directoryNodes) findInode(entry entryName) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if node := d.byEntry[entry]; node != nil {
		return node.inode
	}
	return 0
}

// getInode returns the inode number of any node id.
func (d *directoryNodes) getInode(id uint64) uint64 {
	if id&aliasBit == 0 {
		return id &^ movedBit
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.byID[id].inode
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
func (d *directoryNodes) applyForget(r request) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if header := r.getHeader(); header.Opcode == opForget {
		d.dropLookups(header.NodeId, castPrefix[fuse.ForgetIn](r).Nlookup)
		return
	}
	type forgetRecord struct{ id, lookupCount uint64 }
	const batchHeaderBytes = unsafe.Sizeof(fuse.InHeader{}) + 8
	for data := range slices.Chunk(r[batchHeaderBytes:], int(unsafe.Sizeof(forgetRecord{}))) {
		record := castPrefix[forgetRecord](data)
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
	d.byInode[node.inode] = slices.DeleteFunc(d.byInode[node.inode], func(other *directoryNode) bool { return other == node })
	if len(d.byInode[node.inode]) == 0 {
		delete(d.byInode, node.inode)
	}
}
