// Package sqlitewal recognizes the log and the index of SQLite in WAL mode (https://sqlite.org/walformat.html).
//
// SQLite commits by writes to its log and then stores to its mapped index. It ignores the result of the unlock that publishes them, so no
// error can reach it. Therefore:
//
//   - The write that completes a transaction in the log is synchronous.
//   - An index that may have lost stores gets the state in which a crashed writer leaves it. SQLite then rebuilds it from the log.
//     The exception is a log from which that rebuild would discard commits.
//
// Its types are lock-free, and their zero values are ready.
package sqlitewal

import (
	"encoding/binary"
	"strings"
	"sync/atomic"
)

const (
	logSuffix, indexSuffix, journalSuffix = "-wal", "-shm", "-journal"

	// A frame's header has the page number, the database's size if the frame commits, two salts and a checksum.
	frameHeaderBytes             = 24
	commitSizeOffset, saltOffset = 4, 8

	// The index begins with its version, in the machine's byte order.
	indexVersion          = 3007000
	initializedFlagOffset = 12
)

// IsJournalName reports whether name is that of a log or a rollback journal.
func IsJournalName(name string) bool {
	return strings.HasSuffix(name, journalSuffix) || strings.HasSuffix(name, logSuffix)
}

// CommitDetector follows the writes through one handle.
type CommitDetector struct {
	// commitOffset is the offset of the write that will complete a transaction, or 0.
	commitOffset atomic.Uint64
}

// IsCommit reports whether a write at offset is the last one of a transaction.
func (d *CommitDetector) IsCommit(offset uint64) bool {
	return offset != 0 && d.commitOffset.Load() == offset
}

// NoteWrite follows each successful write to the file name. A commit ends with the page after the header of its frame, unless that header
// has no salts yet. SQLite then computes the checksums afterwards, and writes this header last.
func (d *CommitDetector) NoteWrite(name string, offset uint64, data []byte) {
	switch {
	case d.IsCommit(offset):
		d.commitOffset.Store(0)
	case len(data) != frameHeaderBytes || binary.BigEndian.Uint32(data[commitSizeOffset:]) == 0 || !strings.HasSuffix(name, logSuffix):
	case binary.BigEndian.Uint64(data[saltOffset:]) == 0:
		d.commitOffset.Store(offset)
	default:
		d.commitOffset.Store(offset + frameHeaderBytes)
	}
}

func isIndexHeader(data []byte) bool {
	return len(data) > initializedFlagOffset && binary.NativeEndian.Uint32(data) == indexVersion
}

// IndexRecovery follows the mapped pages of one file under one lock.
type IndexRecovery struct {
	// isRunning means that Start has seen the file's latest loss of writes.
	isRunning atomic.Bool
}

// Start precedes a fill at offset of the file name, and reports whether that needs InvalidateIndex. It calls hasLostWrites only for an index.
func (r *IndexRecovery) Start(name string, offset uint64, hasLostWrites func() bool) bool {
	if offset != 0 || !strings.HasSuffix(name, indexSuffix) {
		return false
	}
	isNeeded := hasLostWrites()
	r.isRunning.Store(isNeeded)
	return isNeeded
}

// Cancel follows another loss of writes.
func (r *IndexRecovery) Cancel() { r.isRunning.Store(false) }

// TryFinish follows the writeback of data at offset. It reports whether that is the header of a running recovery, which is still invalid or has
// been rebuilt. Its publication can then remove the file's mark.
func (r *IndexRecovery) TryFinish(offset uint64, data []byte) bool {
	return offset == 0 && isIndexHeader(data) && r.isRunning.Swap(false)
}

// InvalidateIndex changes the first page of a file, if that is an index.
func InvalidateIndex(data []byte) {
	if isIndexHeader(data) {
		data[initializedFlagOffset] = 0
	}
}
