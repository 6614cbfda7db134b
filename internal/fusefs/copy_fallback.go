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

// incompleteSourceStatuses has the results of a rename or link whose source may have lost writes.
var incompleteSourceStatuses = []fuse.Status{fuse.EIO, fuse.EINTR, fuse.Status(syscall.ENOSPC), fuse.Status(syscall.EDQUOT)}

// failedMoves has the latest rename or link of each thread, if that has failed. Its zero value is empty.
type failedMoves struct {
	hasEntries atomic.Bool
	mutex      sync.Mutex
	byThread   recentMap[uint32, *vfs.Scope]
}

// noteResult follows a rename or link.
func (m *failedMoves) noteResult(thread uint32, move vfs.Scope, status fuse.Status) {
	if slices.Contains(incompleteSourceStatuses, status) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.byThread.set(thread, new(move))
		m.hasEntries.Store(true)
	} else if previous := m.getMove(thread); previous != nil {
		m.removeMove(thread, previous)
	}
}

func (m *failedMoves) getMove(thread uint32) *vfs.Scope {
	if !m.hasEntries.Load() {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.byThread.get(thread)
}

func (m *failedMoves) removeMove(thread uint32, move *vfs.Scope) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byThread.get(thread) == move {
		m.byThread.remove(thread)
	}
}

// checkCreationAfterMove precedes a CREATE or MKDIR.
func (o *operations) checkCreationAfterMove(ctx context.Context, header *fuse.InHeader, name string) error {
	return o.checkCopyFallback(ctx, header.Pid, func(target vfs.Name) (bool, error) {
		return target == vfs.Name{Parent: o.getInode(header.NodeId), Name: name}, nil
	})
}

// checkOpenAfterMove precedes an OPEN.
func (o *operations) checkOpenAfterMove(ctx context.Context, in *fuse.OpenIn) error {
	if in.Flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		return nil
	}
	return o.checkCopyFallback(ctx, in.Pid, func(target vfs.Name) (bool, error) {
		inode, err := o.findInodeByName(ctx, target)
		return inode == in.NodeId, err
	})
}

// checkCopyFallback returns vfs.ErrIncompleteFile if isTarget accepts the target of the failed move of thread, and its source has lost writes.
func (o *operations) checkCopyFallback(ctx context.Context, thread uint32, isTarget func(vfs.Name) (bool, error)) error {
	move := o.failedMoves.getMove(thread)
	if move == nil {
		return nil
	}
	isFallback, err := isTarget(move.Target)
	if source := move.Inode; isFallback {
		if source == 0 {
			source, err = o.findInodeByName(ctx, move.Source)
		}
		if source != 0 {
			err = o.fs.CheckComplete(ctx, source)
		}
	}
	if err == nil || errors.Is(err, vfs.ErrIncompleteFile) {
		o.failedMoves.removeMove(thread, move)
	}
	return err
}

// findInodeByName returns 0 if name or its directory does not exist.
func (o *operations) findInodeByName(ctx context.Context, name vfs.Name) (uint64, error) {
	attributes, err := o.fs.Lookup(ctx, name.Parent, name.Name)
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return attributes.Inode, nil
}
