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
	// maxTimeout is below one second, so that a reply's timeouts fit its nanosecond fields.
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

// grant is a reply to the walker that lets the kernel cache a directory, or only the attributes of a covered one.
type grant struct {
	// node is the id under which the kernel knows inode.
	inode, node uint64
	// coveringDirectory is the directory whose children lock allows the grant, or 0.
	coveringDirectory uint64
	// grantedName has a zero entry for attributes alone.
	grantedName
	timeout time.Duration
	// writeBy is the boot time after which the reply must go out with zero timeouts.
	writeBy time.Duration
	// previousWalkEnd and startedBy are finish times of the walker. startedBy is 0 until it has changed.
	previousWalkEnd, startedBy time.Duration
}

// grantTracker knows until when the kernel may use the name of each directory.
//
// A name cannot be withdrawn safely: the notification is lost if it overtakes a reply, and it blocks
// uninterruptibly behind other calls in the parent. So a recall waits until the name has expired.
type grantTracker struct {
	walker     *walker
	servedACLs servedACLs

	mutex sync.Mutex
	// latest is the grant for the last request of the walker.
	latest *grant
	// names has the grants with a name, and those under a children lock.
	names    map[*grant]struct{}
	prunedAt time.Duration
	// forbidden counts the calls of forbid that are in effect for each name. The empty name stands for
	// the directory itself, and everyName for all its entries.
	forbidden map[nodeid.Entry]int
}

// GrantTimeout returns the timeout that the reply to a request may carry, which can be 0. entry is zero if
// the reply has no name.
func (c *Cache) GrantTimeout(header *fuse.InHeader, attributes *vfs.Attributes, node uint64, entry nodeid.Entry) time.Duration {
	isCovered := attributes.Lease.GetCoveringDirectory() != 0
	if !attributes.Lease.IsOffered() || attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR || getTimeoutsOffset(header.Opcode) == 0 ||
		(isCovered && !c.grants.mayCacheCovered(attributes)) {
		return 0
	}
	if header.Opcode == transport.OpGetAttributes {
		c.refreshes.noteQuiet(node)
	}
	switch {
	case c.grants.walker.findTarget(header.Pid) != node:
		c.noteMiss(node, attributes.Inode, isCovered)
	case len(c.directories.ListInodes(nodeid.Entry{Parent: header.NodeId, Name: entry.Name})) > 1:
		// If the dentry has another node id, the walk goes on to wait for the parent's lock.
	default:
		return c.grants.start(header, attributes, node, entry)
	}
	return 0
}

// start is GrantTimeout for a request of the walker about the target of its walk. Earlier components get no timeout,
// because the rest of the walk, for which a recall would wait, can block on a lock that a program holds.
func (t *grantTracker) start(header *fuse.InHeader, attributes *vfs.Attributes, node uint64, entry nodeid.Entry) time.Duration {
	coveringDirectory, longestTimeout := attributes.Lease.GetCoveringDirectory(), maxTimeout
	if coveringDirectory != 0 {
		entry, longestTimeout = nodeid.Entry{}, minTimeout
	}
	// A recall that Confirm does not see reaches the tracker only after this has released the mutex.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.forbidden[entry] > 0 || t.forbidden[nodeid.Entry{Parent: entry.Parent, Name: everyName}] > 0 || t.forbidden[nodeid.Entry{Parent: attributes.Inode}] > 0 {
		return 0
	}
	validUntil, lockedAt := attributes.Lease.Confirm()
	now := wait.GetBootTime()
	latestExpiry := validUntil - walkerDelay - tickSlack
	g := &grant{inode: attributes.Inode, node: node, coveringDirectory: coveringDirectory, previousWalkEnd: t.walker.getFinishTime(), grantedName: grantedName{entry, header.NodeId}}
	if g.timeout = min(max(now-lockedAt, minTimeout), longestTimeout, latestExpiry-writeAllowance-now); g.timeout < minTimeout {
		return 0
	}
	t.removeExpired(now)
	if g.writeBy, t.latest = latestExpiry-g.timeout, g; entry != (nodeid.Entry{}) || coveringDirectory != 0 {
		t.names[g] = struct{}{}
	}
	return g.timeout
}

// removeExpired requires the mutex.
func (t *grantTracker) removeExpired(now time.Duration) {
	if t.latest != nil {
		t.hasStarted(t.latest) // The end of a later walk would be a worse bound.
	}
	if now-t.prunedAt >= maxTimeout {
		t.prunedAt = now
		maps.DeleteFunc(t.names, func(g *grant, _ struct{}) bool { return t.hasExpired(g, now) })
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
	return t.hasStarted(g) && now > g.startedBy+g.timeout+tickSlack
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
	return !slices.ContainsFunc(grants, func(g *grant) bool { return !t.hasExpired(g, now) })
}

// waitForExpiry returns once every matching grant of a name so far has expired.
func (t *grantTracker) waitForExpiry(matches func(*grant) bool) {
	for grants := t.listGrants(matches); !t.haveExpired(grants); {
		time.Sleep(PollInterval)
	}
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
	c.grants.mutex.Lock()
	defer c.grants.mutex.Unlock()
	for g := range c.grants.names {
		switch g.grantedName {
		case source:
			g.grantedName = target
		case target: // Unless the rename is an exchange, this dentry is gone, and its grant is merely redundant.
			g.grantedName = source
		}
	}
}

// ForbidCaching refuses timeouts for entry, which has an inode number, until the first call of the result. The empty name stands
// for the directory itself.
func (c *Cache) ForbidCaching(entry nodeid.Entry) (allow func()) { return c.grants.forbid(entry) }

// getTimeoutsOffset returns the position of the timeouts in a reply, or 0 if it may have none.
func getTimeoutsOffset(opcode uint32) int {
	switch opcode {
	case transport.OpLookup:
		return int(unsafe.Sizeof(fuse.OutHeader{}) + unsafe.Offsetof(fuse.EntryOut{}.EntryValidNsec))
	case transport.OpGetAttributes:
		return int(unsafe.Sizeof(fuse.OutHeader{}) + unsafe.Offsetof(fuse.AttrOut{}.AttrValidNsec))
	}
	return 0
}

// findTimeouts returns the 8 bytes of a reply that hold its timeouts, or nil if they are zero.
func findTimeouts(opcode uint32, reply []byte) *uint64 {
	offset := getTimeoutsOffset(opcode)
	if offset == 0 || len(reply) <= offset || *transport.CastPrefix[uint64](reply[offset:]) == 0 {
		return nil
	}
	return transport.CastPrefix[uint64](reply[offset:])
}

// WriteReply writes the reply to a request with opcode, under a deadline if it has a result of GrantTimeout.
func (c *Cache) WriteReply(opcode uint32, reply []byte) {
	timeouts := findTimeouts(opcode, reply)
	if timeouts == nil {
		c.device.WriteReply(reply)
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
