package dcache

import (
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// minTimeout is for a lock that was just taken. Timeouts grow with the lock's age, so that
	// changing a short-lived directory from another node does not wait long.
	minTimeout = 20 * time.Millisecond
	// tickSlack covers the kernel's rounding of timeouts to jiffies.
	tickSlack = 25 * time.Millisecond
	// pruneInterval is the time between two scans for expired grants or unused refresh states.
	pruneInterval = time.Second
	PollInterval  = 2 * time.Millisecond
)

// grantedName is a dentry. entry has the inode number of the parent, and parentNode its node id.
type grantedName struct {
	entry      nodeid.Entry
	parentNode uint64
}

// grant is a reply to the walker that lets the kernel cache the name of a directory.
type grant struct {
	// node is the id under which the kernel knows inode.
	inode, node uint64
	grantedName
	timeout time.Duration
	// previousWalkEnd and startedBy are finish times of the walker. startedBy is 0 until it has changed.
	previousWalkEnd, startedBy time.Duration
	// isRenamed counts from the start of the latest withdrawal.
	isWithdrawing, isWithdrawn, isRenamed, mayBeReplaced bool
}

// grantTracker knows until when the kernel may use the name of each directory.
type grantTracker struct {
	walker *walker

	mutex sync.Mutex
	// latest is the grant for the last request of the walker.
	latest          *grant
	all             map[*grant]struct{}
	prunedAt        time.Duration
	withdrawalCount int
	// suspensionCounts counts the calls of suspendGrants that are in effect for each name. The empty name stands for
	// the directory itself.
	suspensionCounts map[nodeid.Entry]int
}

// GrantTimeout returns the timeout, which can be 0, of the name in the reply to a request.
func (c *Cache) GrantTimeout(header *fuse.InHeader, attributes *vfs.Attributes, node uint64, entry nodeid.Entry) time.Duration {
	switch {
	case header.Opcode != transport.OpLookup || attributes.Mode&syscall.S_IFMT != syscall.S_IFDIR || c.device.LacksNameExpiry:
	case !attributes.Lease.IsOffered() || attributes.Lease.GetCoveringDirectory() != 0:
	case c.grants.walker.findTarget(header.Pid) != node:
		c.noteMiss(node, attributes.Inode, getNameTimeout(attributes.Lease.GetAge()))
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
	// A recall that Confirm does not see reaches the tracker only after this has released the mutex.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.suspensionCounts[entry] > 0 || t.suspensionCounts[nodeid.Entry{Parent: attributes.Inode}] > 0 {
		return 0
	}
	validUntil, lockedAt := attributes.Lease.Confirm()
	now := wait.GetBootTime()
	if validUntil <= now {
		return 0
	}
	g := &grant{
		inode: attributes.Inode, node: node, grantedName: grantedName{entry, header.NodeId},
		timeout: getNameTimeout(now - lockedAt), previousWalkEnd: t.walker.getFinishTime(),
	}
	t.removeExpired(now)
	t.latest, t.all[g] = g, struct{}{}
	return g.timeout
}

// removeExpired requires the mutex.
func (t *grantTracker) removeExpired(now time.Duration) {
	if t.latest != nil {
		t.hasStarted(t.latest) // The end of a later walk would be a worse bound.
	}
	if now-t.prunedAt >= pruneInterval {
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

// suspendGrants refuses grants of entry until the first call of the result.
func (t *grantTracker) suspendGrants(entry nodeid.Entry) (resume func()) {
	addCount := func(delta int) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.suspensionCounts == nil {
			t.suspensionCounts = map[nodeid.Entry]int{}
		}
		if t.suspensionCounts[entry] += delta; t.suspensionCounts[entry] == 0 {
			delete(t.suspensionCounts, entry)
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

// WriteReply writes the reply to a request with opcode.
func (c *Cache) WriteReply(opcode uint32, reply []byte) {
	if hasNameTimeout(opcode, reply) {
		hook.Pause(hook.BeforeCachingReply)
	}
	c.device.StartReply(reply)
}
