package vfs

import (
	"encoding/binary"
	"strings"

	"github.com/leasefs/leasefs/internal/completeness"
)

// SQLite in WAL mode commits by writes to its log and then stores to its mapped index. It ignores the result of the unlock that
// publishes them, so no error can reach it. The node therefore recognizes both files (https://sqlite.org/walformat.html):
//
//   - The write that completes a transaction in the log is synchronous.
//   - An index that may have lost stores gets the state in which a crashed writer leaves it. SQLite then rebuilds it from the log.

const (
	sqliteLogSuffix, sqliteIndexSuffix, sqliteJournalSuffix = "-wal", "-shm", "-journal"

	// A frame's header has the page number, the database's size if the frame commits, two salts and a checksum.
	sqliteFrameHeaderBytes                   = 24
	sqliteCommitSizeOffset, sqliteSaltOffset = 4, 8

	// The index begins with its version, in the machine's byte order.
	sqliteIndexVersion          = 3007000
	sqliteInitializedFlagOffset = 12
)

func isSQLiteJournalName(name string) bool {
	return strings.HasSuffix(name, sqliteJournalSuffix) || strings.HasSuffix(name, sqliteLogSuffix)
}

// getName returns "" if the name is unknown, or the file has several.
func (n *inode) getName() string {
	if record := n.record.Load(); record != nil {
		return record.Name
	}
	return ""
}

func (n *inode) hasNameSuffix(suffix string) bool { return strings.HasSuffix(n.getName(), suffix) }

// completesSQLiteCommit reports whether a write at offset is the last one of a transaction.
func (h *Handle) completesSQLiteCommit(offset uint64) bool {
	return offset != 0 && h.sqliteCommitOffset.Load() == offset
}

// noteSQLiteWrite follows each successful write. A commit ends with the page after the header of its frame, unless that header
// has no salts yet. SQLite then computes the checksums afterwards, and writes this header last.
func (h *Handle) noteSQLiteWrite(offset uint64, data []byte) {
	switch {
	case h.completesSQLiteCommit(offset):
		h.sqliteCommitOffset.Store(0)
	case len(data) != sqliteFrameHeaderBytes || binary.BigEndian.Uint32(data[sqliteCommitSizeOffset:]) == 0 || !h.inode.hasNameSuffix(sqliteLogSuffix):
	case binary.BigEndian.Uint64(data[sqliteSaltOffset:]) == 0:
		h.sqliteCommitOffset.Store(offset)
	default:
		h.sqliteCommitOffset.Store(offset + sqliteFrameHeaderBytes)
	}
}

func isSQLiteIndexHeader(data []byte) bool {
	return len(data) > sqliteInitializedFlagOffset && binary.NativeEndian.Uint32(data) == sqliteIndexVersion
}

// startSQLiteRecovery requires the inode's mutex and a lock. It reports whether a fill at offset needs invalidateSQLiteIndex.
func (s *session) startSQLiteRecovery(n *inode, pages *kernelPages, offset uint64) bool {
	if offset != 0 || !n.hasNameSuffix(sqliteIndexSuffix) {
		return false
	}
	isMarked := completeness.IsMarked(n.getMarkedRecord(s))
	pages.isRecoveringSQLite.Store(isMarked)
	return isMarked
}

// invalidateSQLiteIndex changes the first page of a file, if that is an index.
func invalidateSQLiteIndex(data []byte) {
	if isSQLiteIndexHeader(data) {
		data[sqliteInitializedFlagOffset] = 0
	}
}

// finishSQLiteRecovery requires the inode's mutex and the exclusive lock, and follows the writeback of data at offset. That header
// is still invalid or has been rebuilt, so its publication can remove the mark.
func (s *session) finishSQLiteRecovery(n *inode, pages *kernelPages, offset uint64, data []byte) {
	if offset == 0 && isSQLiteIndexHeader(data) && pages.isRecoveringSQLite.Swap(false) {
		completeness.Accept(s.getBuffer(n).Record)
	}
}
