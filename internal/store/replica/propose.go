package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	maxUncommittedEntries = 8
	// With maxUnexecutedEntries waiting for the speculator, a further entry would only be smaller and not sooner.
	maxUnexecutedEntries = 2
	maxSerialResponses   = 8
	// maxOutstandingBytes bounds the proposals that are accepted but not applied.
	maxOutstandingBytes = 64 << 20
	batchIDSize         = 8
)

// ErrNotLeader means that the request had no effect and may be sent to the leader.
var ErrNotLeader = errors.New("this replica is not the leader")

// Proposal is a command and, after Propose, its result.
type Proposal struct {
	state.Command
	state.Result
	// Term, if not 0, is the only term in which the command may be proposed.
	Term uint64
	// Finish is called once Result is set. It must not block or call the Replica.
	Finish func()
	// Release, if set, is called once this replica has applied the command, has rejected it, or has
	// stopped leading. It precedes Finish, and has the same restrictions.
	Release func()
	// Flush, if set, follows Finish of all proposals that finish together, so that their responses can share a
	// write. It has the same restrictions. The Replica does not use the proposal or its memory afterwards.
	Flush func()
}

// batch is the proposals of one log entry, which has a random ID and then their commands.
type batch struct {
	id        uint64
	proposals []*Proposal
	// queuedAt is the monotonic time at which the first proposal was queued.
	queuedAt time.Duration
	// entry is set once Raft has appended it.
	entry state.Entry
	// isExecuting means that the speculator uses the proposals, so that only Apply may finish them.
	isExecuting bool
}

// proposalState groups proposals into batches.
type proposalState struct {
	queued           []*Proposal
	batches          map[uint64]*batch
	outstandingBytes int
	entryBuffer      []byte
	// queuedSince is the monotonic time at which queued was last empty.
	queuedSince time.Duration
	// proposalTimes has the monotonic times of the latest batches, by their index.
	proposalTimes [maxUncommittedEntries]time.Duration
}

