package completeness

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
)

// reopenTickCount is 2, because the first Tick can follow a close at once.
const reopenTickCount = 2

// File is what one node knows about the completeness of an inode, and has yet to store. The zero value has no writer.
//
// The caller reports each call of a program before it acts on it. It calls Apply for each commit of the
// record, and Confirm if that succeeds. It makes such a commit before a reply whenever IsDue. Events of a
// Writer that is read-only, closed or failed have no effect, except where they concern the whole file.
type File struct {
	mutex sync.Mutex
	// writers has the active ones, and writersArray backs it until there are two.
	writers      []*Writer
	writersArray [1]*Writer
	unstored     Receipt
	// hasLoss mirrors unstored.loss.
	hasLoss atomic.Bool
	// mayHaveEntry is set before the commit of an entry, which the caller's record lacks until its reply, and cleared after that of its removal.
	mayHaveEntry atomic.Bool
	// eventCount numbers the events in unstored.
	eventCount uint64
	// committedKind is Exposure.Committed.
	committedKind meta.WriterKind
	inheritance   atomic.Pointer[inheritance]
}

// Receipt has the events that a version of a record includes. Each is the number of its latest occurrence, or 0.
type Receipt struct {
	loss, save, recovery uint64
	totalLoss            Loss
	removesEntry         bool
}

// Loss is what a node has lost. The zero value is nothing.
type Loss struct {
	state meta.LossState
	// kind is meta.Finished if the loss counts only for an incarnation with an entry.
	kind meta.WriterKind
	// sparesReads means that the mark is that of an update, whatever the entry.
	sparesReads bool
}

// Mark gives record the mark of the loss, with the kind of the entry of incarnation. It reports whether it did.
func (l Loss) Mark(record *meta.Inode, incarnation uint64) bool {
	kind := max(limitForSharedLog(record, l.kind), GetEntry(record, incarnation))
	if l.sparesReads {
		kind = meta.Update
	}
	if l.state == meta.NoLoss || kind == meta.Finished {
		return false
	}
	AddLoss(record, l.state, kind, incarnation)
	return true
}

// limitForSharedLog returns the mark of a failed call that asks for kind. It never fails the readers of a shared log.
func limitForSharedLog(record *meta.Inode, kind meta.WriterKind) meta.WriterKind {
	if record.IsSharedLog {
		return min(kind, meta.Update)
	}
	return kind
}

func (f *File) nextEvent() uint64 {
	f.eventCount++
	return f.eventCount
}

// update runs change if w is active.
func (f *File) update(w *Writer, change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if w.isActive {
		change()
		f.reportExposure(w)
	}
}

// Open adds a writable handle. hasOtherWriter means that a member on another node has an entry.
func (f *File) Open(w *Writer, access Access, hasOtherWriter bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	*w = Writer{access: access, isActive: true, writeKind: access.getKind(), hasSeenOtherWriter: hasOtherWriter, isLockHolder: access.IsDatabase}
	if access.Creates || access.Truncates || access.IsAppend || access.IsProgram {
		w.kind = w.writeKind
	}
	if f.writers == nil {
		f.writers = f.writersArray[:0]
	}
	f.writers = append(f.writers, w)
}

// NoteTruncatingOpen applies O_TRUNC, which the kernel sends as a request of its own. It ignores a handle that has been used.
func (f *File) NoteTruncatingOpen(w *Writer) {
	f.update(w, func() {
		if !w.isUsed {
			w.access.Truncates, w.hasSeenOtherWriter = true, false
			w.kind, w.writeKind = w.access.getKind(), w.access.getKind()
		}
	})
}

// NoteTruncationByOpener precedes a truncation to 0 by the thread that has opened w in an earlier call. It ignores a handle that has
// been used. The first write through w then starts an output.
func (f *File) NoteTruncationByOpener(w *Writer) {
	f.update(w, func() {
		if !w.isUsed {
			w.access.Truncates, w.hasSeenOtherWriter = true, false
			if w.writeKind = w.access.getKind(); w.kind != meta.Finished {
				w.kind = w.writeKind
			}
		}
	})
}

