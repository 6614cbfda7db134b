package dcache

import (
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// maxTimeout is for attributes. It is below one second, so that it fits a reply's nanosecond field.
	maxTimeout = 950 * time.Millisecond
	// minTimeout is for a lock that was just taken. Timeouts grow with the lock's age, so that
	// changing a short-lived directory from another node does not wait long.
	minTimeout = 20 * time.Millisecond
	// walkerDelay is the part of the node's validity that is left for the walker to start a timeout, in case the
	// node stops right after the reply. A node that keeps running waits for the end of the walk instead.
	walkerDelay = 500 * time.Millisecond
	// tickSlack covers the kernel's rounding of timeouts to jiffies.
	tickSlack = 25 * time.Millisecond
	// writeAllowance is the least time that a reply has to reach the kernel with its timeouts.
	writeAllowance = 50 * time.Millisecond
	PollInterval   = 2 * time.Millisecond
)

const everyName = "/"

// grantedName is a dentry. entry has the inode number of the parent, and parentNode its node id.
type grantedName struct {
	entry      nodeid.Entry
	parentNode uint64
}

// Ancestor has the lease that keeps an ancestor of a directory in its parent, if there is one.
type Ancestor struct {
	nodeid.Ancestor
	Lease vfs.CacheLease
}

// grant is a reply to the walker that lets the kernel cache a directory, or only the attributes of a covered one.
type grant struct {
	// node is the id under which the kernel knows inode.
	inode, node uint64
	// coveringDirectory is the directory whose children lock allows the grant, or 0.
	coveringDirectory uint64
	// grantedName has a zero entry for attributes alone.
	grantedName
	// ancestors is set for attributes, which the end of any of its leases withdraws.
	ancestors []Ancestor
	timeout   time.Duration
	// writeBy is the boot time after which the reply must go out with zero timeouts.
	writeBy time.Duration
	// previousWalkEnd and startedBy are finish times of the walker. startedBy is 0 until it has changed.
	previousWalkEnd, startedBy time.Duration
	// These are for a name. isRenamed counts from the start of the latest withdrawal.
	isWithdrawing, isWithdrawn, isRenamed, mayBeReplaced bool
}

func (g *grant) isBelow(directory uint64) bool {
	return slices.ContainsFunc(g.ancestors, func(a Ancestor) bool { return a.Inode == directory || a.Parent == directory })
}

// grantTracker knows until when the kernel may use the name and attributes of each directory.
type grantTracker struct {
	walker     *walker
	servedACLs servedACLs

	mutex sync.Mutex
	// latest is the grant for the last request of the walker.
	latest          *grant
	all             map[*grant]struct{}
	prunedAt        time.Duration
	withdrawalCount int
	// forbidden counts the calls of forbid that are in effect for each name. The empty name stands for
	// the directory itself, and everyName for all its entries.
	forbidden map[nodeid.Entry]int
}

// GrantTimeout returns the timeout that the reply to a request may carry, which can be 0. entry is zero if
// the reply has no name.
func (c *Cache) GrantTimeout(header *fuse.InHeader, attributes *vfs.Attributes, node uint64, entry nodeid.Entry, ancestors ...Ancestor) time.Duration {
	isCovered := attributes.Lease.GetCoveringDirectory() != 0
	if !attributes.Lease.IsOffered() || attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR ||
		(header.Opcode != transport.OpLookup && header.Opcode != transport.OpGetAttributes) || (isCovered && (entry != nodeid.Entry{} || !c.grants.mayCacheCovered(attributes))) {
		return 0
	}
	expectedTimeout := maxTimeout
	if header.Opcode == transport.OpGetAttributes {
		c.refreshes.noteQuiet(node)
	} else {
		expectedTimeout = getNameTimeout(attributes.Lease.GetAge())
	}
	switch {
	case c.grants.walker.findTarget(header.Pid) != node:
		c.noteMiss(node, attributes.Inode, expectedTimeout, isCovered)
	case len(c.directories.ListInodes(nodeid.Entry{Parent: header.NodeId, Name: entry.Name})) > 1:
		// If the dentry has another node id, the walk goes on to wait for the parent's lock.
	default:
		return c.grants.start(header, attributes, node, entry, ancestors)
	}
	return 0
}

// start is GrantTimeout for a request of the walker about the target of its walk. Earlier components get no timeout,
// because the rest of the walk, for which a recall would wait, can block on a lock that a program holds.
func (t *grantTracker) start(header *fuse.InHeader, attributes *vfs.Attributes, node uint64, entry nodeid.Entry, ancestors []Ancestor) time.Duration {
	coveringDirectory, longestTimeout := attributes.Lease.GetCoveringDirectory(), maxTimeout
	if coveringDirectory != 0 {
		longestTimeout = minTimeout
	}
	// A recall that Confirm does not see reaches the tracker only after this has released the mutex.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.forbidden[entry] > 0 || t.forbidden[nodeid.Entry{Parent: entry.Parent, Name: everyName}] > 0 || t.forbidden[nodeid.Entry{Parent: attributes.Inode}] > 0 {
		return 0
	}
	validUntil, lockedAt := attributes.Lease.Confirm()
	for _, ancestor := range ancestors {
		if !ancestor.Lease.IsOffered() {
			return 0
		}
		ancestorValidUntil, _ := ancestor.Lease.Confirm()
		validUntil = min(validUntil, ancestorValidUntil)
	}
	now := wait.GetBootTime()
	latestExpiry := validUntil - walkerDelay - tickSlack
	g := &grant{inode: attributes.Inode, node: node, ancestors: ancestors, coveringDirectory: coveringDirectory, previousWalkEnd: t.walker.getFinishTime(), grantedName: grantedName{entry, header.NodeId}}
	if g.timeout = min(max(now-lockedAt, minTimeout), longestTimeout, latestExpiry-writeAllowance-now); g.timeout < minTimeout {
		return 0
	} else if entry != (nodeid.Entry{}) {
		g.timeout = getNameTimeout(now - lockedAt)
	}
	t.removeExpired(now)
	g.writeBy, t.latest, t.all[g] = latestExpiry-g.timeout, g, struct{}{}
	return g.timeout
}

