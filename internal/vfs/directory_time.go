package vfs

import (
	"context"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// directoryTimeLifetime is how long a locked directory's mtime may lag in this node's memory.
	directoryTimeLifetime = 250 * time.Millisecond
	// directoryReuseWindow is how long after its last use a directory's times are read along with
	// those of others. A further key costs about a twentieth of a request.
	directoryReuseWindow  = 2 * time.Second
	maxDirectoryTimeBatch = 64
)

// cachedDirectoryTime is immutable. Other nodes change a directory's times without a recall, so it expires.
type cachedDirectoryTime struct {
	meta.DirectoryTime
	// The other fields are from before the read.
	expiresAt time.Duration
	// record is replaced when the times are set explicitly, which has to be visible at once.
	record    *meta.Inode
	lastTouch int64
}

// recentDirectories has the locked directories whose times were asked for a moment ago. It only
// selects what to read ahead.
type recentDirectories struct {
	mutex  sync.Mutex
	inodes map[*inode]struct{}
}

func (n *inode) getValidDirectoryTime(now time.Duration) *cachedDirectoryTime {
	if cached := n.directoryTime.Load(); cached != nil && now < cached.expiresAt && cached.record == n.record.Load() {
		return cached
	}
	return nil
}

// listExpired adds n, and returns it followed by other directories whose times have expired.
func (r *recentDirectories) listExpired(n *inode, now time.Duration) []*inode {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expired := []*inode{n}
	for other := range r.inodes {
		if other.getMode() == unlocked || other.idleTicks.Load() > int32(directoryReuseWindow/maintenanceInterval) {
			delete(r.inodes, other)
		} else if other != n && len(expired) < maxDirectoryTimeBatch && other.getValidDirectoryTime(now) == nil {
			expired = append(expired, other)
		}
	}
	if r.inodes == nil || len(r.inodes) >= 8*maxDirectoryTimeBatch {
		r.inodes = map[*inode]struct{}{}
	}
	// A walk of a tree visits each directory once, so only one that is asked for again is added.
	if n.directoryTime.Load() != nil {
		r.inodes[n] = struct{}{}
	}
	return expired
}

// getCachedDirectoryTime is up to directoryTimeLifetime old if the remembered record is current.
func (s *session) getCachedDirectoryTime(ctx context.Context, n *inode) (meta.DirectoryTime, error) {
	now := s.Now()
	cached := n.getValidDirectoryTime(now)
	if cached == nil {
		return s.readDirectoryTimes(ctx, s.recentDirectories.listExpired(n, now), now)
	}
	if lastTouch := n.lastTouch.Load(); lastTouch != cached.lastTouch {
		return meta.DirectoryTime{ModifyTime: lastTouch, ChangeTime: lastTouch}, nil
	}
	return cached.DirectoryTime, nil
}

// readDirectoryTimes caches the times of directories, and returns those of the first.
func (s *session) readDirectoryTimes(ctx context.Context, directories []*inode, now time.Duration) (meta.DirectoryTime, error) {
	queries, copies := make([]kv.Query, len(directories)), make([]*cachedDirectoryTime, len(directories))
	for index, n := range directories {
		queries[index] = kv.Get(meta.ClassDirectoryTime.Key(n.number))
		copies[index] = &cachedDirectoryTime{expiresAt: now + directoryTimeLifetime, record: n.record.Load(), lastTouch: n.lastTouch.Load()}
	}
	snapshot, err := s.Client.Read(ctx, queries...)
	if err != nil {
		return meta.DirectoryTime{}, err
	}
	for index, n := range directories {
		fresh, previous := copies[index], n.directoryTime.Load()
		if pair := snapshot.Results[index].GetFirst(); pair.Exists() {
			if fresh.DirectoryTime, err = meta.DecodeDirectoryTime(pair); err != nil && index == 0 {
				return meta.DirectoryTime{}, err
			}
		} else if err = nil; previous != nil {
			fresh.DirectoryTime = previous.DirectoryTime
		}
		if err == nil && (previous == nil || previous.expiresAt <= fresh.expiresAt) {
			n.directoryTime.CompareAndSwap(previous, fresh)
		}
	}
	return copies[0].DirectoryTime, nil
}
