// Package completeness decides whether a file is complete: an output is incomplete until its writer commits otherwise.
//
// An inode lists each incarnation that has an unfinished handle of it. The entry is committed before a write can be lost, and removed
// in the commit that publishes the data of an fsync, a synchronous write or the last close. The entry of a revoked incarnation
// counts as a mark, so a crash, a fence, a stop and a restore are one case, in which nothing has to be written.
//
//	Kind          Handle                                          Fails once the file is marked
//	meta.Update   Changes a file in place, or has synced it       rename, link, fsync by a reader
//	meta.NewFile  Created with O_RDWR, and neither synced         Also reads of unsaved bytes and of the end of
//	              nor locked                                      the file, through read-only descriptors
//	meta.Output   Truncated, appends, or created with O_WRONLY    Those reads through any descriptor, and fsync
//
// The functions of this file change or judge one version of a record. File is the part that a node keeps in memory. The package
// does no I/O. Its only lock is that of a File, under which it calls nothing.
package completeness

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/meta"
)

// IsMarked reports whether record must get no new name. It disregards the entries that MarkRevokedWriters has not seen.
func IsMarked(record *meta.Inode) bool { return record.LostWrites.State != meta.NoLoss }

// MayBeIncomplete reports whether record is marked, or would be after the revocation of an incarnation.
func MayBeIncomplete(record *meta.Inode) bool {
	return IsMarked(record) || len(record.UnfinishedWriters) > 0 || record.Writer != 0
}

// MayLimitReads reports whether a read of record fails, or would after the revocation of an incarnation.
func MayLimitReads(record *meta.Inode) bool {
	return record.LostWrites.Kind > meta.Update || slices.ContainsFunc(record.UnfinishedWriters, func(writer meta.UnfinishedWriter) bool { return writer.Kind > meta.Update })
}

// ListWriters returns the incarnations whose entry has at least minimumKind.
func ListWriters(record *meta.Inode, minimumKind meta.WriterKind) (incarnations []uint64) {
	for _, writer := range record.UnfinishedWriters {
		if writer.Kind >= minimumKind {
			incarnations = append(incarnations, writer.Incarnation)
		}
	}
	return incarnations
}

// GetEntry returns meta.Finished if incarnation has no entry.
func GetEntry(record *meta.Inode, incarnation uint64) meta.WriterKind {
	return findEntry(record, incarnation).Kind
}

func findEntry(record *meta.Inode, incarnation uint64) meta.UnfinishedWriter {
	for _, writer := range record.UnfinishedWriters {
		if writer.Incarnation == incarnation {
			return writer
		}
	}
	return meta.UnfinishedWriter{}
}

func removeEntry(record *meta.Inode, incarnation uint64) {
	setEntry(record, incarnation, meta.Finished, false)
}

// setEntry ignores isLockHolder for an entry that lacks it, because that may stand for buffered writes of another process.
func setEntry(record *meta.Inode, incarnation uint64, kind meta.WriterKind, isLockHolder bool) {
	stored := findEntry(record, incarnation)
	if isLockHolder = isLockHolder && (stored.IsLockHolder || stored.Kind == meta.Finished); stored.Kind == kind && (isLockHolder || !stored.IsLockHolder) {
		return
	}
	startLimit(record, kind)
	var writers []meta.UnfinishedWriter // Other versions share the old slice.
	for _, writer := range record.UnfinishedWriters {
		if writer.Incarnation != incarnation {
			writers = append(writers, writer)
		}
	}
	if kind != meta.Finished {
		writers = append(writers, meta.UnfinishedWriter{Incarnation: incarnation, Kind: kind, IsLockHolder: isLockHolder})
	}
	record.UnfinishedWriters = writers
	endUnusedLimit(record)
}

// startLimit precedes the addition of an entry or mark of kind. The content of a file without one is saved.
func startLimit(record *meta.Inode, kind meta.WriterKind) {
	if kind > meta.Update && !MayLimitReads(record) {
		record.SavedSize = getSizeToSave(record)
	}
}

func endUnusedLimit(record *meta.Inode) {
	if !MayLimitReads(record) {
		record.SavedSize = 0
	}
}

// getSizeToSave covers all bytes in shared append mode, whose appends change no record.
func getSizeToSave(record *meta.Inode) uint64 {
	if record.SharedAppend {
		return meta.MaxFileSize
	}
	return record.Size
}

// HasUnsavedBytes reports whether Save would change record.
func HasUnsavedBytes(record *meta.Inode) bool {
	return MayLimitReads(record) && record.SavedSize < getSizeToSave(record)
}

// Save keeps the bytes that record has readable after a revocation, because a close or fsync has returned for them.
func Save(record *meta.Inode) {
	if HasUnsavedBytes(record) {
		record.SavedSize = getSizeToSave(record)
	}
}

