package fusefs

import (
	"cmp"
	"context"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/vfs"
)

// movedBit turns the inode number of a file into a second node id for it.
const movedBit = 1 << 62

const maxRememberedThreads = 1 << 14

// fileLookup is a LOOKUP that found a file.
type fileLookup struct {
	entry  entryName
	inode  uint64
	nodeID uint64
}

// lastLookups has the last request of each thread, if that was a LOOKUP that found a file.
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

// chooseFileNode returns the node id for a LOOKUP of name that found file, given the thread's
// previous lookup. The kernel pairs the ends of a FIFO or socket by node id, so those keep theirs.
func (o *operations) chooseFileNode(ctx context.Context, header *fuse.InHeader, name string, file *vfs.Attributes, previous fileLookup) uint64 {
	lookup := fileLookup{entry: entryName{o.getInode(header.NodeId), name}, inode: file.Inode, nodeID: file.Inode}
	switch fileType := file.Mode & syscall.S_IFMT; {
	case previous.inode != file.Inode || fileType == syscall.S_IFIFO || fileType == syscall.S_IFSOCK:
	case previous.entry == lookup.entry: // A failed revalidation is followed by the same lookup.
		lookup.nodeID = previous.nodeID
	default:
		if other, err := o.fs.Lookup(ctx, previous.entry.parent, previous.entry.name); err != nil || other.Inode != file.Inode {
			lookup.nodeID = previous.nodeID ^ movedBit
		}
	}
	o.server.lookups.store(header.Pid, lookup)
	return lookup.nodeID
}
