package alloc

import (
	"time"

	"github.com/leasefs/leasefs/internal/disk"
)

// OwnsBlock reports whether the area with the byte at offset has been this incarnation's for at least duration.
func (a *Allocator) OwnsBlock(offset int64, duration time.Duration) bool {
	block := uint64(offset / disk.BlockSize)
	if block < a.volume.GetFirstBlock(0) {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	area := a.areas[a.volume.GetArea(block)]
	return area != nil && a.incarnation.Now()-area.claimedAt >= duration
}
