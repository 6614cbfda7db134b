package procinfo

import (
	"slices"
	"sync"
)

const (
	maxCachedLineages = 4096
	// maxCachedDepth ends a walk that reused ids have turned into a cycle.
	maxCachedDepth = 64
)

// lineageCache spares concurrent closes the same reads for each new process of the machine and its ancestors. A process only loses
// ancestors, so an entry stays a superset of its lineage until the kernel assigns its id again.
type lineageCache struct {
	// mutex is a leaf.
	mutex   sync.Mutex
	entries map[uint32]cachedLineage
}

type cachedLineage struct {
	lineage []uint32
	// position precedes the read.
	position IDPosition
}

func (c *lineageCache) getLineage(id uint32, now IDPosition) []uint32 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[id]
	if !entry.position.precedes(now) || (entry.position.lastID < id && id <= now.lastID) {
		return nil
	}
	return entry.lineage
}

func (c *lineageCache) setLineage(id uint32, entry cachedLineage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil || len(c.entries) >= maxCachedLineages {
		c.entries = map[uint32]cachedLineage{}
	}
	c.entries[id] = entry
}

// mayDescendFrom is true at least if process, which had its id at now, is a descendant of ancestor.
func (r *Reader) mayDescendFrom(process, ancestor uint32, now IDPosition) bool {
	lineage := r.readLineageThroughCache(process, now, maxCachedDepth)
	if lineage == nil {
		lineage = r.ListLineage(process)
	}
	return slices.Index(lineage, ancestor) > 0
}

// readLineageThroughCache returns nil if id is no process, or if an ancestor exits during the walk.
func (r *Reader) readLineageThroughCache(id uint32, now IDPosition, maxDepth int) []uint32 {
	if lineage := r.lineages.getLineage(id, now); lineage != nil || maxDepth == 0 {
		return lineage
	}
	status, _ := r.readThreadFile(id, "status")
	process, _ := parseField(status, "Tgid", "%d")
	parent, isKnown := parseField(status, "PPid", "%d")
	if !isKnown || uint32(process) != id {
		return nil
	}
	lineage := []uint32{id}
	if parent != 0 {
		ancestors := r.readLineageThroughCache(uint32(parent), now, maxDepth-1)
		if ancestors == nil {
			return nil
		}
		lineage = append(lineage, ancestors...)
	}
	r.lineages.setLineage(id, cachedLineage{lineage, now})
	return lineage
}
