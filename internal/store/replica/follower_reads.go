package replica

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/store/followerread"
	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/store/wire"
	"github.com/leasefs/leasefs/internal/wait"
)

// followerReadMessage is a type that Raft ignores when it has no entries, as a replica without follower reads must.
// To the leader, its Context is a Request. From the leader, it has the commit index, a Grant or no Context, and
// Reject while hidden commands keep the commit index back.
const followerReadMessage = raftpb.MsgReadIndexResp

// followerReads connects package followerread to Raft. This file has the follower's side.
//
// Lock order: Replica.mutex, mutex, then that of Config.ReadLeases. Readers take only mutex.
type followerReads struct {
	// applyParser belongs to the goroutine that has claimed applyQueue.
	applyParser wire.Parser

	mutex      sync.Mutex
	isStopping bool

	leader  followerread.Leader
	notices map[uint64]commitNotice

	follower           followerread.Follower
	term, appliedIndex uint64
	isCommitWithheld   bool
	parser             wire.Parser
	pendingWrites      []pendingWrite
	// changed is closed when a waiting read should look again. It is nil if none waits.
	changed chan struct{}
}

// pendingWrite is a command on whose keys no read lease is granted until index is applied.
type pendingWrite struct {
	index uint64
	keys  *readlease.KeySet
}

func (reads *followerReads) wakeReaders() {
	if reads.changed != nil {
		close(reads.changed)
		reads.changed = nil
	}
}

func (reads *followerReads) endWrites(table *readlease.Table, lastIndex uint64) {
	count := 0
	for ; count < len(reads.pendingWrites) && reads.pendingWrites[count].index <= lastIndex; count++ {
		table.EndWrite(reads.pendingWrites[count].keys)
	}
	reads.pendingWrites = slices.Delete(reads.pendingWrites, 0, count)
}

// blockEntries precedes the dispatch of ready's messages. The caller holds Replica.mutex.
func (replica *Replica) blockEntries(ready *raft.Ready) {
	reads, table := replica.followerReads, replica.config.ReadLeases
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	if reads.term != replica.hardState.Term || !raft.IsEmptySnap(ready.Snapshot) {
		reads.term, reads.follower = replica.hardState.Term, followerread.Follower{Session: followerread.SessionID(rand.Uint64())}
		reads.endWrites(table, math.MaxUint64)
		reads.wakeReaders()
	}
	if replica.isLeader() || hook.IsSet(hook.SkipFollowerBlocking) {
		return
	}
	for _, entry := range ready.Entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.Data) <= batchIDSize {
			continue
		}
		for position, request := range state.ListRequests(&reads.parser, entry.Data[batchIDSize:]) {
			var leaseDelay time.Duration
			if request != state.RevocationRequest { // It deletes no key that can have a read lease.
				keys := &readlease.KeySet{}
				keys.AddWrites(request)
				leaseDelay, reads.pendingWrites = table.BeginWrite(0, request.Holder, keys), append(reads.pendingWrites, pendingWrite{entry.GetIndex(), keys})
			}
			id := followerread.CommandID{Index: entry.GetIndex(), Position: position}
			reads.follower.BlockCommand(wait.GetBootTime(), id, request, leaseDelay)
			reads.follower.ReportFormerHolders(id, table.FindFormerHolders(request.Holder, []byte(request.HolderQueries)))
		}
	}
}

// unblockEntries follows each change of the applied index. The caller holds Replica.mutex.
func (replica *Replica) unblockEntries() {
	reads := replica.followerReads
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	reads.appliedIndex = replica.applied.Index
	reads.follower.UnblockEntries(reads.appliedIndex)
	reads.endWrites(replica.config.ReadLeases, reads.appliedIndex)
	reads.wakeReaders()
}

// extendMessage adds the protocol to an outgoing message, and reports whether to send it. The caller holds Replica.mutex.
func (replica *Replica) extendMessage(link *peerLink, message *raftpb.Message) bool {
	reads := replica.followerReads
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	switch now := wait.GetBootTime(); message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		message.Commit = new(reads.leader.GetRevealedIndex(now, message.GetCommit()))
	case raftpb.MsgAppResp:
		message.Context = reads.follower.BuildAcknowledgement(now).Encode()
	case raftpb.MsgHeartbeatResp:
		if len(message.Context) == 0 {
			return false // It answers a commit notice.
		} else if replica.trusted && !reads.isStopping {
			replica.queueMessage(link, replica.buildFollowerReadMessage(message.GetTo(), followerread.Encode(followerread.Request{Session: reads.follower.Session, SentAt: now})))
		}
	default:
	}
	return true
}

