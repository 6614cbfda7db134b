package fusefs

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// maxTimeout is below one second, so that a reply's timeouts fit its nanosecond fields.
	maxTimeout = 950 * time.Millisecond
	// minTimeout is for a lock that was just taken. Timeouts grow with the lock's age, so that
	// changing a short-lived directory from another node does not wait long.
	minTimeout = 20 * time.Millisecond
	// kernelDelay bounds the time from the write of a reply until the woken caller starts its timeout.
	kernelDelay = 500 * time.Millisecond
	// tickSlack covers the kernel's rounding of timeouts to jiffies.
	tickSlack = 25 * time.Millisecond
	// writeAllowance is the least time that a reply has to reach the kernel with its timeouts.
	writeAllowance = 50 * time.Millisecond
	grantPoll      = 2 * time.Millisecond
)

const everyName = "/"

// grantedName is a dentry. entry has the inode number of the parent, and parentNode its node id.
type grantedName struct {
	entry      entryName
	parentNode uint64
}

// grant is a reply that lets the kernel cache a directory, or the attributes of a covered inode.
type grant struct {
	// node is the id under which the kernel knows inode.
	inode, node uint64
	// coveringDirectory is the directory whose children lock allows the grant, or 0.
	coveringDirectory uint64
	// grantedName has a zero entry for attributes alone.
	grantedName
	thread  uint32
	timeout time.Duration
	// writeBy is the boot time after which the reply must go out with zero timeouts.
	writeBy time.Duration
	// startedBy is the boot time by which the timeout has started, or 0 until the reply is written.
	startedBy time.Duration
}

// grantTracker knows until when the kernel may use the name of each directory.
//
// A name cannot be withdrawn safely: the notification is lost if it overtakes a reply, and it blocks
// uninterruptibly behind other calls in the parent. So a recall waits until the name has expired.
// A timeout starts when the caller next runs, which is at the latest kernelDelay after the reply,
// and certainly before that thread's next request.
type grantTracker struct {
	// threadCount is len(byThread), which most requests need not lock for.
	threadCount atomic.Int32
	servedACLs  servedACLs

	mutex     sync.Mutex
	byRequest map[uint64]*grant
	byThread  map[uint32]*grant
	// names has the grants with a name, and those under a children lock.
	names    map[*grant]struct{}
	prunedAt time.Duration
	// forbidden counts the calls of forbid that are in effect for each name. The empty name stands for
	// the directory itself, and everyName for all its entries.
	forbidden map[entryName]int
}

// start returns the timeout that the reply to a request may carry, which can be 0. entry is zero if
// the reply has no name.
func (t *grantTracker) start(header *fuse.InHeader, attributes *vfs.Attributes, node uint64, entry entryName) time.Duration {
	coveringDirectory, longestTimeout := attributes.Lease.GetCoveringDirectory(), maxTimeout
	if !attributes.Lease.IsOffered() || getTimeoutsOffset(header.Opcode) == 0 || (coveringDirectory != 0 && !t.mayCacheCovered(attributes, node)) {
		return 0
	} else if coveringDirectory != 0 {
		entry, longestTimeout = entryName{}, minTimeout
	}
	// A recall that Confirm does not see reaches the tracker only after this has released the mutex.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.forbidden[entry] > 0 || t.forbidden[entryName{entry.parent, everyName}] > 0 || t.forbidden[entryName{parent: attributes.Inode}] > 0 {
		return 0
	}
	validUntil, lockedAt := attributes.Lease.Confirm()
	now := wait.GetBootTime()
	latestExpiry := validUntil - kernelDelay - tickSlack
	g := &grant{inode: attributes.Inode, node: node, coveringDirectory: coveringDirectory, thread: header.Pid, grantedName: grantedName{entry, header.NodeId}}
	if g.timeout = min(max(now-lockedAt, minTimeout), longestTimeout, latestExpiry-writeAllowance-now); g.timeout < minTimeout {
		return 0
	}
	if t.byRequest == nil {
		t.byRequest, t.byThread, t.names = map[uint64]*grant{}, map[uint32]*grant{}, map[*grant]struct{}{}
	}
	g.writeBy, t.byRequest[header.Unique] = latestExpiry-g.timeout, g
	if entry != (entryName{}) || coveringDirectory != 0 {
		t.names[g] = struct{}{}
	}
	return g.timeout
}