// removeExpired requires the mutex.
func (t *grantTracker) removeExpired(now time.Duration) {
	if t.latest != nil {
		t.hasStarted(t.latest) // The end of a later walk would be a worse bound.
	}
	if now-t.prunedAt >= maxTimeout {
		t.prunedAt = now
		maps.DeleteFunc(t.all, func(g *grant, _ struct{}) bool { return t.hasExpired(g, now) })
	}
}

// hasStarted reports whether the kernel has applied a grant. It requires the mutex.
func (t *grantTracker) hasStarted(g *grant) bool {
	if finishedAt := t.walker.getFinishTime(); g.startedBy == 0 && finishedAt != g.previousWalkEnd {
		g.startedBy = finishedAt
	}
	return g.startedBy != 0
}

// hasExpired requires the mutex.
func (t *grantTracker) hasExpired(g *grant, now time.Duration) bool {
	return g.isWithdrawn || (t.hasStarted(g) && now > g.startedBy+g.timeout+tickSlack)
}

func (t *grantTracker) listGrants(matches func(*grant) bool) (grants []*grant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for g := range t.all {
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
	return !slices.ContainsFunc(grants, func(g *grant) bool { return !t.hasExpired(g, now) })
}

// forbid refuses grants of entry until the first call of the result.
func (t *grantTracker) forbid(entry nodeid.Entry) (allow func()) {
	addCount := func(delta int) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.forbidden == nil {
			t.forbidden = map[nodeid.Entry]int{}
		}
		if t.forbidden[entry] += delta; t.forbidden[entry] == 0 {
			delete(t.forbidden, entry)
		}
	}
	addCount(1)
	return sync.OnceFunc(func() { addCount(-1) })
}

// NoteRename follows a rename through this mount. The kernel moves the dentries with their timeouts. The entries have node ids.
func (c *Cache) NoteRename(from, to nodeid.Entry) {
	describeName := func(entry nodeid.Entry) grantedName {
		return grantedName{nodeid.Entry{Parent: c.directories.GetInode(entry.Parent), Name: entry.Name}, entry.Parent}
	}
	source, target := describeName(from), describeName(to)
	if from.Parent != to.Parent { // The grants of attributes lack the leases of the new ancestors.
		c.withdrawGrants(func(g *grant) bool { return g.entry == nodeid.Entry{} })
	}
	c.grants.mutex.Lock()
	defer c.grants.mutex.Unlock()
	for g := range c.grants.all {
		switch g.grantedName {
		case source:
			g.grantedName, g.isRenamed = target, true
		case target: // Unless the rename is an exchange, this dentry is gone, and its grant is merely redundant.
			g.grantedName, g.isRenamed = source, true
		}
	}
}

func hasNameTimeout(opcode uint32, reply []byte) bool {
	return opcode == transport.OpLookup && len(reply) > transport.ReplyHeaderBytes &&
		transport.CastPrefix[fuse.EntryOut](reply[transport.ReplyHeaderBytes:]).EntryTimeout() != 0
}

// findTimeouts returns the 8 bytes of a reply that hold the timeout of its attributes, or nil if they are zero.
func findTimeouts(opcode uint32, reply []byte) *uint64 {
	const offset = transport.ReplyHeaderBytes + int(unsafe.Offsetof(fuse.AttrOut{}.AttrValidNsec))
	if opcode != transport.OpGetAttributes || len(reply) <= offset || *transport.CastPrefix[uint64](reply[offset:]) == 0 {
		return nil
	}
	return transport.CastPrefix[uint64](reply[offset:])
}

// WriteReply writes the reply to a request with opcode, under a deadline if its attributes have a timeout.
func (c *Cache) WriteReply(opcode uint32, reply []byte) {
	timeouts := findTimeouts(opcode, reply)
	if timeouts == nil {
		if hasNameTimeout(opcode, reply) {
			hook.Pause(hook.BeforeCachingReply)
		}
		c.device.StartReply(reply)
		return
	}
	c.grants.mutex.Lock()
	writeBy := c.grants.latest.writeBy
	if c.grants.mutex.Unlock(); hook.IsSet(hook.SkipReplyDeadline) {
		writeBy += time.Hour
	}
	runWithDeadline(writeBy, timeouts, func() {
		hook.Pause(hook.BeforeCachingReply)
		c.device.WriteReply(reply)
	})
}
