package replica

import (
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/state"
)

// Below both of these, executing the waiting requests takes less time than waking the speculator.
const (
	minSpeculatedCount = 3
	minSpeculatedBytes = 4 << 10
)

// speculationState lets the leader execute its entries while they are replicated, so that a commit only has to
// publish the result. It only schedules that work: state.Engine decides which results are valid.
type speculationState struct {
	speculator *mailbox[*batch]
	// unexecuted is in log order. claimed has left it for the speculator, or is nil.
	unexecuted []*batch
	claimed    *batch
	// executedIndex is the last entry that the speculator has executed, or 0.
	executedIndex uint64
}

// findBatch returns nil unless entry has unfinished proposals of this replica. The caller holds mutex.
func (replica *Replica) findBatch(entry *raftpb.Entry) *batch {
	if entry.GetType() != raftpb.EntryNormal || len(entry.Data) <= batchIDSize {
		return nil
	}
	return replica.batches[binary.LittleEndian.Uint64(entry.Data)]
}

// bindBatches follows the append of entries to the leader's log. The caller holds mutex.
func (replica *Replica) bindBatches(entries []*raftpb.Entry) {
	for _, entry := range entries {
		own := replica.findBatch(entry)
		if own == nil {
			continue
		}
		own.entry = state.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Commands: entry.Data[batchIDSize:], Results: make([]*state.Result, len(own.proposals))}
		for position, proposal := range own.proposals {
			own.entry.Results[position] = &proposal.Result
		}
		replica.unexecuted = append(replica.unexecuted, own)
	}
}

// claimApplyGroup leaves the entries that the speculator is about to execute, even if they are committed. It follows
// claimSpeculation. The caller holds mutex.
func (replica *Replica) claimApplyGroup() (group claimedGroup) {
	limit := uint64(math.MaxUint64)
	if replica.claimed != nil {
		limit = replica.claimed.entry.Index - 1
	}
	if isApplyDue := replica.isLeader() || replica.isApplyDue || replica.applyQueue.bytes > lazyApplyBytes; isApplyDue {
		group = replica.applyQueue.claimUpTo(limit)
	}
	if len(group.messages) > 0 {
		lastIndex := getLastIndex(group.messages[len(group.messages)-1])
		replica.unexecuted = slices.DeleteFunc(replica.unexecuted, func(waiting *batch) bool { return waiting.entry.Index <= lastIndex })
		group.isSmall = group.isSmall || lastIndex <= replica.executedIndex
	}
	return group
}

// claimSpeculation returns the batch that the caller must pass to the speculator, or nil. The caller holds mutex.
func (replica *Replica) claimSpeculation() *batch {
	if replica.claimed != nil || len(replica.unexecuted) == 0 || replica.unexecuted[0].entry.Index != max(replica.executedIndex, replica.applied.Index)+1 {
		return nil
	}
	count, size := 0, 0
	for _, waiting := range replica.unexecuted {
		count, size = count+len(waiting.proposals), size+len(waiting.entry.Commands)
	}
	if count >= minSpeculatedCount || size >= minSpeculatedBytes {
		replica.claimed = replica.unexecuted[0]
		replica.unexecuted = slices.Delete(replica.unexecuted, 0, 1)
	}
	return replica.claimed
}

func (replica *Replica) runSpeculator() error {
	for claimed := replica.speculator.receiveTask(replica.ctx); claimed != nil; claimed = replica.speculator.receiveTask(replica.ctx) {
		replica.speculateBatch(claimed)
		// This goroutine limits the store's rate. The step that commits or applies claimed builds and sends the next entry.
		replica.runRaftStep(stepOptions{}, func() { replica.claimed = nil })
	}
	return nil
}

func (replica *Replica) speculateBatch(claimed *batch) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	if replica.batches[claimed.id] == nil {
		return
	}
	claimed.isExecuting = true
	replica.mutex.Unlock()
	isExecuted := replica.Engine.Speculate(claimed.entry)
	replica.mutex.Lock()
	claimed.isExecuting, replica.executedIndex = false, 0
	switch isCurrent := replica.isLeader() && replica.hardState.Term == claimed.entry.Term; {
	case isCurrent && isExecuted:
		replica.executedIndex = claimed.entry.Index
		speculatedWrites.Add(float64(len(claimed.entry.Results)))
	case !isCurrent && replica.batches[claimed.id] != nil: // failProposals has skipped it.
		rejectProposals(replica.takeBatch(claimed), rpctypes.ErrGRPCTimeoutDueToLeaderFail)
	}
}