// Propose replicates and applies proposal. Unless the error is ErrNotLeader or
// ErrGRPCRequestTooManyRequests, the command may still take effect after an error.
func (replica *Replica) Propose(ctx context.Context, proposal *Proposal) error {
	done := make(chan struct{})
	proposal.Finish = func() { close(done) }
	if err := replica.Submit(proposal); err != nil {
		return err
	}
	select {
	case <-done:
		return proposal.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Submit is Propose without waiting. If it returns nil, proposal.Finish will be called. A proposal can be
// applied after later ones.
func (replica *Replica) Submit(proposal *Proposal) error {
	if replica.divertColdProposal(proposal) {
		return nil
	}
	err := replica.queueProposals([]*Proposal{proposal})
	if err != nil && proposal.Release != nil {
		proposal.Release()
	}
	return err
}

// SubmitAll is Submit for several proposals, which it finishes after an error too. It may overwrite the
// slice, and does not keep it.
func (replica *Replica) SubmitAll(proposals []*Proposal) {
	replica.queueOrReject(slices.DeleteFunc(proposals, replica.divertColdProposal))
}

func (replica *Replica) queueOrReject(proposals []*Proposal) {
	if err := replica.queueProposals(proposals); err != nil {
		rejectProposals(proposals, err)
	}
}

// queueProposals accepts all proposals or none.
func (replica *Replica) queueProposals(proposals []*Proposal) error {
	err := ErrNotLeader
	replica.driveRaft(func() {
		switch {
		case !replica.isLeader():
		case slices.ContainsFunc(proposals, func(proposal *Proposal) bool { return proposal.Term != 0 && proposal.Term != replica.hardState.Term }):
		case replica.outstandingBytes > maxOutstandingBytes:
			err = rpctypes.ErrGRPCRequestTooManyRequests
		default:
			if len(replica.queued) == 0 {
				replica.queuedSince = wait.GetMonotonicTime()
			}
			replica.queued, err = append(replica.queued, proposals...), nil
			for _, proposal := range proposals {
				replica.outstandingBytes += len(proposal.Payload)
			}
		}
	})
	return err
}

// hasPipelineRoom makes proposals that arrive during a log write share the next one. That write starts
// when the previous one ends, and so overlaps the round trip to the followers. The caller holds mutex.
func (replica *Replica) hasPipelineRoom() bool {
	return replica.stableIndex >= replica.lastEntry.Index && replica.lastEntry.Index < replica.hardState.Commit+maxUncommittedEntries &&
		(replica.claimed == nil || len(replica.unexecuted) < maxUnexecutedEntries)
}

// flushProposals proposes one batch if the pipeline has room. The caller holds mutex.
func (replica *Replica) flushProposals() bool {
	if len(replica.queued) == 0 || replica.drainingTerm == replica.hardState.Term {
		return false
	}
	count, size := 0, batchIDSize
	for ; count < len(replica.queued) && size < maxMessageBytes; count++ {
		size += len(replica.queued[count].Payload) + 1 + binary.MaxVarintLen32
	}
	if !replica.hasPipelineRoom() && size < maxMessageBytes {
		return false
	}
	proposed := &batch{id: rand.Uint64(), proposals: replica.queued[:count:count], queuedAt: replica.queuedSince}
	if replica.queued = replica.queued[count:]; len(replica.queued) == 0 {
		replica.queued = make([]*Proposal, 0, count)
	}
	// Raft copies the data, so the buffer is reused.
	replica.entryBuffer = binary.LittleEndian.AppendUint64(replica.entryBuffer[:0], proposed.id)
	for _, proposal := range proposed.proposals {
		replica.entryBuffer = proposal.AppendTo(replica.entryBuffer)
	}
	now := wait.GetMonotonicTime()
	replica.batches[proposed.id], replica.proposalTimes[(replica.lastEntry.Index+1)%maxUncommittedEntries] = proposed, now
	entryWaitSeconds.Observe((now - replica.queuedSince).Seconds())
	if replica.raw.Propose(replica.entryBuffer) != nil {
		rejectProposals(replica.takeBatch(proposed), ErrNotLeader)
	}
	batchSizes.Observe(float64(count))
	return true
}

// takeBatch transfers the duty to finish a batch to the caller, who holds mutex.
func (replica *Replica) takeBatch(taken *batch) []*Proposal {
	delete(replica.batches, taken.id)
	for _, proposal := range taken.proposals {
		replica.outstandingBytes -= len(proposal.Payload)
	}
	return taken.proposals
}

// finishProposals returns those that have Flush, in the memory of proposals. The others end with Finish.
func finishProposals(proposals []*Proposal) (unflushed []*Proposal) {
	unflushed = proposals[:0]
	for _, proposal := range proposals {
		if proposal.Flush != nil {
			unflushed = append(unflushed, proposal)
		}
		if proposal.Release != nil {
			proposal.Release()
		}
		proposal.Finish()
	}
	return unflushed
}

// flushResponses shares a large group between goroutines, because each socket write takes up to 20 µs.
// It does not keep the slice, which its owner may fill with running proposals once this returns.
func flushResponses(proposals []*Proposal) {
	for ; len(proposals) > maxSerialResponses*3/2; proposals = proposals[maxSerialResponses:] {
		group := [maxSerialResponses]*Proposal(proposals)
		go flushResponses(group[:])
	}
	for _, proposal := range proposals {
		proposal.Flush()
	}
}

func rejectProposals(proposals []*Proposal, err error) {
	for _, proposal := range proposals {
		proposal.Err = err
	}
	flushResponses(finishProposals(proposals))
}

func (replica *Replica) failProposals() {
	for _, failed := range replica.batches {
		if !failed.isExecuting {
			rejectProposals(replica.takeBatch(failed), rpctypes.ErrGRPCTimeoutDueToLeaderFail)
		}
	}
	rejectProposals(replica.takeBatch(&batch{proposals: replica.queued}), ErrNotLeader)
	replica.queued, replica.unexecuted, replica.executedIndex = nil, nil, 0
}
