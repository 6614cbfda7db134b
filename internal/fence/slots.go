package fence

import (
	"context"
	"sync"
	"time"
)

// Each call of an agent is a process. A hundred at once starve their node of CPU time and memory, until it is fenced itself.
const (
	agentSlotsPerCPU = 4
	// maxSlotTime frees the slot of an agent that only waits for its device, or hangs.
	maxSlotTime = 3 * time.Second
)

// slotSet has an element for each fence that has started within maxSlotTime, and still runs.
type slotSet chan struct{}

func (s slotSet) acquire(ctx context.Context) (release func(), _ error) {
	select {
	case s <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	free := sync.OnceFunc(func() { <-s })
	timer := time.AfterFunc(maxSlotTime, free)
	return func() {
		timer.Stop()
		free()
	}, nil
}

// AcquireSlot precedes one of many concurrent fences with method, and returns at once unless that is MethodAgent.
func AcquireSlot(ctx context.Context, method Method) (release func(), _ error) {
	if agent, isAgent := method.(*agentMethod); isAgent {
		return agent.agent.slots.acquire(ctx)
	}
	return func() {}, nil
}
