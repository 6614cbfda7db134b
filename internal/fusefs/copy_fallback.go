package fusefs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/vfs"
)

// Python's shutil.move and Perl's File::Copy::move copy and unlink the source after any error of rename(2), which would publish a file
// that has lost writes and delete its mark. So if the next file or directory that the thread creates or opens for writing is the
// target of its failed rename or link, that call repeats the check of the source. It does so once, so a deliberate copy can be repeated.
// A target that is a symbolic link can lead to any file, also outside the volume. Then the copy's open of the source repeats the check too.

// incompleteSourceStatuses has the results of a rename or link whose source may have lost writes.
var incompleteSourceStatuses = []fuse.Status{fuse.EIO, fuse.EINTR, fuse.Status(syscall.ENOSPC), fuse.Status(syscall.EDQUOT)}

type failedMove struct {
	vfs.Scope
	// hasPlainTarget means that the target was seen not to be a symbolic link, so that opens for reading need no more lookups.
	hasPlainTarget atomic.Bool
}

// failedMoves has the latest rename or link of each thread, if that has failed. Its zero value is empty.
type failedMoves struct {
	hasEntries atomic.Bool
	mutex      sync.Mutex
	byThread   recentMap[uint32, *failedMove]
}

// noteResult follows a rename or link.
func (m *failedMoves) noteResult(thread uint32, move vfs.Scope, status fuse.Status) {
	if slices.Contains(incompleteSourceStatuses, status) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.byThread.set(thread, &failedMove{Scope: move})
		m.hasEntries.Store(true)
	} else if previous := m.getMove(thread); previous != nil {
		m.removeMove(thread, previous)
	}
}

func (m *failedMoves) getMove(thread uint32) *failedMove {
	if !m.hasEntries.Load() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.byThread.get(thread)
}

func (m *failedMoves) removeMove(thread uint32, move *failedMove) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byThread.get(thread) == move {
		m.byThread.remove(thread)
	}
}

// checkCreationAfterMove precedes a CREATE or MKDIR.
func (o *operations) checkCreationAfterMove(ctx context.Context, header *fuse.InHeader, name string) error {
	return o.checkCopyFallback(ctx, header.Pid, true, func(move *failedMove, _, target *vfs.Attributes) bool {
		return isSymbolicLink(target) || move.Target == vfs.Name{Parent: o.getInode(header.NodeId), Name: name}
	})
}

// checkOpenAfterMove precedes an OPEN.
func (o *operations) checkOpenAfterMove(ctx context.Context, in *fuse.OpenIn) error {
	isWritable := in.Flags&syscall.O_ACCMODE != syscall.O_RDONLY
	return o.checkCopyFallback(ctx, in.Pid, isWritable, func(_ *failedMove, source, target *vfs.Attributes) bool {
		if !isWritable {
			return isSymbolicLink(target) && source.Inode == in.NodeId
		}
		return target.Inode == in.NodeId || (isSymbolicLink(target) && source.Inode != in.NodeId)
	})
}

func isSymbolicLink(file *vfs.Attributes) bool { return file.Mode&syscall.S_IFMT == syscall.S_IFLNK }

// checkCopyFallback returns vfs.ErrIncompleteFile if isCopy accepts the failed move of thread, and its source has lost writes.
// That error ends the move's record, as does a call with isChange.
func (o *operations) checkCopyFallback(ctx context.Context, thread uint32, isChange bool, isCopy func(move *failedMove, source, target *vfs.Attributes) bool) error {
	move := o.failedMoves.getMove(thread)
	if move == nil || (!isChange && move.hasPlainTarget.Load()) {
		return nil
	}
	source := vfs.Attributes{Inode: move.Inode}
	target, err := o.findByName(ctx, move.Target)
	if move.hasPlainTarget.Store(err == nil && !isSymbolicLink(&target)); err == nil && source.Inode == 0 {
		source, err = o.findByName(ctx, move.Source)
	}
	if err == nil && source.Inode != 0 && isCopy(move, &source, &target) {
		err = o.fs.CheckComplete(ctx, source.Inode)
	}
	if (err == nil && isChange) || errors.Is(err, vfs.ErrIncompleteFile) {
		o.failedMoves.removeMove(thread, move)
	}
	return err
}

// findByName returns the zero value if name or its directory does not exist.
func (o *operations) findByName(ctx context.Context, name vfs.Name) (vfs.Attributes, error) {
	attributes, err := o.fs.Lookup(ctx, name.Parent, name.Name)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return vfs.Attributes{}, nil
	}
	return attributes, err
}
