package fusefs

import (
	"context"
	"log/slog"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/wait"
)

// A program's request for a directory that the kernel could have cached is a miss. It starts a refresh: a walk to
// that directory by this process, whose requests get the timeouts. A lost or failed refresh only costs time.

const (
	minRefreshInterval = time.Millisecond
	// A refresh costs about three requests, so it needs a miss within maxMissGap of the last one or of the expiry.
	// A tree walk visits each covered directory once, so that needs several.
	maxMissGap                 = maxTimeout / 8
	coveredMissesBeforeRefresh = 4
	// A walk makes the mount busy, and umount(8) examines the root just before it unmounts.
	rootRefreshDelay = 10 * time.Millisecond

	// A concurrent reply to a program undoes a refresh. After failuresBeforeDrain in a row, the walks of programs
	// wait at the directory during the next attempts, and after maxRefreshFailures the attempts pause for maxTimeout.
	failuresBeforeDrain = 2
	maxRefreshFailures  = 5
)

// refreshState is guarded by directoryNodes.mutex.
type refreshState struct {
	sequence uint64
	// usedUntil is the time of the last miss, or the latest expiry of the last refresh.
	nextAttemptAt, usedUntil time.Duration
	missCount, failureCount  int
	// wasQuiet means that the attributes have been cacheable since the last refresh began.
	wasQuiet bool
}

func (s *Server) startWalker() {
	runOnDisposableThread(func() {
		if err := detachDescriptors(s.grants.walker.GetDescriptor()); err != nil {
			slog.Warn("the kernel will not cache directories", "error", err)
			return
		}
		s.grants.walker.Run()
	})
}

// planRefresh counts a miss. It reports whether to refresh, and how long to hold other walks back before that.
func (r *refreshState) planRefresh(now time.Duration, isCovered bool) (isDue bool, drainTime time.Duration) {
	if now < r.nextAttemptAt {
		return false, 0
	}
	isRare := now > r.usedUntil+maxMissGap
	if r.usedUntil, r.missCount = now, r.missCount+1; isRare || (isCovered && r.missCount < coveredMissesBeforeRefresh) {
		return false, 0
	}
	r.usedUntil += maxTimeout
	if r.failureCount++; now > r.nextAttemptAt+minTimeout/2 {
		r.failureCount = 0
	}
	switch r.missCount = 0; {
	case r.failureCount > maxRefreshFailures:
		r.failureCount, r.nextAttemptAt = 0, now+maxTimeout
		return false, 0
	case r.failureCount >= failuresBeforeDrain:
		drainTime = minRefreshInterval << (r.failureCount - failuresBeforeDrain)
	}
	r.nextAttemptAt = now + minRefreshInterval + drainTime
	return true, drainTime
}

// findRefreshState requires the mutex, and returns nil for an unknown node id.
func (d *directoryNodes) findRefreshState(id uint64) *refreshState {
	if id == fuse.FUSE_ROOT_ID {
		return &d.rootRefresh
	} else if node := d.byID[id]; node != nil {
		return &node.refresh
	}
	return nil
}

// noteQuiet makes the next refresh of a directory include its attributes.
func (d *directoryNodes) noteQuiet(node uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.findRefreshState(node); state != nil {
		state.wasQuiet = true
	}
}

func (s *Server) noteMiss(node, inode uint64, isCovered bool) {
	d := &s.directories
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := d.findRefreshState(node)
	if state == nil || !s.grants.walker.HasFinished(state.sequence) {
		return
	}
	isDue, drainTime := state.planRefresh(wait.GetBootTime(), isCovered)
	delay := drainTime
	if isDue && delay == 0 && node == fuse.FUSE_ROOT_ID {
		delay, state.nextAttemptAt = rootRefreshDelay, state.nextAttemptAt+rootRefreshDelay
	}
	switch {
	case delay > 0:
		go s.refreshAfterDelay(node, inode, delay, drainTime > 0)
	case isDue:
		s.enqueueRefresh(node)
	}
}

func (s *Server) refreshAfterDelay(node, inode uint64, delay time.Duration, blocksWalks bool) {
	if blocksWalks {
		defer s.walkBarriers.add(inode, 0, func() {}).remove()
	}
	_ = wait.Sleep(context.Background(), delay)
	s.directories.mutex.Lock()
	sequence := s.enqueueRefresh(node)
	s.directories.mutex.Unlock()
	for ; blocksWalks && delay > 0 && !s.grants.walker.HasFinished(sequence); delay -= minRefreshInterval {
		_ = wait.Sleep(context.Background(), minRefreshInterval)
	}
}

// enqueueRefresh requires directories.mutex, and returns the sequence number of the walk, or 0.
func (s *Server) enqueueRefresh(id uint64) uint64 {
	const maxDepth = 2048
	reversedPath := make([]string, 0, 16)
	for ancestor := id; ancestor != fuse.FUSE_ROOT_ID; {
		node := s.directories.byID[ancestor]
		if node == nil || len(reversedPath) > maxDepth {
			return 0
		}
		reversedPath, ancestor = append(reversedPath, node.entry.name), node.entry.parent&^movedBit
	}
	state := s.directories.findRefreshState(id)
	state.sequence, state.wasQuiet = s.grants.walker.Enqueue(id, append(reversedPath, s.mountPoint), state.wasQuiet), false
	return state.sequence
}
