package filedata

import (
	"slices"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
)

// For another node, a buffered write takes place at its publication. If it kept the time of its call, a program that has read the
// earlier content in between, such as make or an incremental backup, would take the file for unchanged from then on.

// publicationTime follows the writes of one buffer.
type publicationTime struct {
	// writeTime is the modification time that the last write has set, or 0 after an explicit time.
	writeTime atomic.Int64
	// isProbed means that another node may have read the file since the buffer was opened.
	isProbed atomic.Bool
}

// NoteProbe precedes the acknowledgement of a writer probe.
func (n *File) NoteProbe() { n.publication.isProbed.Store(true) }

// NoteExplicitTime precedes a change of the modification time to a value that a program has selected.
func (n *File) NoteExplicitTime() { n.publication.writeTime.Store(0) }

// applyPublicationTime advances the times of the buffer's record, unless no other node can have read the file without its writes.
// A reader of an output probes its writer, and one of a mapped file recalls it.
func (w *Writer) applyPublicationTime(n *File) {
	record, published := n.buffer.Record, n.inode.GetRecord()
	isUnreadOutput := !n.publication.isProbed.Load() && slices.Contains(completeness.ListWriters(published, meta.NewFile), w.incarnation.ID)
	if !n.buffer.HasWrites || isUnreadOutput || published.WriterHasPages {
		return
	}
	if record.ChangeTime = w.config.Clock.GetNext(); record.ModifyTime == n.publication.writeTime.Load() {
		record.ModifyTime = record.ChangeTime
	}
}
