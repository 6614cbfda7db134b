package vfs

import (
	"cmp"
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/pageset"
	"github.com/leasefs/leasefs/internal/wait"
)

// A truncation can wait for other nodes only if its own node can release the lock meanwhile, for which the kernel must have no
// dirty page; see truncation_wait.go. Before the kernel suspends writeback, it reads the file's capabilities. The node then drops
// the pages, and holds the inode's fillMutex until the truncation has finished.

const (
	// truncationStartTimeout ends the suspension of fills if no truncation follows.
	truncationStartTimeout = time.Second
	// maxFillSuspension ends a deadlock through other files, before a release gives up on a split append.
	maxFillSuspension = splitAppendTimeout * 3 / 4
)

// TruncationCertainty tells whether a call is a truncation.
type TruncationCertainty int

// The values of TruncationCertainty.
const (
	NoTruncation TruncationCertainty = iota
	PossibleTruncation
	CertainTruncation
)

// PrepareTruncation precedes the reply to a read of a file's capabilities. For a PossibleTruncation it needs another node's use of
// the file, because a drop loses the data of a direct read into the pages. After a failure, the truncation runs with the pages.
func (fs *FileSystem) PrepareTruncation(ctx context.Context, number uint64, classify func() TruncationCertainty) {
	s, n := fs.session.Load(), fs.table.acquire(number)
	defer fs.table.release(n)
	if !n.open.hasMapping() {
		return
	}
	certainty := classify()
	needsOtherUser := certainty == PossibleTruncation || n.hasCreationLock.Load() // No subscription to a new file is deferred.
	if certainty == NoTruncation || (needsOtherUser && !s.hasOtherUsers(ctx, n)) || !s.hasSpaceForWriteback(ctx, n) {
		return
	}
	// Another call can hold the kernel's lock of the file, for which a fill or a running truncation's drop may wait.
	lockTimeout, startDelay := maxTruncationDelay, time.Duration(0)
	if certainty == CertainTruncation {
		lockTimeout, startDelay = maxFillSuspension, maxTruncationDelay
	}
	limited, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	if n.fillMutex.Lock(limited) != nil {
		return
	}
	k := &n.kernel
	finishedCount := k.finishedTruncations.Load()
	if k.startedTruncations.Load() != finishedCount || s.dropPagesForTruncation(limited, n) != nil || k.startedTruncations.Load() != finishedCount {
		n.fillMutex.Unlock()
		return
	}
	k.areFillsSuspended.Store(true)
	fs.table.retain(n)
	go func() {
		defer fs.table.release(n)
		defer n.fillMutex.Unlock()
		defer k.areFillsSuspended.Store(false)
		s.waitForPreparedTruncation(n, finishedCount, startDelay)
	}()
}

// restorePrivilegeCheck starts a refresh of a mapped file after a fallocate, because that call makes the kernel remember that the
// file has no capabilities.
func (s *session) restorePrivilegeCheck(n *inode) {
	if n.kernel.skipsPrivilegeCheck.Load() && n.open.hasMapping() {
		n.kernel.mayBeStale.Store(true)
		s.subscribeInBackground(n)
	}
}

// hasOtherUsers reports whether another node subscribes to a file, or buffers appends to it.
func (s *session) hasOtherUsers(ctx context.Context, n *inode) bool {
	snapshot, err := s.Client.Read(ctx, kv.List(meta.ClassSubscription.Key(n.number)), kv.List(meta.ClassAppender.Key(n.number)))
	if err != nil {
		return false
	}
	for _, result := range snapshot.Results {
		for _, pair := range result.Pairs {
			if s.isOtherMember(meta.GetKeyNumber(pair.Key, 1)) {
				return true
			}
		}
	}
	return false
}

// hasSpaceForWriteback keeps a truncation that frees space on a full volume from failing for pages that it discards.
func (s *session) hasSpaceForWriteback(ctx context.Context, n *inode) bool {
	pages := n.kernelPages.Load()
	if pages == nil || !s.quotas.HasLimits() { // A nearly full volume has a limit.
		return true
	}
	usage, err := s.fs.GetUsage(ctx)
	chunkCount := min(pages.CountBytes()/pageset.PageBytes, n.getRecordedSize(meta.MaxFileSize)/meta.ChunkSize+1)
	return err == nil && usage.UsedBlocks+chunkCount*meta.BlocksPerChunk <= usage.TotalBlocks
}

// dropPagesForTruncation requires fillMutex. It keeps the inode's kernelPages, so that late writeback is still accepted.
func (s *session) dropPagesForTruncation(ctx context.Context, n *inode) error {
	if pages := n.kernelPages.Load(); pages != nil && (pages.runningCallCount.Load() > 0 || time.Duration(pages.usedUntil.Load()) > s.Now()) {
		_ = wait.Sleep(ctx, pageUseTime) // A series of truncations must not starve a fault. The drop reports the end of ctx.
	}
	err := s.lockInodeWithoutPages(ctx, n, pageset.Range{Length: meta.MaxFileSize})
	if err == nil {
		n.mutex.Unlock()
	}
	return err
}

// waitForPreparedTruncation returns once finishedTruncations has passed finishedCount, or a suspended fill may be part of a deadlock.
// Before the request, that is after startDelay, because the caller can wait for a write that waits for the fill's page. Afterwards,
// another node can wait for a refresh that waits for the page.
func (s *session) waitForPreparedTruncation(n *inode, finishedCount uint32, startDelay time.Duration) {
	k, start := &n.kernel, s.Now()
	var refresh *chan struct{}
	var refreshStart, fillStart time.Duration
	for k.finishedTruncations.Load() == finishedCount && wait.Sleep(s.Lifetime, inodeLockPollInterval) == nil {
		now, hasFill := s.Now(), k.runningFillCount.Load() > 0
		if fillStart = cmp.Or(fillStart, now); !hasFill {
			fillStart = 0
		}
		if running := k.refreshes.done.Load(); running != refresh {
			refresh, refreshStart = running, now
		}
		if k.startedTruncations.Load() == finishedCount {
			if now >= start+truncationStartTimeout || (hasFill && now >= start+startDelay) {
				return
			}
		} else if hasFill && (now >= fillStart+maxFillSuspension || (refresh != nil && now >= max(refreshStart, fillStart)+maxTruncationDelay)) {
			return
		}
	}
}
