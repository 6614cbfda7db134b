package fusefs

import (
	"context"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/vfs"
)

// A lookup can overtake the broadcast of a rename. The right reply for the old name would make the kernel invalidate the directory's
// dentry, even if that has moved meanwhile, and the one for the new name would give it a second inode without the watches. EINTR does
// neither. So such a lookup gets that, and its call is restarted once the dentry has moved.

// lookupRestarts is the state of that rule.
type lookupRestarts struct {
	// vacated is keyed by the entry, with the parent's node id, that a dentry has recently left.
	vacated sparse.Map[nodeid.Entry, *vacatedName]
	// unmovable has the directory whose dentry could not follow during the last restart of each thread.
	unmovable sparse.Map[uint32, *uint64]
}

type vacatedName struct {
	directory uint64
	// restartedThreads has the threads whose later lookups have begun after the move.
	restartedThreads sync.Map
}

// noteVacatedName precedes the reply with which the kernel moves the dentry of node.
func (o *operations) noteVacatedName(node, directory uint64) {
	entry, vacated := o.server.directories.GetEntry(node), &vacatedName{directory: directory}
	o.lookupRestarts.vacated.Set(entry, vacated)
	time.AfterFunc(retry.MaxDelay, func() { o.lookupRestarts.vacated.Remove(entry, vacated) })
}

// tryRestartBeforeMove reports whether a LOOKUP of dentry that has found file, or zeros, must fail with EINTR.
func (o *operations) tryRestartBeforeMove(ctx context.Context, header *fuse.InHeader, dentry nodeid.Entry, file *vfs.Attributes) bool {
	directories := &o.server.directories
	if node, inode := directories.FindNode(dentry); node != 0 && inode == file.Inode {
		return false
	} else if node != 0 && o.server.localRenames.Get(dentry) == nil {
		if newPath, _ := o.findNewPath(ctx, node, inode); newPath != "" {
			return o.tryRestartAfterMove(ctx, header, inode)
		}
	}
	return file.Mode&unix.S_IFMT == unix.S_IFDIR && o.hasStaleDentry(file) && o.tryRestartAfterMove(ctx, header, file.Inode)
}

func (o *operations) hasStaleDentry(directory *vfs.Attributes) bool {
	for _, node := range append(o.server.directories.ListAliases(directory.Inode), directory.Inode) {
		if o.hasOldParent(node, directory) || o.hasOldName(node, directory) {
			return true
		}
	}
	return false
}

// tryRestartBehindMove is tryRestartBeforeMove for a finished LOOKUP, during or after which the dentry has moved. foundInode can be 0.
func (o *operations) tryRestartBehindMove(ctx context.Context, header *fuse.InHeader, dentry nodeid.Entry, foundInode uint64) bool {
	vacated := o.lookupRestarts.vacated.Get(dentry)
	if vacated == nil {
		return false
	} else if _, isRestarted := vacated.restartedThreads.LoadOrStore(header.Pid, nil); isRestarted {
		return false
	}
	return (foundInode == vacated.directory || o.server.proc.IsRevalidating(ctx, header.Pid)) && o.tryRestartAfterMove(ctx, header, vacated.directory)
}

func (o *operations) tryRestartAfterMove(ctx context.Context, header *fuse.InHeader, directory uint64) bool {
	thread, unmovable := header.Pid, &o.lookupRestarts.unmovable
	if dcache.IsOwnThread(thread) || hook.IsSet(hook.SkipRenameBroadcast) {
		return false
	} else if failed := unmovable.Get(thread); failed != nil && *failed == directory {
		return false
	}
	outcome, control := make(chan error, 1), o.newCallControl(ctx, header)
	control.onStop = func() {
		ctx, cancel := context.WithTimeout(context.Background(), retry.MaxDelay)
		defer cancel()
		if isMoved, _ := o.server.followRename(ctx, directory); !isMoved {
			unmovable.Set(thread, &directory)
			time.AfterFunc(restartLifetime, func() { unmovable.Remove(thread, &directory) })
		}
		outcome <- nil
	}
	return control.TryRestartAfter(outcome)
}
