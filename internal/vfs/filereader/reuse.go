package filereader

import (
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/chunkcache"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

const finishedSlotBits = 10

func (streams *Streams) getFinishedSlot(number uint64) *atomic.Uint64 {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return &streams.finished[number*fibonacciMultiplier>>(64-finishedSlotBits)]
}

// predictReuse precedes advanceReadahead. It reports whether a read of length bytes at offset is random, or belongs to a repeated
// stream of a file that fits in the cache.
func (r *Reader) predictReuse(request Request, offset uint64, length int) bool {
	stream, number, chunks := request.Stream, request.File.inode.GetNumber(), r.config.Chunks
	if request.File.version == (chunkcache.Version{}) {
		return false
	}
	slot := r.config.Streams.getFinishedSlot(number)
	if offset == 0 {
		stream.isRepeated.Store(slot.Load() == number && request.Size <= uint64(chunks.LimitBytes+chunks.ExtraBytes))
	}
	if stream.nextOffset.Load() != offset {
		return true
	}
	if length > 0 && offset+uint64(length) == request.Size {
		slot.Store(number)
	}
	return stream.isRepeated.Load()
}

// getVersion returns the zero value unless the chunks of record may be retained.
func (r *Reader) getVersion(record *meta.Inode) chunkcache.Version {
	if record == nil || record.SharedAppend || record.Size < meta.MinRetainedFileSize {
		return chunkcache.Version{}
	}
	return chunkcache.Version{Incarnation: r.incarnation.ID, Inode: record.Number, ContentRevision: record.GetContentRevision()}
}

// NoteModeChange is part of metacache.Config.OnModeChange. It takes the version at the start of a shared lock, because a view can
// replace the record between the commit that ends the lock and this call.
func (r *Reader) NoteModeChange(n *File, previous, mode metacache.LockMode) {
	switch {
	case mode == previous:
	case previous == metacache.Unlocked && mode == metacache.Shared:
		if n.version = r.getVersion(n.inode.GetRecord()); n.version != (chunkcache.Version{}) {
			r.config.Chunks.Restore(&n.chunks, n.version)
		}
	case mode != metacache.Unlocked:
		n.version = chunkcache.Version{}
	case n.version == chunkcache.Version{}:
		r.DropFile(n)
	default:
		r.dropExtentBlocks(n)
		r.config.Chunks.Retain(&n.chunks, n.version)
		n.version = chunkcache.Version{}
	}
}
