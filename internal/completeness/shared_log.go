package completeness

import "github.com/leasefs/leasefs/internal/meta"

// One node's failure must not fail the readers of a log that several nodes append to. A file becomes such a log when two nodes have
// it open for writing at a time, or when its appending node changes for the second time. After one change it is still an output:
// one job has written its header, or has been continued on another node.

// sharesLog reports whether w appends to a shared log.
func (w *Writer) sharesLog(record *meta.Inode, incarnation uint64) bool {
	if w.kind == meta.Finished && !record.IsSharedLog {
		// Only an open descriptor counts, and only beside an appender that has come since the file was last emptied.
		if w.isReleased || w.isPresumedClosed || !record.Appenders.HasChanged {
			return false
		}
	}
	ownCount := min(int(GetEntry(record, incarnation)), 1)
	isThirdTurn := record.Appenders.HasChanged && record.Appenders.LastNode != w.access.Node && ownCount == 0
	return w.access.IsAppend && (record.IsSharedLog || w.hasSeenOtherWriter || len(record.UnfinishedWriters) > ownCount || isThirdTurn)
}

// getAppendingNode returns the Access.Node of an unfinished appender, or 0.
func (f *File) getAppendingNode() uint32 {
	for _, w := range f.writers {
		if w.access.IsAppend && w.kind != meta.Finished {
			return w.access.Node
		}
	}
	return 0
}

// noteAppender precedes the storing of an entry. node is a result of getAppendingNode.
func noteAppender(record *meta.Inode, node uint32, sharesLog bool) {
	if record.IsSharedLog = record.IsSharedLog || sharesLog; record.IsSharedLog {
		record.Appenders = meta.Appenders{}
	} else if last := record.Appenders.LastNode; node != 0 && node != last {
		record.Appenders = meta.Appenders{LastNode: node, HasChanged: last != 0}
	}
}

// HasLostEntry reports whether record lacks the entry that incarnation has committed, which only another node's truncation to 0 removes.
func (f *File) HasLostEntry(record *meta.Inode, incarnation uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.committedKind != meta.Finished && getRevocationMark(record, incarnation) == meta.Finished
}

// NoteLocalEmptying precedes a truncation to 0 on this node. What its handles have seen of other writers no longer makes a shared log.
func (f *File) NoteLocalEmptying() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.writers {
		w.hasSeenOtherWriter = false
	}
	f.reportExposures()
}
