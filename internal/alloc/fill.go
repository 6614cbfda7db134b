package alloc

import (
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	// maxFillDemand is the demand, 80 MB/s, from which writes are large enough to allocate their own holes.
	maxFillDemand = 1024
	// fillBlocks is the size of one write of zeros, and the number of stored free blocks below which it starts.
	fillBlocks = 256
	// fillCheckBlocks are allocated between two checks whether a fill is due: a quarter of the smallest area.
	fillCheckBlocks = 16
)

var zeros = make([]byte, fillBlocks*disk.BlockSize)

// holeFiller is the state of the goroutine that writes zeros to a sparse disk file just ahead of the
// allocations, and so at their rate. A synchronous write into a hole also has to save the host file
// system's extent tree, which one large write does for many small ones.
//
// Zeros never overwrite data: run is chosen among the free blocks, an allocation that overlaps it
// waits for done, and its area is not released meanwhile.
type holeFiller struct {
	isRunning       bool
	uncheckedBlocks uint64
	// holeFreeRun is the result of the last search for a hole.
	holeFreeRun meta.Run
	// run is being written until done is closed.
	run  meta.Run
	done chan struct{}
}

// findFirstHole returns a block below which no free block of area is a hole. It requires mutex, and
// releases it during a search, which can traverse the whole disk file.
func (a *Allocator) findFirstHole(area *ownedArea) uint64 {
	known, start, end := &a.filler.holeFreeRun, area.free[0].Block, area.free[len(area.free)-1].GetEnd()
	if start < known.Block || end > known.GetEnd() {
		a.mutex.Unlock()
		hole := uint64(a.incarnation.Writer.FindHole(int64(start)*disk.BlockSize)) / disk.BlockSize
		a.mutex.Lock()
		*known = meta.Run{Block: start, Count: hole - start}
	}
	return known.GetEnd()
}

// advanceFill requires mutex. Unless filled is nil, the allocated runs must not be written before it is closed.
func (a *Allocator) advanceFill(allocated []meta.Run) (filled <-chan struct{}) {
	f := &a.filler
	for _, run := range allocated {
		f.uncheckedBlocks += run.Count
		if run.Block < f.run.GetEnd() && f.run.Block < run.GetEnd() {
			filled = f.done
		}
	}
	if !f.isRunning && f.uncheckedBlocks >= fillCheckBlocks {
		f.uncheckedBlocks = 0
		if area, _ := a.findRunToFill(); area != nil {
			f.isRunning = true
			go a.fillHoles()
		}
	}
	return filled
}

func (a *Allocator) fillHoles() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	f := &a.filler
	for area, run := a.findRunToFill(); area != nil; area, run = a.findRunToFill() {
		if area.firstHole == 0 {
			area.firstHole = a.findFirstHole(area)
			continue
		}
		f.run, f.done, area.firstHole = run, make(chan struct{}), run.GetEnd()
		area.unfinishedBlocks += run.Count
		a.mutex.Unlock()
		// After an error the blocks stay holes, and the write of their data reports a lasting cause.
		_ = a.incarnation.WriteData(int64(run.Block)*disk.BlockSize, [][]byte{zeros[:run.Count*disk.BlockSize]})
		a.mutex.Lock()
		close(f.done)
		a.finishRunAllocation(run)
	}
	f.isRunning = false
}

// findRunToFill requires mutex. It returns a nil area if no fill is due.
func (a *Allocator) findRunToFill() (*ownedArea, meta.Run) {
	if a.demand.add(a.incarnation.Now(), 0) >= maxFillDemand {
		return nil, meta.Run{}
	}
	var storedBlocks uint64
	for _, area := range a.active {
		for _, run := range area.free {
			hole := min(max(run.Block, area.firstHole), run.GetEnd())
			if storedBlocks += hole - run.Block; storedBlocks >= fillBlocks {
				return nil, meta.Run{}
			} else if hole < run.GetEnd() {
				return area, meta.Run{Block: hole, Count: min(run.GetEnd()-hole, fillBlocks)}
			}
		}
	}
	return nil, meta.Run{}
}
