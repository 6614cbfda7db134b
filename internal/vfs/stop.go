package vfs

import (
	"slices"

	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/retention"
)

// CountLostBuffers returns how often this node has discarded writes that it had accepted.
func (fs *FileSystem) CountLostBuffers() uint64 { return fs.lostBufferCount.Load() }

// CountLostBuffersBeforeAbort is CountLostBuffers without the mapped pages that the end of the FUSE connection has discarded.
// A recall can report those before the node's stop begins.
func (fs *FileSystem) CountLostBuffersBeforeAbort() uint64 {
	lostCount := fs.lostBufferCount.Load()
	return lostCount - min(lostCount, fs.abortedMappingCount.Load())
}

// StartEarlyPublication precedes a stop's wait for running changes, which can wait for another node's lock. Until PublishAll,
// each buffer is published within maintenanceInterval.
func (fs *FileSystem) StartEarlyPublication() { fs.isPublishingEarly.Store(true) }

// PublishAll precedes Close, once the caller admits no more changes. It has no timeout: while the store or the disk is
// unavailable, it waits until the buffered writes and dirty pages are published, or the incarnation is over.
func (fs *FileSystem) PublishAll() error {
	fs.isPublishingEarly.Store(false)
	if !slices.ContainsFunc(fs.table.listAll(), func(n *inode) bool {
		return n.data.HasUnpublishedWrites() || (n.GetMode() == metacache.Exclusive && n.kernel.HasPages())
	}) {
		return nil
	}
	s := fs.session.Load()
	return retention.Retry(s.Lifetime, nil, func() error { return s.publishAll(s.Lifetime) })
}

// HasRetainedWrites reports whether calls may be waiting for a publication that has failed. It visits every cached inode.
func (fs *FileSystem) HasRetainedWrites() bool {
	return slices.ContainsFunc(fs.table.listAll(), func(n *inode) bool { return n.data.HasRetainedWrites() })
}
