package replica

import (
	"sync"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/leasefs/leasefs/internal/wait"
)

// maxLoaderCount bounds the proposals whose keys are read at one time.
const maxLoaderCount = 64

// coldQueue holds proposals back until their keys are cached, so that no other waits behind their disk
// reads. Its mutex is a leaf.
type coldQueue struct {
	mutex              sync.Mutex
	proposals          []*Proposal
	bytes, loaderCount int
}

// divertColdProposal reports whether it has taken over proposal, which it then queues or finishes. It does not block.
func (replica *Replica) divertColdProposal(proposal *Proposal) bool {
	if !replica.Engine.HasColdKeys(proposal.Command, &proposal.Result) {
		return false
	}
	queue := &replica.coldQueue
	queue.mutex.Lock()
	if queue.bytes > maxOutstandingBytes {
		queue.mutex.Unlock()
		rejectProposals([]*Proposal{proposal}, rpctypes.ErrGRPCRequestTooManyRequests)
		return true
	}
	defer queue.mutex.Unlock()
	queue.proposals, queue.bytes = append(queue.proposals, proposal), queue.bytes+len(proposal.Payload)
	if queue.loaderCount < maxLoaderCount {
		queue.loaderCount++
		wait.Go(replica.runLoader)
	}
	return true
}

// takeProposal returns nil, and counts its caller as ended, if the queue is empty.
func (queue *coldQueue) takeProposal() *Proposal {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.proposals) == 0 {
		queue.loaderCount--
		return nil
	}
	proposal := queue.proposals[0]
	queue.proposals[0], queue.proposals, queue.bytes = nil, queue.proposals[1:], queue.bytes-len(proposal.Payload)
	return proposal
}

func (replica *Replica) runLoader() {
	for proposal := replica.coldQueue.takeProposal(); proposal != nil; proposal = replica.coldQueue.takeProposal() {
		replica.Engine.LoadKeys(proposal.Command, &proposal.Result)
		coldWrites.Inc()
		replica.queueOrReject([]*Proposal{proposal})
	}
}
