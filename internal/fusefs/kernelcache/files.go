package kernelcache

import (
	"maps"
	"slices"
	"sync"
)

// Files has the node id of every inode other than a directory that the kernel may have. After a fence, no search of /proc finds
// all that are in use, because a descriptor can be in the queue of a socket.
//
// It mirrors the kernel's lookup counts, so every reply with such an entry must follow AddLookups. An entry takes 20 to 40 bytes.
// The zero value is empty.
type Files struct {
	mutex        sync.Mutex
	lookupCounts map[uint64]uint64
}

// AddLookups precedes the replies that give the kernel node lookupCount times.
func (f *Files) AddLookups(node, lookupCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.lookupCounts == nil {
		f.lookupCounts = map[uint64]uint64{}
	}
	f.lookupCounts[node] += lookupCount
}

// DropLookups applies a FORGET. It ignores a node that is not a file's.
func (f *Files) DropLookups(node, lookupCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if currentCount := f.lookupCounts[node]; currentCount > lookupCount {
		f.lookupCounts[node] = currentCount - lookupCount
	} else {
		delete(f.lookupCounts, node)
	}
}

// ListNodes returns the node ids in ascending order.
func (f *Files) ListNodes() []uint64 {
	f.mutex.Lock()
	nodes := slices.AppendSeq(make([]uint64, 0, len(f.lookupCounts)), maps.Keys(f.lookupCounts))
	f.mutex.Unlock()
	slices.Sort(nodes)
	return nodes
}

// Export returns the lookup count of each node id, for AddLookups in the process that takes over the connection.
func (f *Files) Export() map[uint64]uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.lookupCounts)
}
