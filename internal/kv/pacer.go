package kv

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// sendWindow is how long requests may follow the first one of an interval, with which they usually share a packet.
	sendWindow = 200 * time.Microsecond
	// After maxSingleCount consecutive waits with a single request, the next exemptSendCount requests do not wait. They
	// probably come from one thread, whose requests cannot share a packet.
	maxSingleCount  = 2
	exemptSendCount = 32
)

// pacedQueue has requests that wait for a pacer.
type pacedQueue interface{ sendPaced() }

// pacer holds queued reads and commits back until the interval that the leader asks for has passed; see frame.Pacing.
// A request waits before it is built, so the wait affects no lease and no outcome.
//
// A queue calls maySend under its own mutex, which its sendPaced takes too, so no request misses the timer.
//
// Under a strict interval every attempt of every request also passes waitForTurn, and leaves only when the timer fires. So a
// node sends one packet in an interval, however many calls, polls and retries it has.
type pacer struct {
	// backend may be nil.
	backend multiplexer

	// mutex follows those of the queues.
	mutex    sync.Mutex
	openedAt time.Duration
	// nextTurn, unless it is nil, is closed by the timer. passCount is the number of requests that the
	// queues have started in the last release, and that have yet to reach waitForTurn.
	nextTurn  chan struct{}
	passCount int
	// timer is armed while waiting is not empty, or nextTurn is set. delayCount counts the refusals in that time.
	timer                                *eventloop.Timer
	waiting                              []pacedQueue
	delayCount, singleCount, exemptCount int
	isReleasing, isClosed                bool
}

func (p *pacer) getInterval() (interval time.Duration, isStrict bool) {
	if p.backend == nil {
		return 0, false
	}
	return p.backend.getSendInterval()
}

// maySend reports whether queue may send a request now. Otherwise its sendPaced will be called.
func (p *pacer) maySend(queue pacedQueue) bool {
	interval, isStrict := p.getInterval()
	if interval == 0 {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := wait.GetMonotonicTime()
	elapsed := now - p.openedAt
	if isStrict {
		if p.isReleasing || !p.tryScheduleTurn(interval) {
			p.passCount++
			return true
		}
	} else if p.isReleasing || p.isClosed || elapsed < sendWindow {
		return true
	} else if len(p.waiting) == 0 && p.nextTurn == nil && (elapsed >= interval || p.exemptCount > 0 || !p.tryArmTimer(interval-elapsed)) {
		p.openedAt, p.exemptCount = now, max(p.exemptCount-1, 0)
		return true
	}
	if p.delayCount++; !slices.Contains(p.waiting, queue) {
		p.waiting = append(p.waiting, queue)
	}
	return false
}

// tryScheduleTurn requires mutex. Even an overdue turn waits for the timer, so that simultaneous requests share its flush.
func (p *pacer) tryScheduleTurn(interval time.Duration) bool {
	isArmed := len(p.waiting) > 0 || p.nextTurn != nil
	return !p.isClosed && (isArmed || p.tryArmTimer(max(p.openedAt+interval-wait.GetMonotonicTime(), sendWindow)))
}

// waitForTurn precedes each attempt of a request.
func (p *pacer) waitForTurn(ctx context.Context) error {
	if interval, isStrict := p.getInterval(); isStrict {
		return p.waitForTimer(ctx, interval)
	}
	return nil
}

func (p *pacer) waitForTimer(ctx context.Context, interval time.Duration) error {
	p.mutex.Lock()
	if p.passCount > 0 || !p.tryScheduleTurn(interval) {
		p.passCount = max(p.passCount-1, 0)
		p.mutex.Unlock()
		return nil
	} else if p.nextTurn == nil {
		p.nextTurn = make(chan struct{})
	}
	turn := p.nextTurn
	p.mutex.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// tryArmTimer requires mutex. It fails if the process has no free descriptor.
func (p *pacer) tryArmTimer(delay time.Duration) bool {
	if p.timer == nil {
		if p.timer, _ = eventloop.NewTimer(p.releaseQueues); p.timer == nil {
			return false
		}
	}
	p.timer.Reset(delay)
	return true
}

// noteUnpacedSend precedes a request that waits only for a strict interval. The queues share its packet.
func (p *pacer) noteUnpacedSend() {
	if interval, isStrict := p.getInterval(); interval == 0 || isStrict {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.openedAt = wait.GetMonotonicTime(); len(p.waiting) > 0 && !p.isClosed {
		p.delayCount++
		p.timer.Reset(0)
	}
}

func (p *pacer) releaseQueues() {
	p.mutex.Lock()
	if p.singleCount++; p.delayCount != 1 {
		p.singleCount = 0
	} else if p.singleCount >= maxSingleCount {
		p.exemptCount = exemptSendCount
	}
	released := append(make([]pacedQueue, 0, 2), p.waiting...)
	p.openedAt, p.waiting, p.delayCount, p.isReleasing = wait.GetMonotonicTime(), p.waiting[:0], 0, true
	if p.passCount = 0; p.nextTurn != nil {
		close(p.nextTurn)
		p.nextTurn = nil
	}
	p.mutex.Unlock()
	for _, queue := range released {
		queue.sendPaced()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isReleasing = false
}

func (p *pacer) close() {
	p.mutex.Lock()
	if p.timer != nil && !p.isClosed {
		p.timer.Close()
	}
	p.isClosed = true
	p.mutex.Unlock()
	p.releaseQueues()
}
