package alloc

import (
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// An allocation within these limits is logged inline. A larger one gets its own record, so that it counts
// in the volume's usage from the next merge.
const (
	maxInlineRuns   = 4
	maxInlineBlocks = 256
)

// LogAllocated logs the chunks that the operation makes referenced.
func (a *Allocator) LogAllocated(operation *kv.Operation, chunks []meta.Chunk) {
	runs, blockCount := a.appendRuns(make([]meta.Run, 0, maxInlineRuns), chunks)
	if len(runs) > maxInlineRuns || blockCount > maxInlineBlocks {
		operation.Put(a.incarnation.NewLogKey(meta.ClassAllocationLog), meta.EncodeRuns(runs))
		return
	}
	for _, run := range runs {
		meta.LogAllocationInline(operation, run)
	}
}

// LogFreed logs the chunks that the operation makes unreferenced.
func (a *Allocator) LogFreed(operation *kv.Operation, chunks []meta.Chunk) {
	if runs, _ := a.appendRuns(nil, chunks); len(runs) > 0 {
		operation.Put(a.incarnation.NewLogKey(meta.ClassFreeLog), meta.EncodeRuns(runs))
	}
}

// appendRuns appends the runs of chunks, and joins adjacent ones in the same area.
func (a *Allocator) appendRuns(runs []meta.Run, chunks []meta.Chunk) (extended []meta.Run, blockCount uint64) {
	for _, chunk := range chunks {
		for _, run := range chunk.Runs {
			blockCount += run.Count
			if last := len(runs) - 1; last >= 0 && runs[last].GetEnd() == run.Block && a.volume.GetArea(runs[last].Block) == a.volume.GetArea(run.Block) {
				runs[last].Count += run.Count
			} else {
				runs = append(runs, run)
			}
		}
	}
	return runs, blockCount
}
