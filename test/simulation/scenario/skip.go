package scenario

import (
	"context"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/model"
	"github.com/leasefs/leasefs/test/simulation/random"
)

// FirstSkipSeed starts the seeds in which node 0 mostly reads, and is often silent for long enough to be skipped.
const FirstSkipSeed = 1 << 41

func (s *simulation) focusOnSkips() {
	s.grace, s.hasFollower, s.isSequential = membership.MaxGrace, true, false
	s.nodeCount = 2 + s.random.IntN(2)
	s.clientCount, s.actionsPerRound, s.maxThinkTime = 2*s.nodeCount, 30, time.Second
	s.areaCount, s.isVolumeSmall, s.memoryLimit = 4096, false, 32<<20
	for index := range s.actionWeights {
		s.actionWeights[index] = actions[index].weight
	}
}

// silenceFollower repeats until ctx ends, but for less than hangTimeout: each retry of a request can fall into a silence. The pauses of
// statements make calls outlast the skip.
func (s *simulation) silenceFollower(ctx context.Context) {
	for n, start := s.nodes[0], time.Now(); time.Since(start) < hangTimeout/2 && wait.Sleep(ctx, s.random.DrawDuration(2*time.Second, 5*time.Second)) == nil; {
		s.isRoundDisruptive.Store(true)
		s.hadDisruption.Store(true)
		duration := s.random.DrawDuration(6*time.Second, 9*time.Second)
		s.logf("FAULT silence of node0 for %s", duration)
		if s.random.DrawBool(0.5) { // A reported recall starts the release of its lock.
			s.store.StallWatches()
		}
		fault := random.Choose(s.random, &n.paused, &n.requestsDropped, &n.repliesDropped)
		if fault.start(duration); s.random.DrawBool(0.3) {
			s.pauseStatements(duration, false)
		}
		fault.waitUntilOver()
	}
}

// followChanges takes shared locks and children locks, and answers from them until the next silence. It rarely writes under such a lock.
func (c *client) followChanges() {
	for range 3 {
		if c.random.DrawBool(0.3) {
			c.scanDirectory()
		}
		c.statRepeatedly()
	}
	attributes, exists := c.lookUp(c.drawPath(false))
	if !exists || attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return
	}
	f := c.openInode(attributes.Inode, vfs.OpenOptions{IsWritable: c.random.DrawBool(0.1)})
	if f == nil {
		return
	}
	defer c.closeFile(f)
	c.readRepeatedly(f)
	for remaining := 6; remaining > 0 && !f.hasFailed; remaining-- {
		time.Sleep(c.random.DrawDuration(10*time.Millisecond, 2*time.Second))
		switch c.random.IntN(20) {
		case 0:
			c.loadFromMapping(f)
		case 1, 2, 3:
			c.writeBatch(f, model.Write)
		case 4, 5, 6, 7, 8:
			c.statInode(f.inode)
		case 9, 10, 11, 12:
			c.statPath()
		default:
			c.readRandomRange(f)
		}
	}
}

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