func (replica *Replica) buildFollowerReadMessage(to uint64, payload []byte) *raftpb.Message {
	return &raftpb.Message{Type: followerReadMessage.Enum(), From: new(replica.id), To: &to, Term: new(replica.hardState.Term), Context: payload}
}

// interceptMessage takes the protocol from an incoming message, and reports whether Raft must step it. The caller
// holds Replica.mutex.
func (replica *Replica) interceptMessage(message *raftpb.Message) bool {
	reads := replica.followerReads
	reads.mutex.Lock()
	defer reads.mutex.Unlock()
	var err error
	switch kind := message.GetType(); {
	case message.GetTerm() != replica.hardState.Term:
	case kind == raftpb.MsgAppResp && replica.isLeader() && !message.GetReject() && len(message.Context) > 0:
		err = reads.handleAcknowledgement(message)
	case kind == followerReadMessage && replica.isLeader():
		err = replica.handleLeaseRequest(message)
	case kind == followerReadMessage && message.GetFrom() == replica.leader:
		err = replica.handleCommitNotice(message)
	}
	if err != nil {
		slog.Warn("follower read message ignored", "type", message.GetType(), "error", err)
	}
	return message.GetType() != followerReadMessage
}

func (replica *Replica) handleCommitNotice(message *raftpb.Message) error {
	reads := replica.followerReads
	if reads.isCommitWithheld = message.GetReject(); reads.isCommitWithheld {
		reads.wakeReaders()
	}
	if len(message.Context) > 0 {
		grant, _, err := followerread.Decode[followerread.Grant](message.Context)
		if err != nil {
			return err
		} else if hook.IsSet(hook.SkipFollowerLeaseExpiry) {
			grant.Duration = time.Hour
		}
		reads.follower.HandleGrant(grant)
	}
	message.Type, message.Context, message.Index = raftpb.MsgHeartbeat.Enum(), nil, message.Commit
	return nil
}

// AdmitFollowerRead returns false unless this replica has a follower's lease. The caller then waits until isReady or
// WaitForAdmission, reads Engine, and calls ConfirmAdmission.
func (replica *Replica) AdmitFollowerRead(request *wire.Operation, minRevision int64) (admission followerread.Admission, isReady, isAdmitted bool) {
	if reads := replica.followerReads; reads != nil {
		reads.mutex.Lock()
		defer reads.mutex.Unlock()
		admission, isAdmitted = reads.follower.AdmitRead(wait.GetBootTime(), request)
		isReady = isAdmitted && replica.hasApplied(admission, minRevision)
	}
	return admission, isReady, isAdmitted
}

func (replica *Replica) hasApplied(admission followerread.Admission, minRevision int64) bool {
	return replica.followerReads.appliedIndex >= admission.Index && replica.Engine.GetRevision() >= minRevision
}

// WaitForAdmission returns true once the state is new enough, and false if the leader would answer sooner.
func (replica *Replica) WaitForAdmission(ctx context.Context, admission followerread.Admission, minRevision int64) bool {
	for reads := replica.followerReads; ; {
		reads.mutex.Lock()
		if reads.changed == nil {
			reads.changed = make(chan struct{})
		}
		changed, isReady, isStalled := reads.changed, replica.hasApplied(admission, minRevision), reads.isCommitWithheld || reads.follower.Session != admission.Session
		if reads.mutex.Unlock(); isReady || isStalled {
			return isReady
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// ConfirmAdmission reports false if the read may have seen a snapshot, which can have hidden commands.
func (replica *Replica) ConfirmAdmission(admission followerread.Admission) bool {
	replica.followerReads.mutex.Lock()
	defer replica.followerReads.mutex.Unlock()
	return replica.followerReads.follower.Session == admission.Session
}

// DrainFollowerLeases returns once the leases that this replica has got or granted have expired for good.
func (replica *Replica) DrainFollowerLeases() {
	if reads := replica.followerReads; reads != nil {
		reads.mutex.Lock()
		reads.isStopping = true
		reads.mutex.Unlock()
		time.Sleep(followerread.LeaseDuration + tickInterval)
	}
}
