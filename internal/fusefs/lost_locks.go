package fusefs

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/dcache"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
)

// A process whose advisory lock has ended with the node's lease still takes itself for the holder, and the node cannot know what
// that lock protects. So every change by that process or a descendant fails with EIO, until it has closed the locked file.

// lostLock is the lost advisory locks of one open file. It is immutable.
type lostLock struct {
	file  *openFile
	inode uint64
	// holders has the processes that own the locks, or may share the open file description that owns them.
	holders []uint32
}

type lostLocks struct {
	// mutex serializes changes of the list, which replace it.
	mutex sync.Mutex
	list  atomic.Pointer[[]lostLock]

	former formerLocks
}

func (l *lostLocks) listLocks() []lostLock {
	if list := l.list.Load(); list != nil {
		return *list
	}
	return nil
}

// update passes a copy of the list to change.
func (l *lostLocks) update(change func([]lostLock) []lostLock) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	list := change(slices.Clone(l.listLocks()))
	l.list.Store(&list)
}

// NoteLostLocks implements vfs.Kernel. No file is opened during the call, so each descriptor of a locked file predates the loss.
func (s *Server) NoteLostLocks(locks []vfs.LostLock) {
	files := map[*vfs.Handle]*openFile{}
	for _, file := range s.operations.files.list() {
		files[file.Handle] = file
	}
	var added []lostLock
	sharedFiles := map[*openFile]bool{}
	for _, lock := range locks {
		inode, _ := lock.Handle.Identify()
		lost := lostLock{file: files[lock.Handle], inode: inode}
		if slices.ContainsFunc(lock.Ranges, func(r meta.AdvisoryLock) bool { return !r.IsProcessOwned }) {
			sharedFiles[lost.file] = true
		} else {
			for _, lockedRange := range lock.Ranges {
				lost.holders = append(lost.holders, lockedRange.PID)
			}
		}
		if lost.file != nil {
			added = append(added, lost)
		}
	}
	// The list precedes the search, so that noteFlush finds the child of a process that forks and exits meanwhile.
	s.operations.lostLocks.update(func(list []lostLock) []lostLock {
		return append(list, slices.DeleteFunc(added, func(lost lostLock) bool { return lost.file.isReleased.Load() })...)
	})
	var openers map[uint64][]uint32
	if len(sharedFiles) > 0 {
		openers = s.findProcessesByOpenInode(procinfo.Host.ListProcesses())
	}
	s.operations.lostLocks.update(func(list []lostLock) []lostLock {
		for index, lost := range list {
			if sharedFiles[lost.file] {
				list[index].holders = mergeHolders(lost.holders, openers[lost.inode])
			}
		}
		return list
	})
	for _, lost := range s.operations.lostLocks.listLocks() {
		slog.Warn("an advisory lock was lost; its holders cannot change the volume until they close the file", "inode", lost.inode, "pids", lost.holders)
	}
}

