package dcache

import (
	"context"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/wait"
)

// The timeout of a name can outlast the node's validity, because every use of the name follows a permission check of its
// parent. Attributes have no timeout, so that is a GETATTR, which waits for a valid incarnation.
// A name is withdrawn before its lock is released, and before the next incarnation starts.
//
// The notification needs the kernel's lock of the parent, whose holder can be waiting for the withdrawal. The timeout ends that.

const (
	maxNameTimeout = 4 * time.Second
	// nameTimeoutFactor is the timeout of a name as a multiple of the age of its lock.
	nameTimeoutFactor = 2
	// maxWithdrawalCount bounds the threads that wait in a notification.
	maxWithdrawalCount = 32
	// withdrawalPollInterval is the first of the doubling intervals at which withdrawNames looks for its result.
	withdrawalPollInterval = PollInterval / 8
)

func getNameTimeout(lockAge time.Duration) time.Duration {
	return min(max(nameTimeoutFactor*lockAge, minTimeout), maxNameTimeout)
}

// withdrawNames returns once the kernel cannot use any matching grant of a name so far.
func (c *Cache) withdrawNames(matches func(*grant) bool) {
	grants := c.grants.listGrants(matches)
	for interval := withdrawalPollInterval; !c.tryWithdrawNames(grants); interval = min(2*interval, minTimeout) {
		_ = wait.Sleep(context.Background(), interval)
	}
}

// tryWithdrawNames reports whether grants have all ended, and starts to withdraw the others.
func (c *Cache) tryWithdrawNames(grants []*grant) (haveEnded bool) {
	t, now := &c.grants, wait.GetBootTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	haveEnded = true
	for _, g := range grants {
		if t.hasExpired(g, now) {
			continue
		}
		// A notification that overtakes the reply has no effect.
		if haveEnded = false; t.hasStarted(g) && !g.isWithdrawing && t.withdrawalCount < maxWithdrawalCount {
			g.isWithdrawing, g.isRenamed = true, false
			t.withdrawalCount++
			go c.expireName(g, g.grantedName)
		}
	}
	return haveEnded
}

// expireName ends a grant unless the notification may have missed its dentry. One that the kernel has unhashed
// keeps its timeout, and returns with the next lookup.
func (c *Cache) expireName(g *grant, name grantedName) {
	isForgotten := !c.directories.HasNode(g.node)
	isFound := !isForgotten && c.device.ExpireName(name.parentNode&^nodeid.MovedBit, name.entry.Name)
	c.grants.mutex.Lock()
	defer c.grants.mutex.Unlock()
	c.grants.withdrawalCount--
	g.isWithdrawing, g.isWithdrawn = false, isForgotten || (isFound && !g.isRenamed && !g.mayBeReplaced)
}

// SuspendCaching refuses timeouts for entry, which has an inode number, until the first call of the result. Meanwhile a
// lookup may replace its dentry with one of another node id.
func (c *Cache) SuspendCaching(entry nodeid.Entry) (resume func()) {
	resume = c.grants.suspendGrants(entry)
	c.grants.mutex.Lock()
	defer c.grants.mutex.Unlock()
	for g := range c.grants.all {
		g.mayBeReplaced = g.mayBeReplaced || g.entry == entry
	}
	return resume
}
