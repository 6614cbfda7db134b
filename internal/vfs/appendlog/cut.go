package appendlog

import (
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// PlanAppendCut adds the removal of all but the first keptBytes of appends, and returns the chunks that it frees. The
// append that it rewrites gets the highest revision, and so stays the last.
func PlanAppendCut(operation *kv.Operation, appends []meta.Append, keptBytes uint64) (freed []meta.Chunk) {
	// The keys of an incarnation are in commit order, so one span covers its removed appends.
	hasSpan := map[uint64]bool{}
	for _, appended := range appends {
		if length := appended.CountBytes(); keptBytes > 0 && length <= keptBytes {
			keptBytes -= length
			continue
		}
		kept := meta.Append{Time: appended.Time}
		for _, chunk := range appended.Chunks {
			if keptBytes == 0 {
				freed = append(freed, chunk)
				continue
			}
			chunk.ValidLength = uint32(min(uint64(chunk.ValidLength), keptBytes))
			kept.Chunks, keptBytes = append(kept.Chunks, chunk), keptBytes-uint64(chunk.ValidLength)
		}
		if appender := meta.GetKeyNumber(appended.Key, 1); len(kept.Chunks) > 0 {
			operation.Put(appended.Key, kept.Encode())
		} else if !hasSpan[appender] {
			hasSpan[appender] = true
			operation.DeleteSpan(kv.Span{Start: appended.Key, End: meta.ClassAppend.Key(meta.GetKeyNumber(appended.Key, 0), appender+1)})
		}
	}
	return freed
}
