package txn

import "slices"

// contentPolicy says whether a transaction spares other nodes' content locks; see package lock.
type contentPolicy int

const (
	mayChangeContent contentPolicy = iota
	keepsContent
	// needsFullRecall follows an attempt with keepsContent that has changed what a page fill depends on.
	needsFullRecall
)

// KeepContent precedes Edit. It declares that no attempt changes the extents of an edited inode. Other nodes then keep their pages
// and chunks of it, unless the edit changes its size, lock or completeness, or removes its last name.
func (t *Transaction) KeepContent() { t.contentPolicy = max(t.contentPolicy, keepsContent) }

// applyContentPolicy precedes the commit. It returns ErrNeedsTicket if a ticket has spared a content lock that the attempt must end.
func (t *Transaction) applyContentPolicy() error {
	if t.contentPolicy != keepsContent {
		return nil
	}
	for _, edit := range t.edits {
		previous, next := edit.previous, edit.record
		if next.Links > 0 && next.Size == previous.Size && next.Writer == previous.Writer && next.LostWrites == previous.LostWrites &&
			next.SavedSize == previous.SavedSize && slices.Equal(next.UnfinishedWriters, previous.UnfinishedWriters) {
			next.KeepContent(previous)
		} else if t.contentPolicy = needsFullRecall; t.HasAnyTicket() {
			t.ReleaseTickets()
			return ErrNeedsTicket
		}
	}
	return nil
}