// take returns the grant of a reply that is about to be written.
func (t *grantTracker) take(unique uint64) *grant {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	g := t.byRequest[unique]
	delete(t.byRequest, unique)
	// The caller waits for this reply, so its thread's next request follows it. Thread 0 stands for
	// any caller outside this process's PID namespace.
	if _, includesName := t.names[g]; includesName && g.thread != 0 {
		t.byThread[g.thread] = g
		t.threadCount.Store(int32(len(t.byThread)))
	}
	return g
}

// finish notes that a reply was written.
func (t *grantTracker) finish(g *grant) {
	now := wait.GetBootTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g.startedBy == 0 {
		g.startedBy = now + kernelDelay
	}
	if now-t.prunedAt < maxTimeout {
		return
	}
	t.prunedAt = now
	for other := range t.names {
		if other.hasExpired(now) {
			if delete(t.names, other); t.byThread[other.thread] == other {
				delete(t.byThread, other.thread)
			}
		}
	}
	t.threadCount.Store(int32(len(t.byThread)))
}

func (g *grant) hasExpired(now time.Duration) bool {
	return g.startedBy != 0 && now > g.startedBy+g.timeout+tickSlack
}

func (t *grantTracker) noteRequest(thread uint32) {
	if t.threadCount.Load() == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if g := t.byThread[thread]; g != nil {
		if now := wait.GetBootTime(); g.startedBy == 0 || now < g.startedBy {
			g.startedBy = now
		}
		delete(t.byThread, thread)
		t.threadCount.Store(int32(len(t.byThread)))
	}
}

func (t *grantTracker) listGrants(matches func(*grant) bool) (grants []*grant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for g := range t.names {
		if matches(g) {
			grants = append(grants, g)
		}
	}
	return grants
}

func (t *grantTracker) haveExpired(grants []*grant) bool {
	now := wait.GetBootTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(grants, func(g *grant) bool { return !g.hasExpired(now) })
}

// waitForExpiry returns once every matching grant of a name so far has expired.
func (t *grantTracker) waitForExpiry(matches func(*grant) bool) {
	for grants := t.listGrants(matches); !t.haveExpired(grants); {
		time.Sleep(grantPoll)
	}
}

// forbid refuses grants of entry until the first call of the result.
func (t *grantTracker) forbid(entry entryName) (allow func()) {
	addCount := func(delta int) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.forbidden == nil {
			t.forbidden = map[entryName]int{}
		}
		if t.forbidden[entry] += delta; t.forbidden[entry] == 0 {
			delete(t.forbidden, entry)
		}
	}
	addCount(1)
	return sync.OnceFunc(func() { addCount(-1) })
}

// noteRename follows a rename through this mount. The kernel moves the dentries with their timeouts.
func (t *grantTracker) noteRename(source, target grantedName) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for g := range t.names {
		switch g.grantedName {
		case source:
			g.grantedName = target
		case target: // Unless the rename is an exchange, this dentry is gone, and its grant is merely redundant.
			g.grantedName = source
		}
	}
}

// getTimeoutsOffset returns the position of the timeouts in a reply, or 0 if it may have none.
func getTimeoutsOffset(opcode uint32) int {
	switch opcode {
	case opLookup, opMakeDirectory:
		return int(unsafe.Sizeof(fuse.OutHeader{}) + unsafe.Offsetof(fuse.EntryOut{}.EntryValidNsec))
	case opGetAttributes:
		return int(unsafe.Sizeof(fuse.OutHeader{}) + unsafe.Offsetof(fuse.AttrOut{}.AttrValidNsec))
	}
	return 0
}

// findTimeouts returns the 8 bytes of a reply that hold its timeouts, or nil if they are zero.
func findTimeouts(opcode uint32, reply []byte) *uint64 {
	offset := getTimeoutsOffset(opcode)
	if offset == 0 || len(reply) <= offset || *castPrefix[uint64](reply[offset:]) == 0 {
		return nil
	}
	return castPrefix[uint64](reply[offset:])
}

func (s *Server) writeGrant(unique uint64, reply []byte, timeouts *uint64) {
	g := s.grants.take(unique)
	defer s.grants.finish(g)
	if hook.IsSet(hook.SkipReplyDeadline) {
		g.writeBy += time.Hour
	}
	runWithDeadline(g.writeBy, timeouts, func() {
		hook.Pause(hook.BeforeCachingReply)
		s.writeReply(reply)
	})
}
