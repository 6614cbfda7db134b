package replica

import (
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/internal/store/raftlog"
	"github.com/leasefs/leasefs/internal/store/state"
)

const (
	// checkpointBytes of applied entries and their tombstones trigger a checkpoint. From throttledBytes on, apply slows down
	// from maxThrottledRate in bytes/s, and at maxUnsavedBytes it waits. This bounds the unsaved records
	// in memory and the replay after a restart, without a long stall.
	checkpointBytes  = 192 << 20
	throttledBytes   = 240 << 20
	maxUnsavedBytes  = 368 << 20
	maxThrottledRate = 256 << 20
	// checkpointEntryCount applied entries also trigger a checkpoint. Each may take a block of 4 KiB, so under
	// small commits the log's size would otherwise grow with the speed of the disk, and double at a restart.
	checkpointEntryCount = 16 << 10
)

func buildSnapshot(metadata state.Metadata) *raftpb.Snapshot {
	confState := &raftpb.ConfState{}
	for _, member := range metadata.Members {
		if member.IsLearner {
			confState.Learners = append(confState.Learners, member.ID)
		} else {
			confState.Voters = append(confState.Voters, member.ID)
		}
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &metadata.Index, Term: &metadata.Term, ConfState: confState}}
}

func getSnapshotID(snapshot *raftpb.Snapshot) entryID {
	return entryID{snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex()}
}

// appendToLog makes hardState and entries durable, and then records the write in the log high-water mark.
func (replica *Replica) appendToLog(hardState raftlog.HardState, entries []*raftpb.Entry) error {
	err := replica.log.Append(hardState, entries)
	replica.highWaterMark.frameNumber.Store(replica.log.GetFrameNumber())
	return err
}

// resetLog durably replaces the log from id on with a placeholder for the state at id.
func (replica *Replica) resetLog(hardState raftlog.HardState, id entryID) error {
	return replica.appendToLog(hardState, []*raftpb.Entry{{Index: &id.Index, Term: &id.Term}})
}

// checkLogStart fails if entries are missing between the state at stateIndex and the log. Only damage causes that,
// because the log releases no entry before a checkpoint has it.
func checkLogStart(entries []*raftpb.Entry, stateIndex uint64) error {
	if len(entries) == 0 || entries[0].GetIndex() <= stateIndex {
		return nil
	}
	return fmt.Errorf("the log or the state is corrupt: the state ends at index %d, and the log starts at index %d; "+
		"empty the data directory to copy the state from the other replicas", stateIndex, entries[0].GetIndex())
}

// loadStorage initializes the in-memory log from the engine and the entries from its index on.
func (replica *Replica) loadStorage(entries []*raftpb.Entry) error {
	metadata := replica.Engine.GetMetadata()
	replica.storage = catchup.NewStorage()
	replica.clusterID, replica.members = metadata.ClusterID, metadata.Members
	replica.applied = entryID{metadata.Term, metadata.Index}
	replica.lastEntry = replica.applied
	replica.checkpointIndex.Store(metadata.Index)
	if metadata.Index == 0 {
		return nil
	}
	replica.hardState.Term = max(replica.hardState.Term, metadata.Term)
	if err := replica.storage.ApplySnapshot(buildSnapshot(metadata)); err != nil {
		return err
	}
	if !startsAtCheckpoint(entries, metadata) {
		// The state came from a bootstrap, a restore or a snapshot, and the log predates it.
		return replica.resetLog(replica.hardState, replica.applied)
	}
	last := entries[len(entries)-1]
	if replica.lastEntry = (entryID{last.GetTerm(), last.GetIndex()}); last.GetIndex()-metadata.Index != uint64(len(entries)-1) {
		return fmt.Errorf("log has %d entries from index %d to %d; empty the data directory to copy the state from the other replicas", len(entries), metadata.Index, last.GetIndex())
	}
	return replica.storage.Append(entries[1:])
}

