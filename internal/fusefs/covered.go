package fusefs

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
)

// Under a children lock the kernel gets a short timeout for an inode's attributes, which saves the
// GETATTR after each LOOKUP, but none for its name. Unlike a name, attributes can be withdrawn: the
// kernel discards those of every earlier request. That needs the inode to be in the kernel, which
// it is not until the caller of the first LOOKUP has run.

// evictionTrackingMinor is the protocol version of Linux 6.14. An older kernel forgets a withdrawal if it
// evicts the inode before it applies the reply, so a recall waits until the reply has been applied.
const evictionTrackingMinor = 42

const accessACLXattr = "system.posix_acl_access"

// servedACLs is a set, with false positives, of the inodes whose access ACL the kernel may have cached.
// It keeps that ACL if a LOOKUP finds the inode under a new name, until the attributes expire.
type servedACLs [1 << 12]atomic.Bool

func (s *servedACLs) getSlot(inode uint64) *atomic.Bool { return &s[inode%uint64(len(s)-1)] }

// mayCacheCovered reports whether the kernel may cache attributes under a children lock and a node id.
// A change through one id of a file does not reach the other.
func (t *grantTracker) mayCacheCovered(attributes *vfs.Attributes, node uint64) bool {
	return node&movedBit == 0 && !attributes.HasACL && !t.servedACLs.getSlot(attributes.Inode).Load()
}

// InvalidateChildren implements vfs.Kernel.
func (s *Server) InvalidateChildren(directory uint64) {
	s.withdrawGrants(func(g *grant) bool { return g.coveringDirectory == directory })
}

// InvalidateChild implements vfs.Kernel. The call that changes the inode usually keeps it in the kernel.
func (s *Server) InvalidateChild(inode uint64) {
	if !s.invalidateInode(inode) || len(s.directories.listAliases(inode)) > 0 {
		s.withdrawGrants(func(g *grant) bool { return g.coveringDirectory != 0 && g.inode == inode })
	}
}

// withdrawGrants returns once the kernel has dropped the attributes of every matching grant so far.
func (s *Server) withdrawGrants(matches func(*grant) bool) {
	for _, g := range s.grants.listGrants(matches) {
		for {
			now, startedBy := wait.GetBootTime(), s.grants.getStartedBy(g)
			if startedBy != 0 && (now > startedBy+g.timeout+tickSlack || (s.invalidateInode(g.node) && s.tracksEvictions.Load()) || now >= startedBy) {
				break
			}
			time.Sleep(grantPoll)
		}
	}
}

func (t *grantTracker) getStartedBy(g *grant) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return g.startedBy
}
