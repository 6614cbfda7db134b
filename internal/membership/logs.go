package membership

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// tombstoneSequence is the sequence number of the log records that are written with a tombstone.
const tombstoneSequence = math.MaxUint64

// logSequences has the last sequence number of each class of log records.
type logSequences struct {
	mutex   sync.Mutex
	byClass map[meta.Class]uint64
}

// NewLogKey returns the key of the incarnation's next log record. Each class has consecutive sequence numbers.
func (i *Incarnation) NewLogKey(class meta.Class) string {
	i.logSequences.mutex.Lock()
	defer i.logSequences.mutex.Unlock()
	i.logSequences.byClass[class]++
	return class.Key(i.ID, i.logSequences.byClass[class])
}

func (i *Incarnation) startLogs() {
	i.logSequences.byClass = map[meta.Class]uint64{}
	i.Committer.CheckInlineLog = i.volume.CheckInlineLog
	i.Committer.SetInlineLogCombiner(meta.CombineInlineLogs)
	i.Committer.PlanSpill = func(operation *kv.Operation, entries []byte) {
		var log meta.InlineLog
		_ = log.AddEntries(entries) // They have passed CheckInlineLog.
		log.PlanSpill(operation, i.NewLogKey)
	}
}

// planFinalSpill adds the spill of a member's inline logs, and the condition that it commits no further batch.
// It adds nothing if the incarnation is no member.
func planFinalSpill(ctx context.Context, client *kv.Client, operation *kv.Operation, id uint64) (isMember bool, err error) {
	sequenceKeys := kv.Prefix(meta.ClassSequence.Key(id))
	snapshot, err := client.ReadAlone(ctx, kv.Get(meta.ClassMember.Key(id)), kv.Query{Span: sequenceKeys})
	if err != nil || !snapshot.Results[0].GetFirst().Exists() {
		return false, err
	}
	log, corruptKeys := meta.DecodeInlineLogs(snapshot.Results[1].Pairs)
	if len(corruptKeys) > 0 {
		// Allocations may be missing. This record does not decode, so no area is reused until a repair.
		operation.Put(meta.ClassAllocationLog.Key(id, tombstoneSequence-1), fmt.Appendf([]byte{0, 0}, "%q", corruptKeys))
	}
	if !hook.IsSet(hook.SkipFinalSpill) {
		log.PlanSpill(operation, func(class meta.Class) string { return class.Key(id, tombstoneSequence) })
	}
	operation.RequireNoneNewer(sequenceKeys, snapshot.Revision)
	if len(log.Allocations)+len(log.Orphans)+len(log.UsageChanges)+len(corruptKeys) > 0 {
		operation.DeleteSpan(sequenceKeys)
	}
	return true, nil
}
