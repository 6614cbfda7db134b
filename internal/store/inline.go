package store

import (
	"errors"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
	"github.com/leasefs/leasefs/internal/kvproto/readlease"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/replica"
	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/wait"
)

// proposalQueue holds the writes of an event loop's iteration, so that they share one step of Raft.
type proposalQueue struct {
	replica       *replica.Replica
	mutex         sync.Mutex
	queued, spare []*replica.Proposal
}

func (queue *proposalQueue) addProposal(proposal *replica.Proposal) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.queued = append(queue.queued, proposal)
}

// Flush implements eventloop.Flusher.
func (queue *proposalQueue) Flush() {
	queue.mutex.Lock()
	proposals := queue.queued
	queue.queued, queue.spare = queue.spare, nil
	if queue.mutex.Unlock(); len(proposals) > 0 {
		queue.replica.SubmitAll(proposals)
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.spare = proposals[:0]
}

// inlineRequest is the reused memory of a call that is served without a goroutine.
type inlineRequest struct {
	parser   wire.Parser
	response []byte

	call       *frame.Call
	write      *leaseGuardedWrite
	writeStart time.Duration
}

var inlineRequests sync.Pool

func acquireInlineRequest() *inlineRequest {
	if request, isPooled := inlineRequests.Get().(*inlineRequest); isPooled {
		return request
	}
	request := &inlineRequest{response: make([]byte, 0, 1024), write: newLeaseGuardedWrite()}
	request.write.Finish = request.respondToWrite
	request.write.Flush = func() {
		call := request.call
		request.release()
		call.Flush()
	}
	return request
}

func (request *inlineRequest) release() {
	if cap(request.response) <= maxPooledBytes {
		request.call, request.response = nil, request.response[:0]
		inlineRequests.Put(request)
	}
}

// tryServeKV is the path without a goroutine: on the leader, it answers a short read of cached keys
// or submits a write. It leaves all other cases, including errors, to serveKV.
func (current *server) tryServeKV(call *frame.Call, command state.Command) bool {
	mark, term := current.readLeases.GetMark(), current.replica.GetStatus().Term
	if len(command.Payload) > maxPooledBytes || !current.replica.HasLease() {
		return false
	}
	request := acquireInlineRequest()
	request.call = call
	operation, err := parseCommand(&request.parser, command)
	hasWrites := request.parser.HasWrites
	if err == nil && hasWrites && current.trySubmitWrite(request, command, operation) {
		return true
	}
	defer request.release()
	return err == nil && !hasWrites && current.tryRead(request, operation, mark, term)
}

func (current *server) tryRead(request *inlineRequest, operation *wire.Operation, mark readlease.Mark, term uint64) bool {
	current.readLeases.PrepareGrant(operation)
	var err error
	if request.response, err = current.readAndRecord(term, operation, request.response, current.replica.Engine.TryRead); err != nil {
		return false
	}
	inlineReads.Inc()
	request.response = current.readLeases.Grant(operation, mark, request.response, 0)
	request.call.Respond(buildFrameResponse(request.response, current.replica.GetStatus(), nil))
	return true
}

// trySubmitWrite takes over request if it returns true.
func (current *server) trySubmitWrite(request *inlineRequest, command state.Command, operation *wire.Operation) bool {
	write := request.write
	if delay, isLeader := current.beginWrite(write, command, operation); !isLeader {
		return false
	} else if delay > 0 || current.limiter != nil && !current.limiter.Allow() {
		write.Release()
		return false
	}
	request.writeStart, write.Result = wait.GetMonotonicTime(), state.Result{Response: request.response, Request: operation}
	call := request.call // Another event loop may submit the proposal at once.
	current.proposals.addProposal(&write.Proposal)
	call.GetLoop().ScheduleFlush(&current.proposals)
	return true
}

func (request *inlineRequest) respondToWrite() {
	write := request.write
	if errors.Is(write.Err, replica.ErrNotLeader) {
		request.call.RunHandler()
		return
	} else if write.Err == nil {
		request.response = write.buildResponse()
	}
	request.call.Respond(buildFrameResponse(request.response, write.server.replica.GetStatus(), write.Err))
	writeSeconds.Observe((wait.GetMonotonicTime() - request.writeStart).Seconds())
}
