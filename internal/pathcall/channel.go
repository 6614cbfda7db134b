package pathcall

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/metrics"
	"github.com/leasefs/leasefs/internal/wait"
)

// maxStartCount bounds channel.starts.
const maxStartCount = 1024

// channel is the node's side of one thread's shared memory.
type channel struct {
	server *Server
	thread Thread
	// lifetime ends every call, and starts release.
	lifetime context.Context
	end      context.CancelFunc
	// usedAt is the monotonic time of the latest call.
	usedAt atomic.Int64
	// hasWaitingRequest makes the poller give up the mutex.
	hasWaitingRequest atomic.Bool

	mutex sync.Mutex
	// memory and caller are nil before open and after release.
	memory *sharedMemory
	caller *caller
	// root is the mount point, and starts has the other directories that the thread has had open.
	root             start
	starts           map[start]struct{}
	answeredSequence uint32
}

// open requires the mutex.
func (c *channel) open(memoryDescriptor int32) (err error) {
	if c.caller, err = openCaller(c.thread); err != nil {
		return err
	} else if c.memory, err = mapSharedMemory(c.caller, memoryDescriptor); err != nil {
		return err
	}
	root, isFound := c.caller.findStart(c.memory.arguments.rootDescriptor, c.server.mounts.device)
	// Each call checks its mount again, whereas a refusal makes the library skip hundreds of calls.
	if !isFound || !c.server.mounts.mayBeUsable(root.mountID) {
		return errUnusableMount
	}
	c.root, c.starts = root, map[start]struct{}{}
	return nil
}

// release follows the end of lifetime, and waits for the running call.
func (c *channel) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.memory != nil {
		c.memory.state.Store(stateClosed)
		c.memory.unmap()
	}
	if c.caller != nil {
		c.caller.close()
	}
	c.memory, c.caller = nil, nil
}

// isOpen requires the mutex.
func (c *channel) isOpen() bool { return c.starts != nil && c.lifetime.Err() == nil }

func (c *channel) hasCall() bool { return c.memory.callSequence.Load() != c.answeredSequence }

// answerCall requires the mutex and hasCall. isInRequest means that the thread waits in a FUSE request. Without that, it reports false and leaves
// a call from a new directory unanswered: a descriptor proves nothing if the thread has since run another program.
func (c *channel) answerCall(isInRequest bool) (isAnswered bool) {
	sequence := c.memory.callSequence.Load()
	call, isValid := c.memory.copyCall()
	if _, isKnown := c.starts[call.start]; !isKnown && call.start != c.root {
		if !isInRequest {
			return false
		}
		isValid = isValid && c.tryAddStart(&call)
	}
	var result answer
	err := errDeclined
	if isValid {
		result, err = c.runCall(&call)
	}
	if errno, isErrno := err.(answerErrno); isErrno { //nolint:errorlint // It is never wrapped.
		c.memory.result = -int32(errno)
	} else if err == nil {
		c.memory.attributes, c.memory.result = result.attributes, int32(copy(c.memory.data[:], result.data))
	} else {
		c.memory.result = resultDeclined
		metrics.DeclinedPathCalls.Inc()
	}
	c.memory.replySequence.Store(sequence)
	metrics.PathCalls.Inc()
	c.answeredSequence = sequence
	c.usedAt.Store(int64(wait.GetMonotonicTime()))
	return true
}

func (c *channel) tryAddStart(call *call) bool {
	if found, isFound := c.caller.findStart(call.startDescriptor, c.server.mounts.device); !isFound || found != call.start {
		return false
	} else if len(c.starts) >= maxStartCount {
		clear(c.starts)
	}
	c.starts[call.start] = struct{}{}
	return true
}

func (c *channel) runCall(call *call) (answer, error) {
	if !c.caller.isUnchanged() {
		c.end()
		return answer{}, errDeclined
	}
	mount, isUsable := c.server.mounts.findMount(call.start.mountID)
	if !isUsable || !c.server.fs.MayBypassKernel() {
		return answer{}, errDeclined
	}
	return walker{fs: c.server.fs, credentials: &c.caller.credentials, mount: mount}.runCall(c.lifetime, call)
}
