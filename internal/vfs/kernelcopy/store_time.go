package kernelcopy

import (
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

// A store to a mapping sends no request, so the kernel's side reports it. That must not wait for the inode's Mutex, so
// its time stays with the pages until a writeback or an explicit time.

// NoteStores gives the stores so far the modification time now.
func (n *File) NoteStores(now int64) {
	if pages := n.pages.Load(); pages != nil {
		monotonic.RaiseTo(&pages.storeTime, now)
	}
}

// HasStoreTime reports whether the record lacks the time of NoteStores.
func (n *File) HasStoreTime() bool {
	pages := n.pages.Load()
	return pages != nil && pages.storeTime.Load() != 0 && n.inode.GetMode() == metacache.Exclusive
}

// MoveStoreTime requires the inode's Mutex and HasStoreTime. record is that of the write buffer.
func (n *File) MoveStoreTime(record *meta.Inode) {
	advanceToStore(&record.ModifyTime, &record.ChangeTime, n.pages.Load().storeTime.Swap(0))
}

// advanceToStore keeps the time of a later write, but replaces one that was set to the future. storeTime may be 0.
func advanceToStore(modifyTime, changeTime *int64, storeTime int64) {
	if storeTime != 0 && (*modifyTime < storeTime || *modifyTime > *changeTime) {
		*modifyTime, *changeTime = storeTime, max(*changeTime, storeTime)
	}
}
