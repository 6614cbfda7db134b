package fusefs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// With RENAME_NOREPLACE, the kernel answers EEXIST without a request if it finds the target. That is wrong if another node
// has made the same rename between the two lookups. The second lookup then gets ENOENT, so that the RENAME decides.

// maxSourceAge is the least time for which the kernel caches no attributes of a changed directory. So a later call that
// finds a moved inode this soon has sent a GETATTR first, and its source is not taken for a target.
const maxSourceAge = time.Second

type renameSource struct {
	entry   nodeid.Entry
	inode   uint64
	foundAt time.Duration
}

// renameSources has the last request of each thread, if that was a successful LOOKUP. Its mutex is a leaf.
type renameSources struct {
	mutex    sync.Mutex
	byThread recentMap[uint32, renameSource]
}

func (r *renameSources) noteRequest(header *fuse.InHeader) {
	if header.Opcode != transport.OpLookup {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.byThread.remove(header.Pid)
	}
}

func (r *renameSources) swap(thread uint32, source renameSource) (previous renameSource) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous = r.byThread.get(thread)
	r.byThread.set(thread, source)
	return previous
}

// isMovedSourceOfRename reports whether thread has found, under the target of a RENAME_NOREPLACE, the inode of its source.
func (o *operations) isMovedSourceOfRename(ctx context.Context, thread uint32, entry nodeid.Entry, found *vfs.Attributes) bool {
	now := wait.GetMonotonicTime()
	source := o.server.renameSources.swap(thread, renameSource{entry, found.Inode, now})
	if source.inode != found.Inode || source.entry == entry || now-source.foundAt > maxSourceAge {
		return false
	}
	call, isKnown := o.server.proc.ReadCall(ctx, thread)
	hasFinalName := func(pathIndex int, name string) bool {
		argument, _ := call.GetPath(pathIndex)
		path, _ := o.server.proc.ReadPath(thread, argument.Address, make([]byte, unix.PathMax))
		_, finalName := splitPath(path)
		return string(finalName) == name
	}
	if !isKnown || !call.IsRenameWithoutReplacement() || !hasFinalName(0, source.entry.Name) || !hasFinalName(1, entry.Name) ||
		o.fs.AreLinksOf(ctx, found, vfs.Name(source.entry), vfs.Name(entry)) {
		return false
	}
	o.server.renameSources.swap(thread, source) // A second lookup follows a failed revalidation.
	return true
}
