package fusefs

import (
	"errors"
	"syscall"

	"github.com/leasefs/leasefs/internal/vfs"
)

type threadEntry struct {
	thread uint32
	entry  entryName
}

// removeLookedUp calls remove with the file that the thread's last lookup found under entry, or 0.
//
// The kernel checks sticky-directory permissions on that file, and afterwards lowers its link count,
// on which a concurrent link(2) fails. So if another node has rebound the name since, the answer is
// ESTALE and the kernel looks it up again. It retries only once, so the retry acts on the name alone.
func (o *operations) removeLookedUp(thread uint32, entry entryName, remove func(victim uint64) error) error {
	key, lookup := threadEntry{thread, entry}, o.server.lookups.take(thread)
	if _, isRetry := o.retriedRemovals.LoadAndDelete(key); isRetry || lookup.entry != entry {
		return remove(0)
	}
	err := remove(lookup.inode)
	if errors.Is(err, vfs.ErrRebound) {
		rememberConflict(&o.retriedRemovals, key)
		return syscall.ESTALE
	}
	return err
}
