package alloc

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// Deletions of old files change a few bits in each of many bitmaps, so the cost of frees is the number of bitmap writes. A sweep
// applies all frees up to one bound in order of their blocks, and so writes each bitmap once however long the log is. A higher rate
// of deletions only puts more frees into each write.
//
// Each transaction of a sweep advances meta.MergeState.FreeCursor, so no free is applied twice. A sweep can therefore span
// many passes, each of which also merges the allocations and releases areas.
const (
	// maxBitmapsPerPass takes about a second.
	maxBitmapsPerPass = 8192
	// maxWindowRuns bounds the memory of a sweep. A longer log is scanned again for each window of blocks.
	maxWindowRuns = 1 << 21
	// maxKeysPerDeletion bounds the time for which the store applies nothing else.
	maxKeysPerDeletion = 1 << 14
	// The next sweep starts freeDelayPerBitmap after the last one for each bitmap that it wrote, up to maxFreeDelay.
	freeDelayPerBitmap = time.Millisecond
	maxFreeDelay       = 5 * time.Second
)

// freeSweep is the merger's memory of the sweep up to bound.
type freeSweep struct {
	bound int64
	// startedAt is a boot time.
	startedAt        time.Duration
	bitmapWriteCount int
	window           freeWindow
}

// getNextStart returns the boot time before which no further frees are merged.
func (s *freeSweep) getNextStart() time.Duration {
	return s.startedAt + min(time.Duration(s.bitmapWriteCount)*freeDelayPerBitmap, maxFreeDelay)
}

// freeWindow is the result of one scan of the free log. The records up to the bound never change.
type freeWindow struct {
	// runs has the unapplied frees before endBlock in ascending order. endBlock starts an area, or is math.MaxUint64.
	runs     []meta.Run
	endBlock uint64
	// keys has all records up to the bound.
	keys          []meta.LogSpans
	hasLaterFrees bool
}

func compareRuns(x, y meta.Run) int { return cmp.Compare(x.Block, y.Block) }

// discardBefore removes the runs before block.
func (w *freeWindow) discardBefore(block uint64) {
	index, _ := slices.BinarySearchFunc(w.runs, meta.Run{Block: block}, compareRuns)
	w.runs = w.runs[index:]
}

// halve keeps the lower half of the runs, and the rest of the last area in it.
func (w *freeWindow) halve(volume meta.Volume) {
	slices.SortFunc(w.runs, compareRuns)
	w.endBlock = volume.GetFirstBlock(volume.GetArea(w.runs[len(w.runs)/2].Block) + 1)
	index, _ := slices.BinarySearchFunc(w.runs, meta.Run{Block: w.endBlock}, compareRuns)
	w.runs = w.runs[:index]
}

// scanWindow returns the window that starts at firstBlock.
func (m *merge) scanWindow(ctx context.Context, firstBlock uint64) (freeWindow, error) {
	window, keyCount := freeWindow{endBlock: math.MaxUint64}, 0
	for pair, err := range m.client.Scan(ctx, kv.Prefix(meta.ClassFreeLog.Key())) {
		if err != nil {
			return freeWindow{}, err
		} else if pair.ModRevision > m.state.FreeBound {
			window.hasLaterFrees = true
			continue
		}
		runs, err := m.volume.DecodeRuns(pair)
		if err != nil {
			return freeWindow{}, err
		}
		for _, run := range runs {
			if run.Block >= firstBlock && run.Block < window.endBlock {
				window.runs = append(window.runs, run)
			}
		}
		if len(window.runs) >= m.limits.windowRuns {
			window.halve(m.volume)
		}
		if keyCount%maxKeysPerDeletion == 0 {
			window.keys = append(window.keys, meta.LogSpans{})
		}
		window.keys[len(window.keys)-1].Add(pair.Key)
		keyCount++
	}
	slices.SortFunc(window.runs, compareRuns)
	return window, nil
}

// sweepFrees continues sweep, and deletes its records at the end. isFinished means that the log is empty up to the bound.
//
// A state without a cursor is from an older release or a repair. Any of its frees may be applied already, so all of them are applied
// again before an allocation is merged.
func (m *merge) sweepFrees(ctx context.Context, sweep *freeSweep) (isFinished, hasLaterFrees bool, err error) {
	window, hasCursor := sweep.window, m.state.FreeCursor != 0
	sweep.window = freeWindow{}
	window.discardBefore(m.state.FreeCursor) // Another merger may have advanced the cursor.
	for firstCount := sweep.bitmapWriteCount; len(window.runs) > 0 || window.endBlock != math.MaxUint64; {
		if hasCursor && sweep.bitmapWriteCount-firstCount >= m.limits.bitmapsPerPass {
			sweep.window = window
			return false, false, nil
		} else if len(window.runs) == 0 {
			if window, err = m.scanWindow(ctx, max(window.endBlock, m.state.FreeCursor)); err != nil {
				return false, false, err
			}
			continue
		}
		var areas []uint64
		runsByArea := map[uint64][]meta.Run{}
		for areaLimit := m.countAreasPerOperation(); len(areas) < areaLimit && len(window.runs) > 0; {
			area, runs := m.volume.GetArea(window.runs[0].Block), window.runs
			window.discardBefore(m.volume.GetFirstBlock(area + 1))
			areas, runsByArea[area] = append(areas, area), runs[:len(runs)-len(window.runs)]
		}
		if hasCursor {
			m.state.FreeCursor = m.volume.GetFirstBlock(areas[len(areas)-1] + 1)
		}
		sweep.bitmapWriteCount += len(areas)
		if err := m.applyRuns(ctx, areas, runsByArea, false); err != nil {
			return false, false, err
		}
	}
	for _, keys := range window.keys {
		if err := m.deleteRecords(keys); err != nil {
			return false, false, err
		}
	}
	return true, window.hasLaterFrees, nil
}
