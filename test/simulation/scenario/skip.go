package scenario

import (
	"time"

	"github.com/leasefs/leasefs/internal/meta"
)

// follower is a node whose kernel must get a change that starts after startFollowing.
type follower struct {
	origin
	skipChangeCount int
}

func (m *monitor) countSkipChanges(incarnation uint64) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.skipChangeCounts[incarnation]
}

func (o origin) startFollowing() follower { return follower{o, o.countSkipChanges(o.incarnationID)} }

func (f follower) hasLease() bool {
	return !f.hasCrashed.Load() && len(f.store.List(keyPrefix+meta.ClassAlive.Key(f.incarnationID))) > 0
}

// hasMissedChange follows the success of the change. It reports whether the node has its lease, but not hasChange. A node that was
// skipped meanwhile has resyncTimeout for that, which outlasts all faults of a round.
func (f follower) hasMissedChange(hasChange func() bool) bool {
	const resyncTimeout, pollInterval = 2 * time.Minute, 100 * time.Millisecond
	wasSkipped := f.skipChangeCount%2 == 1 || f.countSkipChanges(f.incarnationID) != f.skipChangeCount
	for start := time.Now(); !hasChange() && f.hasLease(); time.Sleep(pollInterval) {
		if !wasSkipped || time.Since(start) > resyncTimeout {
			return true
		}
	}
	return false
}
