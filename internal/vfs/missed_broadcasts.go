package vfs

import (
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

// missedBroadcasts numbers the updates of all inodes in the kernel, which follow a fence or a skip. Each covers the earlier ones.
type missedBroadcasts struct{ lastDue, lastFinished atomic.Int64 }

// startMissedBroadcasts runs that update in the background.
func (s *session) startMissedBroadcasts() {
	updates := &s.fs.missedBroadcasts
	number := updates.lastDue.Add(1)
	go func() {
		if s.subscriptions.ApplyMissedBroadcasts(); s.Lifetime.Err() == nil {
			monotonic.RaiseTo(&updates.lastFinished, number)
		}
	}()
}

// HasMissedBroadcasts reports whether the kernel may still have paths or owners from before a fence or a skip.
func (fs *FileSystem) HasMissedBroadcasts() bool {
	return fs.missedBroadcasts.lastFinished.Load() < fs.missedBroadcasts.lastDue.Load()
}

// NoteMissedBroadcasts sets HasMissedBroadcasts until the end of the next update. Before AdoptHandles, it makes the result of that start one.
func (fs *FileSystem) NoteMissedBroadcasts() { fs.missedBroadcasts.lastDue.Add(1) }
