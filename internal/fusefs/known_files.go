package fusefs

import (
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// minKnownFileCount is the number of recent node ids below which knownFiles is not compacted.
const minKnownFileCount = 1 << 14

// knownFiles has the node id of every inode other than a directory that the kernel may have. After a fence, no search of /proc finds
// all that are in use, because a descriptor can be in the queue of a socket. It takes 8 to 16 bytes for each inode in the kernel's cache.
type knownFiles struct {
	// compacting is taken before mutex, which is a leaf. It guards older, which is sorted and has no duplicates.
	compacting, mutex sync.Mutex
	older, recent     []uint64
	// compactionCount is the length of recent at which the next compaction starts, unless it is below minKnownFileCount.
	compactionCount int
}

// add precedes a reply that gives the kernel node.
func (k *knownFiles) add(device *transport.Device, node uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.recent = append(k.recent, node); len(k.recent) > max(k.compactionCount, minKnownFileCount) {
		k.compactionCount = 2 * len(k.recent)
		go k.compact(device.HasInode)
	}
}

// compact drops the older ids for which hasInode reports false, and returns all others. The kernel may have yet to apply the reply with a recent one.
func (k *knownFiles) compact(hasInode func(node uint64) bool) []uint64 {
	k.compacting.Lock()
	defer k.compacting.Unlock()
	k.mutex.Lock()
	recent := k.recent
	k.recent = nil
	k.mutex.Unlock()
	nodes := slices.DeleteFunc(slices.Clone(k.older), func(node uint64) bool { return !hasInode(node) })
	nodes = append(nodes, recent...)
	slices.Sort(nodes)
	k.older = slices.Compact(nodes)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.compactionCount = len(k.older) / 2
	return k.older
}

func (k *knownFiles) list() []uint64 { return k.compact(func(uint64) bool { return true }) }

// DropACLs implements subscription.Kernel.
func (s *Server) DropACLs() {
	for _, node := range s.knownFiles.list() {
		s.device.InvalidateInode(node)
	}
}
