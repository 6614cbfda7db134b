package chunkcache

// Version identifies the content of a file. It includes the incarnation because a restored store can repeat revisions.
type Version struct {
	Incarnation, Inode uint64
	// ContentRevision is that of meta.Inode.GetContentRevision.
	ContentRevision int64
}

// Retain empties file at the end of its lock, under which its content had version. The reused segments stay in the cache.
func (c *Cache) Retain(file *File, version Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	kept := file.content
	if file.content = nil; kept == nil {
		return
	}
	for _, chunk := range kept.chunks {
		if kept.transientCount == 0 {
			break
		} else if !chunk.Segment.isReused {
			c.evict(chunk.Segment)
		}
	}
	if len(kept.chunks) == 0 {
		return
	}
	if c.dropContent(c.retained[version.Inode]); c.retained == nil {
		c.retained = map[uint64]*content{}
	}
	kept.version, c.retained[version.Inode] = version, kept
}

// Restore follows the start of a lock of file, whose content has version. It gives file the retained chunks of that version, and
// drops those of any other.
func (c *Cache) Restore(file *File, version Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if kept := c.retained[version.Inode]; kept != nil && kept.version == version && file.content == nil {
		c.endRetention(kept)
		file.content = kept
	} else {
		c.dropContent(kept)
	}
}

// endRetention requires mutex.
func (c *Cache) endRetention(kept *content) {
	if kept.version != (Version{}) {
		delete(c.retained, kept.version.Inode)
		kept.version = Version{}
	}
}

// UseRetainedChunk calls use and returns true if the chunk at index of version is retained and loaded.
func (c *Cache) UseRetainedChunk(version Version, index uint64, use func(data []byte)) bool {
	chunk, isCached := c.acquireRetained(version, index)
	return isCached && c.useAndRelease(chunk, use)
}

func (c *Cache) acquireRetained(version Version, index uint64) (chunk Chunk, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if kept := c.retained[version.Inode]; kept != nil && kept.version == version {
		if chunk, isCached = kept.chunks[index]; isCached {
			c.reference(chunk.Segment, true)
		}
	}
	return chunk, isCached
}
