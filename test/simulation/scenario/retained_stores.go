package scenario

import (
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// unsavedStores counts each incarnation's stores to a mapping that no successful fsync or close has followed. On a full volume
// such a store is retained without a waiting caller, and another node's need for the file's lock then evicts the incarnation.
type unsavedStores struct {
	mutex  sync.Mutex
	counts map[uint64]int
	// evicted has the incarnations that retained such a store when their lease ended.
	evicted []uint64
}

func (u *unsavedStores) addCount(incarnationID uint64, delta int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.counts == nil {
		u.counts = map[uint64]int{}
	}
	u.counts[incarnationID] += delta
}

func (s *simulation) mayRetainStore(incarnationID uint64) bool {
	s.unsavedStores.mutex.Lock()
	defer s.unsavedStores.mutex.Unlock()
	return s.isVolumeSmall && s.unsavedStores.counts[incarnationID] > 0
}

// noteLeaseEnd runs during the commit that ends the lease of incarnationID. It does not inspect a node after a disruptive fault,
// because a paused goroutine can then hold the mutex of the inode table.
func (s *simulation) noteLeaseEnd(incarnationID uint64) {
	if s.isRoundDisruptive.Load() || !s.mayRetainStore(incarnationID) {
		return
	}
	for _, n := range s.nodes {
		if p := n.process.Load(); p != nil && p.incarnation.Load() == incarnationID && p.fs.HasRetainedWrites() {
			s.unsavedStores.mutex.Lock()
			s.unsavedStores.evicted = append(s.unsavedStores.evicted, incarnationID)
			s.unsavedStores.mutex.Unlock()
		}
	}
}

func (u *unsavedStores) wasEvicted(incarnationID uint64) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.Contains(u.evicted, incarnationID)
}

// checkMembersKept fails the run if an incarnation without a retained store has ended since membersBefore was listed.
func (s *simulation) checkMembersKept(membersBefore []uint64) {
	members := s.listMembers()
	lastID := slices.Max(membersBefore)
	for id := range slices.Max(members) + 1 {
		if (id > lastID || slices.Contains(membersBefore, id)) && !slices.Contains(members, id) && !s.unsavedStores.wasEvicted(id) {
			s.failf("the members changed from %v to %v without a fault that can end incarnation %d", membersBefore, members, id)
		}
	}
}

// isRetainedStore reports whether err comes from a store that the client's node keeps for lack of blocks.
func (c *client) isRetainedStore(err error) bool {
	return retention.GetCause(err) == retention.NoBlocks && c.mayRetainStore(c.current.incarnation.Load())
}

// verifyOnOtherNode is verifyFile on the next node, whose recall ends with a publication or an eviction.
func (c *client) verifyOnOtherNode(inode uint64) {
	holder := c.current
	c.current = c.nodes[(holder.index+1)%c.nodeCount].process.Load()
	c.requireNoError(c.verifyFile(inode), "verification on another node")
	c.current = holder
	c.waitUntil(c.describeUnfinishedRecovery)
}
