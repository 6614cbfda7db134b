package alloc

import (
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// maxFillDemand is the demand, 80 MB/s, from which writes are large enough to allocate their own holes.
	maxFillDemand = 1024
	fillBlocks    = 512
)

var zeros = make([]byte, fillBlocks*disk.BlockSize)

// fillHoles writes zeros to the free blocks of an area that is not active yet, from its first hole on.
// A synchronous write into a hole of a sparse disk file also has to save the host file system's
// extent tree, and excludes all other writers meanwhile.
func (a *Allocator) fillHoles(area *ownedArea) error {
	writer, start := a.incarnation.Writer, area.free[0].Block
	if known := a.holeFreeRun.Load(); known != nil && known.Block <= start && area.free[len(area.free)-1].GetEnd() <= known.GetEnd() {
		return nil
	}
	hole := uint64(writer.FindHole(int64(start)*disk.BlockSize)) / disk.BlockSize
	a.holeFreeRun.Store(&meta.Run{Block: start, Count: hole - start})
	for _, run := range area.free {
		for block := max(run.Block, hole); block < run.GetEnd(); block += fillBlocks {
			if err := writer.Write(int64(block)*disk.BlockSize, [][]byte{zeros[:min(run.GetEnd()-block, fillBlocks)*disk.BlockSize]}); err != nil {
				return err
			}
		}
	}
	return nil
}
