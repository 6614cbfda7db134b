package replica

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/prefetch"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/wait"
)

// Queued messages are merged up to these sizes, so that they share the copies of tree nodes. The leader's
// limit is lower, because the first response waits for the last command.
const (
	maxLeaderApplyBytes   = 256 << 10
	maxFollowerApplyBytes = 2 << 20
)

// maxInlineResponses is how many clients the goroutine that has executed their requests answers itself. A larger group
// means that apply is busy, and the next one would wait for the socket writes.
const maxInlineResponses = 2

func (replica *Replica) applyGroup(messages []*raftpb.Message) error {
	hook.Pause(hook.BeforeStoreApply)
	limitBytes := maxFollowerApplyBytes
	if replica.GetStatus().Serving {
		limitBytes = maxLeaderApplyBytes
	}
	for len(messages) > 0 {
		var merged *raftpb.Message
		merged, messages = mergeMessages(messages, limitBytes)
		replica.throttleApply(merged)
		if err := replica.applyMessage(merged, len(messages) == 0); err != nil {
			return err
		}
	}
	return nil
}

// mergeMessages concatenates the entries and responses of the first messages, until they have limitBytes.
func mergeMessages(messages []*raftpb.Message, limitBytes int) (merged *raftpb.Message, remaining []*raftpb.Message) {
	if len(messages) == 1 {
		return messages[0], nil
	}
	merged = &raftpb.Message{}
	for size := 0; len(messages) > 0 && size < limitBytes; messages = messages[1:] {
		merged.Entries, merged.Responses = append(merged.Entries, messages[0].Entries...), append(merged.Responses, messages[0].Responses...)
		size += countEntryBytes(messages[0])
	}
	return merged, messages
}

// throttleApply delays message while checkpoints lag, at a rate that falls with the remaining room.
func (replica *Replica) throttleApply(message *raftpb.Message) {
	if replica.uncheckpointedBytes.Load() <= throttledBytes {
		return
	}
	for start, size := time.Now(), float64(countEntryBytes(message)); replica.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		room := float64(maxUnsavedBytes-replica.uncheckpointedBytes.Load()) / (maxUnsavedBytes - throttledBytes)
		if room >= 1 || time.Since(start).Seconds()*maxThrottledRate*room >= size {
			return
		}
		signalChannel(replica.checkpointRequests)
	}
}

func (replica *Replica) applyMessage(message *raftpb.Message, endsGroup bool) error {
	start := time.Now()
	entries := make([]state.Entry, len(message.Entries))
	changes := map[int]*raftpb.ConfChange{}
	for index, committed := range message.Entries {
		entries[index] = state.Entry{Index: committed.GetIndex(), Term: committed.GetTerm()}
		if committed.GetType() == raftpb.EntryConfChange {
			var err error
			if changes[index], entries[index].Members, err = decodeMemberChange(committed); err != nil {
				return err
			}
		} else if len(committed.Data) > batchIDSize {
			entries[index].Commands = committed.Data[batchIDSize:]
		}
	}
	proposals, isExecuted := replica.attachProposals(message.Entries, entries)
	for _, proposal := range proposals {
		prefetch.Object(proposal)
	}
	if err := replica.Engine.Apply(entries); err != nil {
		rejectProposals(proposals, rpctypes.ErrGRPCStopped)
		return err
	}
	for _, proposal := range proposals {
		prefetch.Slice(proposal.Response)
	}
	outcomes := encodeOutcomes(entries)
	if len(proposals) > maxInlineResponses && !isExecuted {
		defer func() { go func() { flushResponses(finishProposals(proposals)) }() }()
	} else {
		defer flushResponses(finishProposals(proposals)) // the socket writes overlap the next apply
	}
	applySeconds.Observe(time.Since(start).Seconds())
	last := entries[len(entries)-1]
	unsavedBytes := replica.uncheckpointedBytes.Add(int64(countEntryBytes(message)) + replica.Engine.TakeTombstoneBytes())
	if unsavedBytes > checkpointBytes || last.Index > replica.checkpointIndex.Load()+checkpointEntryCount {
		signalChannel(replica.checkpointRequests)
	}
	replica.driveRaft(func() {
		replica.applyQueue.isClaimed = !endsGroup
		replica.queueOutcomes(outcomes)
		replica.advanceApplied(entryID{last.Term, last.Index})
		for index, entry := range entries {
			// Raft has already taken the configuration of a later snapshot.
			if change := changes[index]; change != nil && entry.Index > replica.restoredIndex {
				replica.membersIndex.Store(entry.Index)
				replica.applyMemberChange(change, entry.Members)
			}
		}
		if replica.leaseExpiry.Load() == 0 {
			replica.updateLease()
		}
		replica.deliverResponses(message)
	})
	return nil
}

// attachProposals sets the Results of the entries that this replica proposed. isExecuted means that the speculator has run all.
func (replica *Replica) attachProposals(committed []*raftpb.Entry, entries []state.Entry) (proposals []*Proposal, isExecuted bool) {
	replica.mutex.Lock()
	defer replica.mutex.Unlock()
	for index := range entries {
		entries[index].Outcomes = replica.takeOutcomes(entryID{entries[index].Term, entries[index].Index})
		if own := replica.findBatch(committed[index]); own != nil {
			replica.noteAppliedBatch(wait.GetMonotonicTime()-own.queuedAt, len(committed[index].Data)+entryOverheadBytes)
			entries[index].Results, proposals = own.entry.Results, append(proposals, replica.takeBatch(own)...)
		}
	}
	return proposals, entries[len(entries)-1].Index <= replica.executedIndex
}

// advanceApplied records that the engine reflects id. The caller holds mutex.
func (replica *Replica) advanceApplied(id entryID) {
	if id.Index <= replica.applied.Index {
		return
	}
	replica.applied = id
	replica.publishStatus()
}
