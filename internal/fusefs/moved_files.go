package fusefs

import (
	"cmp"
	"context"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// fileLookup is a LOOKUP. inode is 0 unless it found a file.
type fileLookup struct {
	entry  nodeid.Entry
	inode  uint64
	nodeID uint64
	// directory is the inode of a directory that it has found.
	directory uint64
	// preceding is the lookup before the first of this entry, if that found a file. A failed
	// revalidation is followed by a second lookup of the entry, which can have another result.
	preceding *fileLookup
	// source is set instead of the other fields after a permission check, and has the former value of preceding.
	source *fileLookup
}

// getPrecedingFor returns the value of preceding for a lookup of entry that follows l.
func (l fileLookup) getPrecedingFor(entry nodeid.Entry) *fileLookup {
	switch {
	case l.entry == entry:
		return l.preceding
	case l.inode != 0:
		return &fileLookup{entry: l.entry, inode: l.inode, nodeID: l.nodeID}
	}
	return nil
}

// lastLookups has the last LOOKUP of each thread's current call, if that found a file or follows one that did.
//
// rename(2) looks up its source and then its target. If another node makes the same rename in
// between, both lead to one node id. The kernel takes them for two links of a file, and returns
// success without a request, so both renames succeed. The second lookup therefore gets another node
// id, and the kernel sends the RENAME, which is decided by name.
type lastLookups struct {
	mutex    sync.Mutex
	byThread recentMap[uint32, fileLookup]
	// recent has the lookup of the last thread that used each slot, in place of byThread.
	recent [128]threadLookup
}

type threadLookup struct {
	thread uint32
	// displacedCount bounds the number of this slot's threads in byThread.
	displacedCount int
	fileLookup
}

// find requires the mutex, and returns the modifiable lookup of thread.
func (l *lastLookups) find(thread uint32) *fileLookup {
	slot := &l.recent[thread%uint32(len(l.recent))]
	if slot.thread == thread {
		return &slot.fileLookup
	}
	if slot.fileLookup != (fileLookup{}) {
		l.byThread.set(slot.thread, slot.fileLookup)
		slot.displacedCount++
	}
	if slot.thread = thread; slot.displacedCount > 0 {
		if slot.fileLookup = l.byThread.get(thread); slot.fileLookup != (fileLookup{}) {
			l.byThread.remove(thread)
			slot.displacedCount--
		}
	}
	return &slot.fileLookup
}

func (l *lastLookups) take(thread uint32) (taken fileLookup) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lookup := l.find(thread)
	taken, *lookup = *lookup, fileLookup{}
	return taken
}

// findByEntry returns the lookup of entry among the last two names of thread, or the zero value.
func (l *lastLookups) findByEntry(thread uint32, entry nodeid.Entry) fileLookup {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for lookup := l.find(thread); lookup != nil; lookup = cmp.Or(lookup.preceding, lookup.source) {
		if lookup.entry == entry {
			return *lookup
		}
	}
	return fileLookup{}
}

// followsOtherFile reports whether the thread's call has found a file before its lookup of entry.
func (l *lastLookups) followsOtherFile(thread uint32, entry nodeid.Entry) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.find(thread).getPrecedingFor(entry) != nil
}

// noteRequest forgets a thread's lookup unless the request can belong to the same rename or unlink.
// Between its lookups and its own request, such a call checks the permissions of its directories.
func (l *lastLookups) noteRequest(header *fuse.InHeader) {
	switch header.Opcode {
	case transport.OpLookup:
		l.noteDirectory(header.Pid, 0)
	case transport.OpUnlink, transport.OpRename, transport.OpRename2:
	case transport.OpGetAttributes, transport.OpGetXattr:
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if lookup := l.find(header.Pid); lookup.inode == 0 || lookup.nodeID == header.NodeId {
			*lookup = fileLookup{source: cmp.Or(lookup.preceding, lookup.source)}
		}
	default:
		l.take(header.Pid)
	}
}

func (l *lastLookups) store(thread uint32, lookup fileLookup) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	*l.find(thread) = lookup
}

// rememberLookup stores a LOOKUP of entry, and returns the node id for file. file is nil
// if the name is absent or a directory. isVictim means that the lookup is part of the retry of its removal.
func (o *operations) rememberLookup(ctx context.Context, header *fuse.InHeader, entry nodeid.Entry, file *vfs.Attributes, isVictim bool) uint64 {
	thread := header.Pid
	lookup := fileLookup{entry: entry, preceding: o.server.lookups.take(thread).getPrecedingFor(entry)}
	if file != nil {
		lookup.inode = file.Inode
		lookup.nodeID = o.chooseFileNode(ctx, thread, &lookup, file, isVictim)
	}
	if lookup.inode != 0 || lookup.preceding != nil {
		o.server.lookups.store(thread, lookup)
	}
	return lookup.nodeID
}

// chooseFileNode returns the node id for the file that a thread's lookup has found.
func (o *operations) chooseFileNode(ctx context.Context, thread uint32, lookup *fileLookup, file *vfs.Attributes, isVictim bool) uint64 {
	isRemoval := func() bool {
		call, isKnown := o.server.proc.ReadCall(ctx, thread)
		return isKnown && call.IsRemoval()
	}
	preceding := lookup.preceding
	if preceding == nil || preceding.inode != lookup.inode {
		if isVictim || (o.fs.HasStalledChange(lookup.inode, retry.StallTimeout) && isRemoval()) {
			return lookup.inode | nodeid.MovedBit
		}
		return lookup.inode
	}
	if isPairedByNode(file.Mode) && !isRemoval() {
		return lookup.inode
	}
	if !o.fs.AreLinksOf(ctx, file, vfs.Name(preceding.entry), vfs.Name(lookup.entry)) {
		return preceding.nodeID ^ nodeid.MovedBit
	}
	return lookup.inode
}

// isPairedByNode reports whether mode is that of a FIFO or socket. The kernel pairs their ends by node id, and opens
// them without a request.
func isPairedByNode(mode uint32) bool {
	return mode&syscall.S_IFMT == syscall.S_IFIFO || mode&syscall.S_IFMT == syscall.S_IFSOCK
}
