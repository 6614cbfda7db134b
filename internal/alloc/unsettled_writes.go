package alloc

import (
	"log/slog"

	"github.com/leasefs/leasefs/internal/meta"
)

// KeepAreas follows a failed write to the allocated run that can still reach the disk. The areas of run stay with this
// incarnation, which hands out each block only once, so no other data is stored there.
func (a *Allocator) KeepAreas(run meta.Run) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index := a.volume.GetArea(run.Block); index <= a.volume.GetArea(run.GetEnd()-1); index++ {
		if area := a.areas[index]; !area.isKept {
			area.isKept = true
			slog.Warn("a failed write can still reach the disk, so freed blocks of its area are not reused before the next reload or mount", "area", index)
		}
	}
}