func mergeHolders(first, second []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func (s *Server) findProcessesByOpenInode(processes []uint32) map[uint64][]uint32 {
	byInode := map[uint64][]uint32{}
	for _, descriptor := range listOpenDescriptors(processes, func(file fileID) bool { return file.device == s.device.Number }) {
		byInode[descriptor.file.inode] = append(byInode[descriptor.file.inode], descriptor.process)
	}
	return byInode
}

// noteFlush ends the refusals of a holder that has closed its last descriptor of a locked file. Its descendants with such
// a descriptor may have inherited the lock, and become holders. So do those of any other process that closes file, because
// an exit closes the descriptors before it reparents the children.
func (o *operations) noteFlush(header *fuse.InHeader, file *openFile) {
	if !slices.ContainsFunc(o.lostLocks.listLocks(), func(lost lostLock) bool { return lost.inode == header.NodeId }) {
		return
	}
	lineage := procinfo.Host.ListLineage(header.Pid)
	if lineage == nil {
		return
	}
	closer := lineage[0]
	isHeld := func(lost lostLock) bool { return lost.inode == header.NodeId && slices.Contains(lost.holders, closer) }
	isAffected := func(lost lostLock) bool { return lost.file == file || isHeld(lost) }
	if !slices.ContainsFunc(o.lostLocks.listLocks(), isAffected) {
		return
	}
	descendants := procinfo.Host.ListDescendants(closer)
	if slices.ContainsFunc(o.lostLocks.listLocks(), isHeld) {
		descendants = append(descendants, closer)
	}
	successors := o.server.findProcessesByOpenInode(descendants)[header.NodeId]
	if slices.Contains(successors, closer) {
		return
	}
	o.lostLocks.update(func(list []lostLock) []lostLock {
		for index, lost := range list {
			if isAffected(lost) {
				list[index].holders = slices.DeleteFunc(mergeHolders(lost.holders, successors), func(holder uint32) bool { return holder == closer })
			}
		}
		return list
	})
}

// noteRelease ends all refusals for the locks of file.
func (o *operations) noteRelease(file *openFile) {
	if file.hasRequestedLock.Load() {
		file.lockRecord.SetLocked(false)
		o.lostLocks.update(func(list []lostLock) []lostLock {
			return slices.DeleteFunc(list, func(lost lostLock) bool { return lost.file == file })
		})
	}
}

// isChange reports whether a request changes the volume for a program.
func isChange(r transport.Request) bool {
	switch r.GetHeader().Opcode {
	case transport.OpWrite:
		return !isWriteback(r)
	case transport.OpOpen:
		return transport.CastPrefix[fuse.OpenIn](r).Flags&syscall.O_TRUNC != 0
	case transport.OpSetAttributes, transport.OpSetXattr, transport.OpRemoveXattr, transport.OpFallocate,
		transport.OpCreate, transport.OpMakeNode, transport.OpMakeDirectory, transport.OpSymlink, transport.OpLink,
		transport.OpUnlink, transport.OpRemoveDirectory, transport.OpRename, transport.OpRename2:
		return true
	}
	return false
}

// isAdmittedByHandler reports whether the handler of a change can read its caller's memory, and takes its own admission after that.
// Such a read under an admission would deadlock: the holder of the mmap lock can wait for a fill, and so for the next session.
func isAdmittedByHandler(r transport.Request) bool {
	opcode := r.GetHeader().Opcode
	return opcode == transport.OpWrite || opcode == transport.OpSetAttributes
}

// withFillAdmission treats a fill through a writable descriptor as a change, because a store to a mapping begins with one.
func (o *operations) withFillAdmission(ctx context.Context, in *fuse.ReadIn) context.Context {
	if in.Flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		return ctx
	}
	return vfs.WithFillAdmission(ctx, func(ctx context.Context) (vfs.Admission, error) { return o.admitChange(ctx, &in.InHeader) })
}

// admitChange fails if the caller may rely on a lost lock. The admission must be ended in any case.
func (o *operations) admitChange(ctx context.Context, header *fuse.InHeader) (vfs.Admission, error) {
	admission, err := o.fs.AdmitChange(ctx)
	if err == nil {
		err = o.checkLostLocks(ctx, header)
	}
	if err != nil && dcache.IsOwnThread(header.Pid) { // The node's own requests change no file, and expect the handler's answer.
		return admission, nil
	}
	return admission, err
}

// checkLostLocks takes a caller whose descriptors are hidden for the holder of each lost lock of its user.
func (o *operations) checkLostLocks(ctx context.Context, header *fuse.InHeader) error {
	locks := o.lostLocks.listLocks()
	formerHolders, err := o.server.listFormerHolders(&o.lostLocks.former)
	if err != nil || len(locks)+len(formerHolders) == 0 {
		return err
	}
	lineage, isHidden := procinfo.Host.ListLineage(header.Pid), !procinfo.Host.CanListDescriptors(header.Pid)
	descendsFrom := func(holders []uint32) bool {
		return slices.ContainsFunc(holders, func(holder uint32) bool { return procinfo.Host.MayDescend(lineage, holder) })
	}
	if descendsFrom(formerHolders) {
		return syscall.EIO
	}
	for _, lost := range locks {
		if !descendsFrom(lost.holders) && (!isHidden || header.Uid != lost.file.lockingUID.Load()) {
			continue
		}
		if err := o.server.waitForReleaseArrivals(ctx, lost.inode); err != nil {
			return err
		} else if !lost.file.isReleased.Load() {
			return syscall.EIO
		}
	}
	return nil
}

// holdsAdvisoryLock reports whether the process of thread or an ancestor has a lock that matches. For an unknown process, each lock counts.
func (o *operations) holdsAdvisoryLock(thread uint32, matches func(meta.AdvisoryLock) bool) bool {
	lineage := procinfo.Host.ListLineage(thread)
	isHeld := func(lock meta.AdvisoryLock) bool {
		return matches(lock) && (lineage == nil || slices.Contains(lineage, lock.PID))
	}
	return slices.ContainsFunc(o.files.list(), func(file *openFile) bool { return file.HasAdvisoryLock(isHeld) })
}