// NoteWrite precedes a change of the content that returns before its publication.
func (f *File) NoteWrite(w *Writer) { f.update(w, w.noteWrite) }

// NoteEmptying precedes an ftruncate to size 0, which starts an output unless the handle can read.
func (f *File) NoteEmptying(w *Writer) {
	f.update(w, func() {
		w.hasSeenOtherWriter = false // The truncation removes that entry, and ends a shared log.
		w.stream, w.hasSeenData = HTSStream{}, false
		if w.forgetFailedChanges(); w.access.IsWriteOnly {
			w.access.Truncates = true
			w.kind, w.writeKind = w.access.getKind(), w.access.getKind()
		}
	})
}

// NoteSynchronousWrite precedes a write that returns after its publication. A program that manages durability checks its errors,
// and recovers its file, so its later writes are updates.
func (f *File) NoteSynchronousWrite(w *Writer) {
	f.update(w, func() {
		w.finish()
		w.writeKind, w.hasWritten = meta.Update, true
	})
}

// NoteSave follows the buffering of a synchronous write, or the publication of another node's writes for an fsync.
func (f *File) NoteSave() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.save()
}

func (f *File) save() {
	f.unstored.save = f.nextEvent()
	for _, w := range f.writers {
		w.hasUnsavedWrite = false
	}
}

// NoteSync precedes the publication of an fsync through w, which saves the writes of all handles. It does not finish the output
// of another handle, whose program may go on.
func (f *File) NoteSync(w *Writer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slices.ContainsFunc(f.writers, func(other *Writer) bool { return other.hasUnsavedWrite }) {
		f.save()
	}
	for _, other := range f.writers {
		if (other == w && !w.stream.lacksEnd()) || max(other.kind, other.closedKind) < meta.Output {
			other.finish()
		}
	}
	if w.isActive && w.stream.Format == 0 {
		w.writeKind = meta.Update
		f.noteRecovery(w)
	}
	f.reportExposures()
}

// noteRecovery follows a save through w. A program that has read a meta.NewFile and saved it has recovered it.
func (f *File) noteRecovery(w *Writer) {
	if !w.access.IsWriteOnly {
		f.unstored.recovery = f.nextEvent()
	}
}

// NoteLockRequest finishes a handle without a write, which belongs to a lock file, and takes a new file for a database.
func (f *File) NoteLockRequest(w *Writer) {
	f.update(w, func() {
		if w.hasRequestedLock = true; w.writeKind == meta.NewFile {
			w.kind, w.writeKind = min(w.kind, meta.Update), meta.Update
		}
		if !w.hasWritten {
			w.finish()
		}
	})
}

// NoteUnlock precedes the publication of an advisory unlock, which saves the writes, and ends a transaction of a database.
func (f *File) NoteUnlock() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slices.ContainsFunc(f.writers, func(w *Writer) bool { return w.hasUnsavedWrite }) {
		f.save()
	}
	for _, w := range f.writers {
		if w.kind == meta.Update {
			w.finish()
		}
	}
	f.reportExposures()
}

// DependsOnLastClose reports whether NoteClose uses its parameter isLast.
func (f *File) DependsOnLastClose(w *Writer) (depends bool) {
	f.update(w, func() { depends = max(w.kind, w.closedKind) != meta.Finished || w.continuesAfterClose() })
	return depends
}

// NoteClose precedes the publication for the close of one descriptor. isWriter means that the closing process has written through w.
// The close must fail with errno unless that is 0, because it then saves nothing.
func (f *File) NoteClose(w *Writer, isLast, isWriter bool) (errno syscall.Errno) {
	f.update(w, func() {
		w.runningCloseCount, w.hasClosed, w.isCloseDeferred = w.runningCloseCount+1, true, false
		if isWriter || isLast {
			errno = f.markFailedChanges(w)
		}
		if w.reopen(); isWriter && !isLast && w.continuesAfterClose() {
			w.kind = meta.Output
		}
		if w.isPresumedClosed = isLast && (isWriter || !w.hasWritten) && !w.hasSeveralWriters; isLast {
			closedKind := w.kind
			f.closeLast(w)
			w.closedKind = closedKind
		} else if w.isUsed = true; isWriter && w.hasUnsavedWrite {
			f.save()
		}
	})
	return errno
}

