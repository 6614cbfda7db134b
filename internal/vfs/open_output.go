package vfs

import (
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/meta"
)

// A clean stop publishes every accepted write, but fails the writes that programs have yet to issue, and programs drop those errors.
// So it marks each open output that no program has declared complete. Logs, which are valid at any length, and SQLite's files get no mark.

// outputState tells whether a handle is unsynced: opened or written after the last completion of its file.
// A completion is a Sync or an advisory unlock through any handle. A synchronous write and the Flush of the last writer count for their own handle.
type outputState struct {
	// unsyncedUntil is the value of openState.completionCount from which the handle is synced.
	unsyncedUntil atomic.Uint64
	// lastWriter is the WriteOptions.Owner of the last write, if hasWritten is set.
	lastWriter atomic.Uint64
	hasWritten atomic.Bool
	// isBeforeFlush means that no Flush has followed the last write, so the handle is open even if its RELEASE can be lost.
	isBeforeFlush  atomic.Bool
	isMarkedAtStop atomic.Bool
	// isLastChangeRefused means that a reserve has failed the last write with ENOSPC, which leaves the handle usable.
	isLastChangeRefused atomic.Bool
}

func (h *Handle) setUnsynced() { h.output.unsyncedUntil.Store(h.inode.open.completionCount.Load() + 1) }

func (h *Handle) isUnsynced() bool {
	return h.inode.open.completionCount.Load() < h.output.unsyncedUntil.Load()
}

func (h *Handle) hasUnsyncedWrite() bool { return h.output.hasWritten.Load() && h.isUnsynced() }

// noteOutputWrite precedes the write, whose reply can precede its return.
func (h *Handle) noteOutputWrite(options WriteOptions) {
	if options.IsSynchronous {
		h.output.unsyncedUntil.Store(0)
		return
	}
	h.output.lastWriter.Store(options.Owner)
	h.output.hasWritten.Store(true)
	h.output.isBeforeFlush.Store(true)
	h.setUnsynced()
}

// noteOutputFlush leaves the handle unsynced after a shell's redirection, and after the exit of a child that has only inherited it.
func (h *Handle) noteOutputFlush(owner uint64) {
	if h.output.isBeforeFlush.Store(false); h.output.hasWritten.Load() && h.output.lastWriter.Load() == owner {
		h.output.unsyncedUntil.Store(0)
	}
}

// isOutput requires inode.open.mutex. It excludes the update of an existing file through O_RDWR, as by a database.
func (h *Handle) isOutput() bool {
	return h.isOpen() && h.options.IsWritable && !h.options.IsAppend && (h.hasEmptiedFile || h.options.IsWriteOnly) && h.getFailure() == nil
}

// markRefusedOutput is for the Flush of owner, and reports whether it has added an outcome. It marks a write-only output if a reserve has
// refused the last write and owner has issued that, because exit(3) drops the error. A repetition of the write after that Flush does not clear the mark.
func (h *Handle) markRefusedOutput(owner uint64) bool {
	if h.output.lastWriter.Load() != owner || !h.output.isLastChangeRefused.Swap(false) {
		return false
	}
	h.inode.open.mutex.Lock()
	isOutput := h.isOutput() && h.hasEmptiedFile && h.options.IsWriteOnly
	if h.inode.open.mutex.Unlock(); isOutput {
		h.inode.addOutcome(&bufferOutcome{writer: h.fs.session.Load().ID, state: meta.ConfirmedLoss})
	}
	return isOutput
}

// MarkOpenOutputs precedes PublishAll or Close, which store the marks. hasAllReleases means that NoteRelease
// has been called for each closed handle. Otherwise any Flush may have been the last close.
func (fs *FileSystem) MarkOpenOutputs(hasAllReleases bool) {
	isIncomplete := func(h *Handle) bool {
		hasBegun := h.output.hasWritten.Load() || (h.hasEmptiedFile && h.options.IsWriteOnly && len(h.lockedRanges) == 0)
		return h.isOutput() && h.isUnsynced() && hasBegun && (hasAllReleases || h.output.isBeforeFlush.Load())
	}
	for _, n := range fs.table.listAll() {
		if n.open.hasHandle(isIncomplete) {
			fs.markOutputAtStop(n)
		}
	}
}

// ReportWriteDuringStop follows an unsynchronized write that a clean stop has refused.
func (h *Handle) ReportWriteDuringStop() {
	h.inode.open.mutex.Lock()
	isOutput := h.isOutput()
	if h.inode.open.mutex.Unlock(); isOutput && !h.output.isMarkedAtStop.Swap(true) {
		h.fs.markOutputAtStop(h.inode)
	}
}

// markOutputAtStop fails no handle, because that would discard the writeback of its mapped pages.
func (fs *FileSystem) markOutputAtStop(n *inode) {
	if record := n.record.Load(); record == nil || record.Links == 0 || isSQLiteJournalName(record.Name) || n.open.hasSQLiteLock() {
		return
	}
	slog.Warn("an output is still open at the stop, and is marked as incomplete", "inode", n.number)
	n.addOutcome(&bufferOutcome{writer: fs.session.Load().ID, state: meta.PossibleLoss})
}

// requireStoredOutputMarks follows publishAll.
func (fs *FileSystem) requireStoredOutputMarks() error {
	for _, n := range fs.table.listAll() {
		if outcome := n.unstoredOutcome.Load(); outcome != nil && outcome.state == meta.PossibleLoss {
			return fmt.Errorf("inode %d is an open output, but its mark was not stored", n.number)
		}
	}
	return nil
}
