package fusefs

import (
	"cmp"
	"context"
	"sync"
	"syscall"

	"github.com/leasefs/leasefs/internal/vfs"
)

// movedBit turns the inode number of a file into a second node id for it.
const movedBit = 1 << 62

const maxRememberedThreads = 1 << 14

// fileLookup is a LOOKUP. inode is 0 unless it found a file.
type fileLookup struct {
	entry  entryName
	inode  uint64
	nodeID uint64
	// preceding is the lookup before the first of this entry, if that found a file. A failed
	// revalidation is followed by a second lookup of the entry, which can have another result.
	preceding *fileLookup
}

// lastLookups has the last request of each thread, if that was a LOOKUP that found a file or follows one.
//
// rename(2) looks up its source and then its target. If another node makes the same rename in
// between, both lead to one node id. The kernel takes them for two links of a file, and returns
// success without a request, so both renames succeed. The second lookup therefore gets another node
// id, and the kernel sends the RENAME, which is decided by name.
type lastLookups struct {
	mutex sync.Mutex
	// Threads exit without a request, so old entries move to older, and are dropped from there.
	byThread, older map[uint32]fileLookup
}

func (l *lastLookups) take(thread uint32) fileLookup {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lookup := cmp.Or(l.byThread[thread], l.older[thread])
	delete(l.byThread, thread)
	delete(l.older, thread)
	return lookup
}

// store ignores thread 0, which stands for any caller outside this process's PID namespace.
func (l *lastLookups) store(thread uint32, lookup fileLookup) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byThread == nil || len(l.byThread) >= maxRememberedThreads {
		l.older, l.byThread = l.byThread, map[uint32]fileLookup{}
	}
	if thread != 0 {
		l.byThread[thread] = lookup
	}
}

// rememberLookup stores a LOOKUP of entry by thread, and returns the node id for file. file is nil
// if the name is absent or a directory.
func (o *operations) rememberLookup(ctx context.Context, thread uint32, entry entryName, file *vfs.Attributes) uint64 {
	previous, lookup := o.server.lookups.take(thread), fileLookup{entry: entry}
	if previous.entry == entry {
		lookup.preceding = previous.preceding
	} else if previous.inode != 0 {
		lookup.preceding = &fileLookup{entry: previous.entry, inode: previous.inode, nodeID: previous.nodeID}
	}
	switch {
	case file == nil:
	case previous.entry == entry && previous.inode == file.Inode:
		lookup.inode, lookup.nodeID = file.Inode, previous.nodeID
	default:
		lookup.inode, lookup.nodeID = file.Inode, o.chooseFileNode(ctx, file, lookup.preceding)
	}
	if lookup.inode != 0 || lookup.preceding != nil {
		o.server.lookups.store(thread, lookup)
	}
	return lookup.nodeID
}

// chooseFileNode returns the node id for file, given the thread's preceding lookup of another name.
// The kernel pairs the ends of a FIFO or socket by node id, so those keep theirs.
func (o *operations) chooseFileNode(ctx context.Context, file *vfs.Attributes, preceding *fileLookup) uint64 {
	fileType := file.Mode & syscall.S_IFMT
	if preceding == nil || preceding.inode != file.Inode || fileType == syscall.S_IFIFO || fileType == syscall.S_IFSOCK {
		return file.Inode
	}
	if other, err := o.fs.Lookup(ctx, preceding.entry.parent, preceding.entry.name); err != nil || other.Inode != file.Inode {
		return preceding.nodeID ^ movedBit
	}
	return file.Inode
}