// FinishClose follows each NoteClose, right before the reply.
func (f *File) FinishClose(w *Writer) {
	f.update(w, func() { w.runningCloseCount, w.closedTickCount = w.runningCloseCount-1, 0 })
}

func (f *File) closeLast(w *Writer) {
	if w.hasUnsavedWrite {
		f.save()
		f.noteRecovery(w)
	}
	w.finish()
	for _, other := range f.writers { // A program may have passed on the name from mkstemp(3), and left its descriptor open.
		if w.hasWritten && other.kind == meta.NewFile && !other.hasWritten {
			other.isPresumedClosed = true
		}
	}
}

// NoteWritableFill precedes the reply with a page that a program can store to. A mapping outlasts the last close, and continues its output.
func (f *File) NoteWritableFill(w *Writer) {
	f.update(w, func() {
		w.hasWritablePages = true
		w.reopen()
	})
}

// NoteWriteback is NoteWrite for the stores to a mapping. In a file with advisory locks, those before the last unlock are finished.
func (f *File) NoteWriteback(w *Writer, hasExclusiveLock bool) {
	f.update(w, func() {
		usesLocks := slices.ContainsFunc(f.writers, func(other *Writer) bool { return other.hasRequestedLock })
		if !w.isReleased && !w.access.IsRebuilt && (hasExclusiveLock || !usesLocks) {
			hasOnlyStores := w.hasOnlyStores || (max(w.kind, w.closedKind) == meta.Finished)
			w.noteWrite()
			w.hasOnlyStores = hasOnlyStores
		}
	})
}

// NoteInheritance precedes NoteClose. isInherited means that a child has a descriptor which an execve would close.
func (f *File) NoteInheritance(w *Writer, isInherited bool) {
	f.update(w, func() { w.isInherited = isInherited })
}

// NoteNewName precedes a rename or link on this node, and finishes the stores that it has written back. A rename also confirms
// each presumed last close that no write has followed. The remaining descriptors are then unused.
func (f *File) NoteNewName(isRename bool) (hasFinished bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.writers {
		if (isRename && w.isPresumedClosed && !w.hasWritablePages && w.runningCloseCount == 0) || (w.hasOnlyStores && w.kind == meta.Update) {
			hasFinished = hasFinished || w.kind != meta.Finished
			w.finish()
		}
	}
	f.reportExposures()
	return hasFinished
}

// CountWrites returns the argument for NoteRemoteEmptying.
func (f *File) CountWrites() (count uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.writers {
		count += w.writeCount + 1 // An open counts too.
	}
	return count
}

// NoteRemoteEmptying follows another node's truncation to 0, which has removed all writes that writeCount includes. Unless there are
// later ones, the handles are finished until their next write, whose failure marks the file.
func (f *File) NoteRemoteEmptying(writeCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.writers {
		writeCount -= w.writeCount + 1
	}
	if writeCount != 0 {
		return
	}
	for _, w := range f.writers {
		if !w.hasWritablePages {
			w.finish()
			w.isEmptiedAndIdle = true
		}
	}
	f.committedKind = meta.Finished
	f.reportExposures()
}

// NoteRelease records the kernel's proof that w has no descriptor left. Close follows.
func (f *File) NoteRelease(w *Writer) {
	f.update(w, func() {
		if w.isReleased = true; w.isCloseDeferred {
			w.isCloseDeferred = false
			w.finish()
		}
	})
}

// FinishReleased precedes a new name, which must not overtake the Close of a released handle.
func (f *File) FinishReleased() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.writers {
		if w.isReleased {
			_ = f.markFailedChanges(w) // No call returns it.
			f.closeLast(w)
		}
	}
}

// Tick is periodic. It revises a presumed last close that no release has followed: the descriptor has passed through a socket, or to
// a child that executes no program. A handle that can read may remain for a mapping, so it needs a NoteWritableFill or NoteInheritance.
func (f *File) Tick() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.writers {
		if w.closedTickCount++; w.runningCloseCount == 0 && w.closedTickCount >= reopenTickCount && (w.access.IsWriteOnly || w.hasWritablePages || w.isInherited) && !w.isReleased {
			w.reopen()
		}
	}
}

