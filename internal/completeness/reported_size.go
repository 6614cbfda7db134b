package completeness

import "sync/atomic"

// A stat of an incomplete output counts one byte after its end. A later append gives that byte a value, so a program that reads
// up to the reported size would get a part of that append, and no error. So the byte stays unreadable for that program.

// ReportedEnd is the lowest offset that a stat has counted as an unreadable byte, since a reader last got an error for it.
// The zero value has none.
type ReportedEnd struct {
	// size is that offset plus 1, which is the reported size, or 0.
	size atomic.Uint64
	// fullReadEnd is the end of the latest read if that had its requested length, or else 0.
	fullReadEnd atomic.Uint64
}

// NoteSize precedes the reply to a stat whose reportedSize includes the unreadable byte. It ignores 0.
func (e *ReportedEnd) NoteSize(reportedSize uint64) {
	for old := e.size.Load(); reportedSize != 0 && (old == 0 || reportedSize < old); old = e.size.Load() {
		e.size.CompareAndSwap(old, reportedSize)
	}
}

// GetSize returns the argument of NoteSize that limits reads, or 0.
func (e *ReportedEnd) GetSize() uint64 { return e.size.Load() }

// LowerLimit returns limit, which is from GetReadLimit, or the offset of the unreadable byte if that is lower.
func (e *ReportedEnd) LowerLimit(limit uint64) uint64 {
	if size := e.size.Load(); size != 0 {
		return min(limit, size-1)
	}
	return limit
}

// NoteRead follows each request that has returned length of requestedLength bytes at offset.
func (e *ReportedEnd) NoteRead(offset uint64, length, requestedLength int) {
	if length == requestedLength {
		e.fullReadEnd.Store(offset + uint64(length))
	} else if length > 0 {
		e.fullReadEnd.Store(0)
	}
}

// NoteFailedCall follows the failure of a request at offset for a call of the read family. It ends the limit unless the request
// may continue that call, whose result is then a short count instead of the error.
func (e *ReportedEnd) NoteFailedCall(offset uint64) {
	if e.fullReadEnd.Swap(0) != offset || offset == 0 {
		e.size.Store(0)
	}
}
