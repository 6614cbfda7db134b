package subscription

import (
	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/meta"
)

// The commits of a new output test neither for subscribers nor the epoch. Another node relies on its subscription to a locked file only
// after it has probed each writer with an entry of at least meta.NewFile, and has then read the record again. So if the creator has had such
// an entry in every version, and has seen no probe by the reply to a commit, each later subscriber reads that commit by itself.

// NoteProbe precedes the acknowledgement of a writer probe.
func (n *File) NoteProbe() { n.notifier.mayHaveRemoteHandle.Store(true) }

// noteReplacedVersion precedes each commit that replaces current.
func (n *File) noteReplacedVersion(current *meta.Inode) {
	if completeness.GetEntry(current, current.Writer) < meta.NewFile {
		n.notifier.mayHaveRemoteHandle.Store(true)
	}
}

// isUnprobedOutput requires the inode's mutex, and follows noteReplacedVersion. A commit that relies on it must test mayHaveRemoteHandle again after its reply.
func (n *File) isUnprobedOutput() bool {
	return n.inode.HasCreationLock() && !n.notifier.mayHaveRemoteHandle.Load()
}