// AddLoss marks record with a loss by incarnation, which may be 0. kind must not be meta.Finished.
func AddLoss(record *meta.Inode, state meta.LossState, kind meta.WriterKind, incarnation uint64) {
	startLimit(record, kind)
	mark := record.LostWrites
	if IsMarked(record) && mark.Writer != incarnation {
		incarnation = 0
	}
	record.LostWrites = meta.LostWrites{State: max(mark.State, state), Kind: max(mark.Kind, kind), Writer: incarnation, UnreportedWriter: mark.UnreportedWriter}
}

// MarkRevokedWriters replaces the entries and the exclusive lock of revoked incarnations with a mark. A lock counts only if its
// holder's kernel may have had dirty pages, or if a restore has discarded what its holder wrote later.
func MarkRevokedWriters(record *meta.Inode, volume *meta.Volume, isRevoked func(incarnation uint64) bool) {
	for _, writer := range record.UnfinishedWriters {
		if isRevoked(writer.Incarnation) {
			AddLoss(record, meta.PossibleLoss, writer.Kind, writer.Incarnation)
			if removeEntry(record, writer.Incarnation); !writer.IsLockHolder {
				addUnreportedWriter(record, writer.Incarnation)
			}
		}
	}
	if holder := record.Writer; holder != 0 && isRevoked(holder) {
		if record.WriterHasPages || slices.Contains(volume.RecoveredIncarnations, holder) {
			AddLoss(record, meta.PossibleLoss, meta.Update, holder)
			addUnreportedWriter(record, holder)
		}
		record.ClearWriter()
	}
}

// MarkAllWriters is MarkRevokedWriters for a volume without members.
func MarkAllWriters(record *meta.Inode, volume *meta.Volume) {
	MarkRevokedWriters(record, volume, func(uint64) bool { return true })
	record.LostWrites.UnreportedWriter = 0
	endUnusedLimit(record)
}

// DescribeViolation returns "" if the functions of this package can have produced record.
func DescribeViolation(record *meta.Inode) string {
	switch {
	case record.GetType() != syscall.S_IFREG && !record.IsReclaimed() && (IsMarked(record) || len(record.UnfinishedWriters) > 0):
		return fmt.Sprintf("mode %#o is not a regular file, but the inode has lost writes or an unfinished writer", record.Mode)
	case record.SavedSize > 0 && !MayLimitReads(record):
		return fmt.Sprintf("the saved size is %d, expected 0 without an unfinished or incomplete output", record.SavedSize)
	}
	return ""
}

// MarkRevokedAppender accounts for the meta.ClassAppender key of a revoked incarnation, which is an entry outside the record.
func MarkRevokedAppender(record *meta.Inode, incarnation uint64) {
	AddLoss(record, meta.PossibleLoss, meta.Update, incarnation)
	addUnreportedWriter(record, incarnation)
}

// Truncate follows a truncation of record to size by incarnation. An empty file depends on no earlier write, so it loses its mark, and
// the entries of other incarnations, which may be dead and not yet revoked. The caller tells those; see File.NoteRemoteEmptying.
func Truncate(record *meta.Inode, size, incarnation uint64) {
	if size == 0 {
		for _, writer := range record.UnfinishedWriters {
			if writer.Incarnation != incarnation {
				removeEntry(record, writer.Incarnation)
			}
		}
		record.IsSharedLog, record.Appenders = false, meta.Appenders{}
		Accept(record)
	}
	if !record.SharedAppend {
		record.SavedSize = min(record.SavedSize, size)
	}
}

// Accept removes the mark of record, and reports whether it had one.
func Accept(record *meta.Inode) (wasMarked bool) {
	wasMarked, record.LostWrites = IsMarked(record), meta.LostWrites{}
	endUnusedLimit(record)
	return wasMarked
}

// GetReadLimit reports whether the mark of record fails the reads from offset limit on, and any read at the end of the file.
// isWritable describes the descriptor: a database recovers through O_RDWR, and a temporary file has no other user.
func GetReadLimit(record *meta.Inode, isWritable bool) (limit uint64, isLimited bool) {
	switch kind := record.LostWrites.Kind; {
	case kind <= meta.Update, isWritable && (kind == meta.NewFile || record.Links == 0):
		return 0, false
	}
	return record.SavedSize, true
}

// AllowsSync reports whether fsync may succeed through a descriptor that has changed nothing. A database syncs its files
// through writable descriptors while it recovers.
func AllowsSync(record *meta.Inode, isWritable bool) bool {
	return !IsMarked(record) || (isWritable && record.LostWrites.Kind < meta.Output)
}
