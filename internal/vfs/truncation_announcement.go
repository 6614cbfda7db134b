package vfs

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// A truncation that cannot wait for the publication of other nodes' buffered appends has those nodes discard them:
//
//  1. It announces itself. Each appender notes the end of its buffer, then reads meta.Inode.AnnouncedTruncationCount, and
//     acknowledges. That waits only for the store, and not for a lock or a kernel.
//  2. The commit of the truncation increments the count, unless it extends the file.
//  3. An appender publishes the noted bytes only under the exclusive lock, and omits them if the count has risen.
//
// So a byte is discarded only if it was buffered before a committed truncation that would have removed it from the file.

// appendCheckpoint means that the bytes before endOffset were buffered before the file's AnnouncedTruncationCount
// exceeded truncationCount. endOffset is a value of appendBuffer.endOffset.
type appendCheckpoint struct{ endOffset, truncationCount uint64 }

// announceTruncation extends the deadline of the file's recalls, whose release waits for the truncation and so for other nodes.
func (s *session) announceTruncation(ctx context.Context, n *inode) error {
	n.appends.isAnnouncingTruncation.Store(true)
	defer n.appends.isAnnouncingTruncation.Store(false)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wait.Sleep(ctx, blockingPollInterval) == nil {
			s.noteProgress(n)
		}
	}()
	return s.locks.AnnounceTruncation(ctx, n.number)
}

// countAnnouncedTruncation updates the record that the truncation of a file with oldSize bytes commits.
func (c AttributeChange) countAnnouncedTruncation(record *meta.Inode, oldSize uint64) {
	if c.isAnnounced && *c.Size <= oldSize {
		record.AnnouncedTruncationCount++
	}
}

// serveTruncationAnnouncement adds a checkpoint and acknowledges. After a failure the key is reported again.
func (s *session) serveTruncationAnnouncement(announcement kv.Pair) {
	n := s.fs.table.acquire(meta.GetKeyNumber(announcement.Key, 1))
	defer s.fs.table.release(n)
	if err := s.addAppendCheckpoint(n); err == nil || isGone(err) {
		var operation kv.Operation
		lock.PlanAcknowledgement(&operation, announcement)
		_, _ = s.Committer.Commit(&operation)
	}
}

func (s *session) addAppendCheckpoint(n *inode) error {
	a := &n.appends
	if err := a.committingRecord.Lock(s.Lifetime); err != nil {
		return err
	}
	defer a.committingRecord.Unlock()
	a.mutex.Lock()
	endOffset := a.endOffset
	a.mutex.Unlock()
	v, err := s.fs.readPartialView(s.Lifetime, n, 0, 0, false)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if endOffset > a.startOffset {
		a.checkpoints = append(a.checkpoints, appendCheckpoint{endOffset, v.record.AnnouncedTruncationCount})
	}
	return nil
}

func (a *appendBuffer) hasCheckpoint() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.checkpoints) > 0
}

// countTruncatedBytes requires mutex. It returns how many bytes from startOffset on the truncations up to record have removed.
func (a *appendBuffer) countTruncatedBytes(record *meta.Inode) (byteCount uint64) {
	for _, checkpoint := range a.checkpoints {
		if checkpoint.truncationCount < record.AnnouncedTruncationCount {
			byteCount = checkpoint.endOffset - a.startOffset
		}
	}
	return byteCount
}

// trimTruncatedAppends returns the part of data, which is being published, that no truncation has removed. It requires
// publishing, the inode's mutex and the exclusive lock.
func (n *inode) trimTruncatedAppends(data []byte) []byte {
	a := &n.appends
	a.mutex.Lock()
	defer a.mutex.Unlock()
	byteCount := a.countTruncatedBytes(n.record.Load())
	if byteCount > 0 {
		n.kernel.mayBeStale.Store(true)
	}
	return data[min(byteCount, uint64(len(data))):]
}

// finishPublication requires publishing and mutex. All bytes before data have been published or discarded.
func (a *appendBuffer) finishPublication() {
	a.startOffset = a.endOffset - uint64(len(a.data))
	a.checkpoints = slices.DeleteFunc(a.checkpoints, func(checkpoint appendCheckpoint) bool { return checkpoint.endOffset <= a.startOffset })
	a.isPending.Store(len(a.data) > 0)
}