// Close removes w.
func (f *File) Close(w *Writer) {
	f.update(w, func() {
		_ = f.markFailedChanges(w) // No call returns it.
		f.closeLast(w)
		f.remove(w)
	})
}

func (f *File) remove(w *Writer) {
	w.isActive = false
	f.writers = slices.DeleteFunc(f.writers, func(other *Writer) bool { return other == w })
}

// Fail removes a handle whose later calls all fail. If it is unfinished, it never will be finished, so the file is marked with state.
func (f *File) Fail(w *Writer, state meta.LossState) { f.update(w, func() { f.fail(w, state) }) }

func (f *File) fail(w *Writer, state meta.LossState) {
	switch {
	case w.kind == meta.Finished && len(w.unrepeated) == 0:
		w.hasFailedWithoutMark = true
	case w.hasUnsavedWrite || len(w.unrepeated) > 0:
		f.addLoss(state, meta.Update)
	default:
		f.addLoss(state, meta.Finished) // Its open may not have had an effect yet.
	}
	f.remove(w)
}

// NoteLoss marks the file, because the node has discarded writes.
func (f *File) NoteLoss(state meta.LossState) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.addLoss(state, meta.Update)
}

func (f *File) addLoss(state meta.LossState, kind meta.WriterKind) {
	f.unstored.loss, f.unstored.totalLoss = f.nextEvent(), Loss{state: max(f.unstored.totalLoss.state, state), kind: max(f.unstored.totalLoss.kind, kind)}
	f.hasLoss.Store(true)
}

func (f *File) clearLoss() {
	f.unstored.loss, f.unstored.totalLoss = 0, Loss{}
	f.hasLoss.Store(false)
}

// HasLoss reports whether a loss is not yet stored.
func (f *File) HasLoss() bool { return f.hasLoss.Load() }

// IsIdle reports whether the caller may forget f.
func (f *File) IsIdle() bool { return !f.hasLoss.Load() && !f.mayHaveEntry.Load() }

// GetLoss returns the loss that is not yet stored.
func (f *File) GetLoss() Loss {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.unstored.totalLoss
}

// Discard forgets the unstored events of an inode that no longer exists.
func (f *File) Discard() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.clearLoss()
	f.unstored = Receipt{}
	f.mayHaveEntry.Store(false)
}

// EndIncarnation fails and returns the unfinished writers, unless keepsWriters. isListed means that the store has an entry, an appender key or
// pages of the incarnation. The revocation then marks the file, and another node may have rewritten it since, so no loss remains to be stored.
func (f *File) EndIncarnation(isListed, keepsWriters bool) (failed []*Writer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range slices.Clone(f.writers) {
		if w.kind != meta.Finished && !keepsWriters {
			f.fail(w, meta.PossibleLoss)
			failed = append(failed, w)
		}
	}
	f.mayHaveEntry.Store(false)
	f.setCommittedKind(meta.Finished)
	for _, w := range failed {
		w.hasFailedWithoutMark = !isListed && f.unstored.totalLoss.kind == meta.Finished
	}
	if f.unstored.save, f.unstored.recovery = 0, 0; isListed || f.unstored.totalLoss.kind == meta.Finished {
		f.clearLoss()
	}
	return failed
}

// getEntry returns the entry that the writers need, and whether they share a log.
func (f *File) getEntry(record *meta.Inode, incarnation uint64) (kind meta.WriterKind, sharesLog bool) {
	for _, w := range f.writers {
		kind, sharesLog = max(kind, w.getKind(record, incarnation)), sharesLog || (w.sharesLog(record, incarnation) && !w.isEmptiedAndIdle)
	}
	return kind, sharesLog
}

// NeedsEntry reports whether a revocation of incarnation would leave record with a weaker mark than it must have.
func (f *File) NeedsEntry(record *meta.Inode, incarnation uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	kind, _ := f.getEntry(record, incarnation)
	return kind > GetEntry(record, incarnation) || f.unstored.loss != 0
}

