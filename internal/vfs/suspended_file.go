package vfs

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/filedata"
	"github.com/leasefs/leasefs/internal/vfs/resume"
)

// reclaimTimeout bounds the waits of a rejoin for other nodes and for the copy of buffers.
const reclaimTimeout = time.Minute

// resumption is what one session leaves to the next. It implements resume.Node.
type resumption struct {
	lost, next *session
	files      []*suspendedFile
}

// suspendedFile implements resume.File. It references its inode.
type suspendedFile struct {
	*resumption
	inode  *inode
	writes resume.Writes
	// claim is nil if the file has no writes, and once they are reclaimed or abandoned.
	claim         *filedata.Claim
	hasLostWrites bool
}

// suspend requires the inode's Mutex, and precedes the end of its lock. It returns nil if the file has nothing to take back.
func (r *resumption) suspend(n *inode, mayKeepPages bool) *suspendedFile {
	s, record := r.lost, n.GetRecord()
	f := &suspendedFile{resumption: r, inode: n, writes: resume.Writes{HasBuffer: n.data.HasUnpublishedWrites(), HasPages: n.kernel.MayHaveDirtyPages()}}
	var writers []*Handle
	n.open.hasHandle(func(h *Handle) bool {
		if h.options.IsWritable {
			writers = append(writers, h)
		}
		return false
	})
	isListed := record != nil && completeness.GetEntry(record, s.ID) != meta.Finished
	hasWrites := isListed || f.writes.HasPages || f.writes.HasBuffer
	if !hasWrites && len(f.ListLocks()) == 0 {
		return nil
	}
	for _, h := range writers {
		f.writes.Processes = append(f.writes.Processes, h.options.PID)
		for owner, process := range s.writeOwners.ListWriters(h) {
			f.writes.Processes, f.writes.Owners = append(f.writes.Processes, process), append(f.writes.Owners, owner)
		}
	}
	// The key of a shared appender has become a mark at the fence. A call that is between its pieces has failed.
	isWhole := len(writers) > 0 && record != nil && record.Revision != 0 && !s.appender.IsRegistered(&n.appends) && !n.split.IsPieceDue()
	if hasWrites && isWhole && !n.completeness.HasLoss() && (mayKeepPages || !f.writes.HasPages) {
		f.claim = s.data.Suspend(&n.data, f.writes.HasPages)
	}
	f.hasLostWrites = hasWrites && f.claim == nil
	s.fs.table.retain(n)
	r.files = append(r.files, f)
	return f
}

// hasStagedChunks reports whether a buffer has data in the areas of the lost session.
func (r *resumption) hasStagedChunks() bool {
	return slices.ContainsFunc(r.files, func(f *suspendedFile) bool { return f.claim != nil && f.claim.HasStagedChunks() })
}

// finish follows the join of next, which is nil if the file system has stopped.
func (r *resumption) finish(next *session) {
	if r.next = next; next == nil {
		resume.Abandon(r.files, r)
	} else if len(r.files) > 0 {
		ctx, cancel := context.WithTimeout(next.Lifetime, reclaimTimeout)
		defer cancel()
		resume.Run(ctx, r.files, r)
	}
	for _, f := range r.files {
		r.lost.fs.table.release(f.inode)
	}
	// A process that has lost these writes under a lock is killed. They must not fail the release of a later lock.
	for _, owned := range r.lost.writeOwners.ListHandles() {
		if owned.Handle.getFailure() != nil {
			r.lost.writeOwners.Remove(owned.Handle)
		}
	}
	r.files = nil
}

func (r *resumption) KillHolders(files []*suspendedFile, isReclaimed bool) {
	var locks []LostLock
	for _, f := range files {
		locks = f.inode.open.appendLockingHandles(locks)
	}
	if len(locks) > 0 {
		r.lost.fs.config.Kernel.NoteLostLocks(locks)
	}
	for index := 0; index < len(files) && !isReclaimed; index++ {
		files[index].inode.dropAdvisoryLocks(r.lost)
	}
}

func (r *resumption) MayHaveLostLock(process uint32) bool {
	return process == 0 || r.lost.fs.config.Kernel.MayHaveLostLock(process)
}

func (f *suspendedFile) GetWrites() resume.Writes { return f.writes }

func (f *suspendedFile) HasLostWrites() bool {
	if n := f.inode; f.claim != nil {
		return n.completeness.HasLoss() || n.open.hasHandle(func(h *Handle) bool { return h.runningSaveCount.Load() > 0 || h.hasFailedSave.Load() }) ||
			n.open.hasFailedSave.Load() || n.open.countWriters() == 0
	}
	return f.hasLostWrites
}

func (f *suspendedFile) HasRunningClose() bool {
	return f.inode.open.hasHandle(func(h *Handle) bool { return h.runningCloseCount.Load() > 0 })
}

func (f *suspendedFile) ReclaimWrites(ctx context.Context) {
	n := f.inode
	if f.claim == nil {
		return
	} else if f.HasLostWrites() {
		f.AbandonWrites()
	} else if err := f.next.data.Reclaim(ctx, &n.data, f.claim); err != nil {
		slog.Warn("cannot take back a file after the fence", "inode", n.GetNumber(), "error", err)
		f.AbandonWrites()
	} else {
		f.claim = nil
		_ = f.next.data.SyncBuffer(ctx, &n.data, filedata.KeepLock) // It may be overdue. Maintenance passes repeat a failed publication.
	}
}

func (f *suspendedFile) AbandonWrites() {
	if f.claim == nil {
		return
	}
	s, n := f.lost, f.inode
	n.Mutex.MustLock()
	defer n.Mutex.Unlock()
	if s.data.Abandon(&n.data, f.claim); f.writes.HasPages {
		s.reportLostWrites(n, kv.ErrFenced)
		s.kernel.DropLostPages(s.fs.lifetime, &n.kernel)
	}
	if f.next != nil && f.next.Lifetime.Err() != nil { // The outcome of its commit may be unknown.
		s.fs.retained.AddLoss(n.GetNumber(), f.next.ID)
	}
	n.failUnfinishedHandles(s, f.claim.GetRecord())
	n.data.EndSuspension()
	f.claim, f.hasLostWrites = nil, true
}

func (f *suspendedFile) ListLocks() (locks []resume.Lock) {
	for _, held := range f.inode.open.appendLockingHandles(nil) {
		for _, lockedRange := range held.Ranges {
			lock := resume.Lock{Owner: lockedRange.Owner}
			if !lockedRange.IsProcessOwned {
				lock.Processes = []uint32{lockedRange.PID, held.Handle.options.PID}
			}
			locks = append(locks, lock)
		}
	}
	return locks
}

func (f *suspendedFile) HasClosedLockHolder() bool {
	o := &f.inode.open
	return o.hasHandle(func(h *Handle) bool { return h.isReleased.Load() && len(o.locks.ListRanges(&h.locks)) > 0 })
}

func (f *suspendedFile) ReclaimLocks(ctx context.Context) bool {
	locks := &f.inode.open.locks
	locks.MustStartChange()
	defer locks.FinishChange()
	err := f.next.getAdvisory(f.inode).Reclaim(ctx, f.lost.ID, locks.ListAllRanges())
	if err != nil {
		slog.Warn("cannot take back advisory locks after the fence", "inode", f.inode.GetNumber(), "error", err)
	}
	return err == nil
}