func startsAtCheckpoint(entries []*raftpb.Entry, checkpoint state.Metadata) bool {
	return len(entries) > 0 && entries[0].GetTerm() == checkpoint.Term && entries[0].GetIndex() == checkpoint.Index
}

// appendGroup makes a group of messages durable with one write, and then delivers their responses.
func (replica *Replica) appendGroup(messages []*raftpb.Message) error {
	hardState := &replica.loggedState
	var entries []*raftpb.Entry
	var writeDuration time.Duration
	mustWrite := false
	writeLog := func() error {
		if !mustWrite {
			return nil
		}
		start := time.Now()
		err := replica.appendToLog(*hardState, entries)
		writeDuration = time.Since(start)
		logWriteSeconds.Observe(writeDuration.Seconds())
		entries, mustWrite = nil, false
		return err
	}
	for _, message := range messages {
		if message.Term != nil {
			mustWrite = mustWrite || message.GetTerm() != hardState.Term || message.GetVote() != hardState.Vote
			hardState.Term, hardState.Vote = message.GetTerm(), message.GetVote()
		}
		if message.Snapshot != nil {
			if err := writeLog(); err != nil {
				return err
			}
			if err := replica.installSnapshot(message.Snapshot, *hardState); err != nil {
				return fmt.Errorf("install snapshot: %w", err)
			}
		}
		// Raft reads entries from storage only after the response below marks them stable.
		if err := replica.storage.Append(message.Entries); err != nil {
			return err
		}
		entries, mustWrite = append(entries, message.Entries...), mustWrite || len(message.Entries) > 0
		hardState.Commit = max(hardState.Commit, message.GetCommit())
	}
	if err := writeLog(); err != nil {
		return fmt.Errorf("append to the Raft log: %w", err)
	}
	// A leader applies here, unless it is about to write the next entry. A follower must not recurse.
	replica.mutex.Lock()
	if writeDuration != 0 {
		replica.meter.LogWrites.AddSample(writeDuration)
	}
	mayBlock := replica.isLeader() && len(replica.queued) == 0 && len(replica.appendQueue.messages) == 0
	replica.mutex.Unlock()
	replica.driveRaftAndWork(mayBlock, func() {
		replica.stableIndex, _ = replica.storage.LastIndex() // never fails
		replica.stalledTicks, replica.logWriteTicks, replica.appendQueue.isClaimed = 0, 0, false
		for _, message := range messages {
			replica.deliverResponses(message)
		}
	})
	return nil
}

func (replica *Replica) runCheckpointer() error {
	ticker := time.NewTicker(replica.config.CheckpointInterval)
	defer ticker.Stop()
	for {
		select {
		case <-replica.ctx.Done():
			return nil
		case <-ticker.C:
		case <-replica.checkpointRequests:
		}
		start, savedBytes := time.Now(), replica.uncheckpointedBytes.Load()
		if savedBytes == 0 && !replica.hasUnsavedMembers() && !replica.Engine.IsCacheOverBudget() {
			continue
		}
		index, err := replica.Engine.WriteCheckpoint(state.CheckpointHooks{
			ReportDurable: func() { replica.uncheckpointedBytes.Add(-savedBytes) },
			HasTime: func() bool {
				return replica.uncheckpointedBytes.Load() < checkpointBytes*3/4 && time.Since(start) < replica.config.CheckpointInterval/2 &&
					replica.ctx.Err() == nil && !replica.hasUnsavedMembers()
			},
		})
		if err != nil {
			return fmt.Errorf("write checkpoint: %w", err)
		}
		checkpointSeconds.Observe(time.Since(start).Seconds())
		replica.checkpointIndex.Store(index)
		// Requests that arrived meanwhile counted the bytes that are now saved.
		select {
		case <-replica.checkpointRequests:
		default:
		}
		// The replicas reach checkpointBytes together; a random interval keeps them apart otherwise.
		ticker.Reset(replica.config.CheckpointInterval - rand.N(replica.config.CheckpointInterval/4))
		if err := replica.trimLog(index); err != nil {
			return err
		}
	}
}