// AdmitWrite returns the change of record that must be committed before a write is buffered, or nil. It removes nothing, so
// that commit need not include the buffered writes.
func (f *File) AdmitWrite(record *meta.Inode, incarnation uint64) (change func(*meta.Inode)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	kind, sharesLog := f.getEntry(record, incarnation)
	stored := GetEntry(record, incarnation)
	if kind = max(kind, meta.Update, stored); (kind == stored && !f.isLockHolderOutdated(record, incarnation)) || (kind == meta.Update && record.WriterHasPages) {
		return nil
	}
	f.mayHaveEntry.Store(true)
	node, isLockHolder := f.getAppendingNode(), f.hasOnlyLockHolders()
	return func(next *meta.Inode) {
		noteAppender(next, node, sharesLog)
		setEntry(next, incarnation, kind, isLockHolder)
	}
}

// NoteCurrentRecord takes the record after all commits of incarnation, none of which may be running. An Apply whose commit has failed
// then no longer makes a removal of the entry due.
func (f *File) NoteCurrentRecord(record *meta.Inode, incarnation uint64) {
	if GetEntry(record, incarnation) == meta.Finished {
		f.mayHaveEntry.Store(false)
	}
}

// IsDue reports whether Apply would change record, or the version of a running commit. With hasAppenderKey, that key stands for an entry of meta.Update.
func (f *File) IsDue(record *meta.Inode, incarnation uint64, hasAppenderKey bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stored := GetEntry(record, incarnation)
	kind, sharesLog := f.getEntry(record, incarnation)
	isInKey := kind == meta.Update && stored == meta.Finished && (hasAppenderKey || f.areUnfinishedWritersRegistering())
	isNewFile := record.LostWrites.Kind == meta.NewFile || slices.ContainsFunc(record.UnfinishedWriters, func(writer meta.UnfinishedWriter) bool {
		return writer.Kind == meta.NewFile && writer.Incarnation != incarnation
	})
	if !isNewFile { // The recovery must not apply to a later loss.
		f.unstored.recovery = 0
	}
	return (kind != stored && !isInKey) || (kind == meta.Finished && f.mayHaveEntry.Load()) || (sharesLog && !record.IsSharedLog) || f.unstored.loss != 0 ||
		(f.unstored.save != 0 && HasUnsavedBytes(record)) || f.unstored.recovery != 0
}

// Apply brings record up to date for incarnation. It follows MarkRevokedWriters. If the commit leaves writes unpublished, which
// a finished handle may have made, it neither lowers the entry nor saves.
func (f *File) Apply(record *meta.Inode, incarnation uint64, leavesWrites bool) Receipt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	receipt := f.unstored
	kind, sharesLog := f.getEntry(record, incarnation)
	if leavesWrites {
		receipt.save, kind = 0, max(kind, GetEntry(record, incarnation))
	}
	if leavesWrites && sharesLog && !slices.ContainsFunc(f.writers, func(w *Writer) bool { return !w.access.IsAppend }) {
		kind = min(kind, meta.Update)
	}
	if f.unstored.recovery != 0 && record.LostWrites.Kind == meta.NewFile {
		record.LostWrites.Kind = meta.Update
		endUnusedLimit(record)
	}
	if loss := f.unstored.totalLoss; (!loss.Mark(record, incarnation) || loss.sparesReads) && receipt.save != 0 {
		Save(record)
	}
	noteAppender(record, f.getAppendingNode(), sharesLog)
	setEntry(record, incarnation, kind, f.hasOnlyLockHolders())
	f.setCommittedKind(min(f.committedKind, getRevocationMark(record, incarnation)))
	if receipt.removesEntry = kind == meta.Finished; !receipt.removesEntry {
		f.mayHaveEntry.Store(true)
	}
	return receipt
}

// Confirm follows the commit of the record for which Apply has returned receipt. It precedes the next Apply or AdmitWrite.
func (f *File) Confirm(receipt Receipt) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if receipt.removesEntry {
		f.mayHaveEntry.Store(false)
	}
	if f.unstored.loss == receipt.loss {
		f.clearLoss()
	}
	if f.unstored.save == receipt.save {
		f.unstored.save = 0
	}
	if f.unstored.recovery == receipt.recovery {
		f.unstored.recovery = 0
	}
}
