package fusefs

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/retry"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/vfs"
)

// A lookup can overtake the broadcast of a rename. The right reply for the old name would make the kernel invalidate the directory's
// dentry, even if that has moved meanwhile, and the one for the new name would give it a second inode without the watches. EINTR does
// neither. So such a lookup gets that, and its call is restarted once the dentry has moved.

// needsMove reports whether the dentry of node has to move to the name in directory, and is not known to be unable to.
func (o *operations) needsMove(node uint64, directory *vfs.Attributes) bool {
	return (o.hasOldParent(node, directory) || o.hasOldName(node, directory)) && o.unreachableNodes.Get(node) == nil
}

// findStaleNode returns a node id of file for which needsMove is true, or 0.
func (o *operations) findStaleNode(file *vfs.Attributes) uint64 {
	if file.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		return 0
	}
	for _, node := range append(o.server.directories.ListAliases(file.Inode), file.Inode) {
		if o.needsMove(node, file) {
			return node
		}
	}
	return 0
}

// findStaleOccupant returns the directory that the kernel has under dentry, if that is not foundInode and has to move. Otherwise it returns zeros.
func (o *operations) findStaleOccupant(ctx context.Context, dentry nodeid.Entry, foundInode uint64) (node, inode uint64) {
	if node, inode = o.server.directories.FindNode(dentry); node == 0 || inode == foundInode {
		return 0, 0
	} else if attributes, err := o.fs.GetNeededAttributes(ctx, inode, func() bool { return false }); err != nil || !o.needsMove(node, &attributes) {
		return 0, 0
	}
	return node, inode
}

// checkLookupBesideMoves returns the error after which the caller repeats a LOOKUP of dentry that has found file, or zeros.
// It returns nil if that result can be the reply.
func (o *operations) checkLookupBesideMoves(ctx context.Context, header *fuse.InHeader, dentry nodeid.Entry, file *vfs.Attributes) error {
	var directories []uint64
	if _, occupant := o.findStaleOccupant(ctx, dentry, file.Inode); occupant != 0 {
		directories = append(directories, occupant)
	}
	// If a second node id already has this name, the reply changes no dentry, and the stale one needs that reply to get a substitute name.
	if o.findStaleNode(file) != 0 && !slices.Contains(o.server.directories.ListInodes(dentry), file.Inode) {
		directories = append(directories, file.Inode)
	}
	// A move is logged before it changes the results above.
	moved, overlaps := o.moveLog.findOverlap(header.Pid, dentry.Parent)
	if (!overlaps && len(directories) == 0) || hook.IsSet(hook.SkipRenameBroadcast) {
		return nil
	} else if o.tryRestartAfterMoves(ctx, header, directories) {
		return syscall.EINTR
	} else if dcache.IsOwnThread(header.Pid) {
		return nil
	}
	err := o.checkUnrestartableLookup(ctx, dentry, file)
	o.repairAfterLookup(ctx, header.Pid, append(directories, moved...), errors.Is(err, syscall.ESTALE))
	return err
}

// tryRestartLateLookup is checkLookupBesideMoves for a LOOKUP that has chosen the node id in out, which a move can have made a second one.
func (o *operations) tryRestartLateLookup(ctx context.Context, header *fuse.InHeader, out *fuse.EntryOut) bool {
	moved, overlaps := o.moveLog.findOverlap(header.Pid, header.NodeId)
	if !overlaps || hook.IsSet(hook.SkipRenameBroadcast) {
		return false
	} else if !o.tryRestartAfterMoves(ctx, header, nil) {
		if !dcache.IsOwnThread(header.Pid) {
			o.repairAfterLookup(ctx, header.Pid, moved, false)
		}
		return false
	}
	o.server.directories.DropLookups(out.NodeId, 1)
	return true
}

// tryRestartAfterMoves reports whether the caller of a LOOKUP repeats its call after EINTR.
func (o *operations) tryRestartAfterMoves(ctx context.Context, header *fuse.InHeader, directories []uint64) bool {
	if dcache.IsOwnThread(header.Pid) {
		return o.dentryMoves.Get(header.Pid) != nil || o.server.IsWalker(header.Pid)
	}
	outcome, control := make(chan error, 1), o.newCallControl(ctx, header)
	control.inode = 0 // No later request may take this restart for its own.
	control.onStop = func() {
		// After a failure, the restarted lookup waits for the store or comes here again.
		ctx, cancel := context.WithTimeout(context.Background(), retry.MaxDelay)
		defer cancel()
		for _, directory := range directories {
			_ = o.moveAllDentries(ctx, directory)
		}
		outcome <- nil
	}
	o.moveLog.noteNoDentry(header.Pid)
	return control.TryRestartAfter(outcome)
}

// noteUnreachable lets lookups pass a dentry that cannot move, whose calls would otherwise restart forever.
func (o *operations) noteUnreachable(node uint64) {
	marker := new(node)
	o.unreachableNodes.Set(node, marker)
	time.AfterFunc(restartLifetime, func() { o.unreachableNodes.Remove(node, marker) })
}
