package alloc

import (
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
)

// An allocation skips the free blocks on a slow stripe; see package straggler. They stay free in the bitmap, so the area's next owner
// has them. A skip takes no reserved block, and so never makes a write wait or fail.

const (
	// Each allocated block allows one skipped block, up to maxSkipCredit. That bounds the claims if all free blocks are on slow stripes.
	maxSkipCredit = 4 << 20 / disk.BlockSize
	// surplusDivisor is the inverse of the share of an area that a skip leaves unreserved, for the time of the next claim.
	surplusDivisor = 8
)

// skipSlowBlocks requires mutex, and that blockCount blocks are unreserved. It precedes their allocation.
func (a *Allocator) skipSlowBlocks(blockCount uint64) {
	if a.stripes == nil || blockCount == 0 || a.isShort.Load() || a.demandLimit.Load() < a.volume.AreaBlocks { // Every block of a nearly full volume is needed.
		return
	}
	for a.skipCredit = min(a.skipCredit+blockCount, maxSkipCredit); ; {
		area := a.active[0]
		index := area.findSource(blockCount)
		source := area.free[index]
		end := uint64(a.stripes.FindSlowUnit(int64(source.Block)*disk.BlockSize, int64(min(source.Count, blockCount))*disk.BlockSize)) / disk.BlockSize
		if end == 0 {
			return
		}
		skipped := meta.Run{Block: source.Block, Count: min(end-source.Block, source.Count)}
		if skipped.Count > a.skipCredit || a.freeBlocks-a.reservedBlocks < blockCount+skipped.Count+a.volume.AreaBlocks/surplusDivisor {
			return
		}
		area.removeFreeBlocks(index, skipped.Count)
		metrics.SkippedBytes.Add(float64(skipped.Count * disk.BlockSize))
		a.skipCredit, a.freeBlocks, area.freeBlocks = a.skipCredit-skipped.Count, a.freeBlocks-skipped.Count, area.freeBlocks-skipped.Count
		if area.freeBlocks == 0 {
			a.retireFirstArea()
		}
	}
}
