package scenario

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/random"
)

const maxFaultsPerRound = 8

// condition is a fault that lasts until a deadline.
type condition struct{ deadline atomic.Int64 }

func (c *condition) getRemaining() time.Duration {
	return max(time.Duration(c.deadline.Load()-time.Now().UnixNano()), 0)
}

func (c *condition) isActive() bool { return c.getRemaining() > 0 }

func (c *condition) start(duration time.Duration) {
	c.deadline.Store(time.Now().Add(max(duration, c.getRemaining())).UnixNano())
}

// keepActive returns when duration has passed.
func (c *condition) keepActive(duration time.Duration) {
	c.start(duration)
	time.Sleep(duration)
}

func (c *condition) waitUntilOver() {
	for c.isActive() {
		time.Sleep(c.getRemaining())
	}
}

// injector is the state of the faults that do not belong to one node.
type injector struct {
	rareLoss, frequentLoss      condition
	pauses                      pauseSchedule
	hadDisruption, hadFullStore atomic.Bool
	// isRoundDisruptive is set once the current round has had a disruptive fault.
	isRoundDisruptive atomic.Bool
}

// fault is injected by a function that returns when the fault is over.
type fault struct {
	name string
	// isDisruptive means that the fault may end an incarnation.
	isDisruptive bool
	inject       func(n *node, duration time.Duration)
}

var faults = []fault{
	{"rare message loss", false, func(n *node, duration time.Duration) { n.rareLoss.keepActive(duration) }},
	{"stalled watches", false, func(n *node, _ time.Duration) { n.store.StallWatches() }},
	{"compaction", false, func(n *node, _ time.Duration) { n.store.Compact() }},
	{"slow disk", false, func(n *node, duration time.Duration) { n.diskSlow.keepActive(duration) }},
	{"failing disk", false, func(n *node, duration time.Duration) { n.diskFailing.keepActive(duration) }},
	{"wall clock step", false, func(n *node, _ time.Duration) { n.wallClockOffset.Store(int64(time.Hour) * (n.random.Int64N(5) - 2)) }},
	{"store outage", false, func(n *node, duration time.Duration) {
		n.store.StartOutage(duration)
		time.Sleep(duration)
	}},
	{"frequent message loss", true, func(n *node, duration time.Duration) { n.frequentLoss.keepActive(duration) }},
	{"dropped requests", true, func(n *node, duration time.Duration) { n.requestsDropped.keepActive(duration) }},
	{"dropped replies", true, func(n *node, duration time.Duration) { n.repliesDropped.keepActive(duration) }},
	{"process pause", true, func(n *node, duration time.Duration) { n.paused.keepActive(duration) }},
	{"hung disk", true, func(n *node, duration time.Duration) { n.diskHung.keepActive(3 * duration) }},
	{"statement pauses", true, func(n *node, duration time.Duration) { n.pauseStatements(duration, false) }},
	{"brief statement pauses", true, func(n *node, duration time.Duration) { n.pauseStatements(duration/20, false) }},
	{"statement pauses across a fence", true, func(n *node, duration time.Duration) { n.pauseStatements(duration, true) }},
	{"statement pauses across a rejoin", true, func(n *node, _ time.Duration) { n.pauseStatements(2*time.Second, true) }},
	{"store quota", true, func(n *node, duration time.Duration) {
		n.hadFullStore.Store(true)
		n.store.SetFull(true)
		time.Sleep(duration)
		n.store.SetFull(false)
	}},
	{"hook pauses", true, func(n *node, duration time.Duration) { n.pauses.atHooks.keepActive(duration) }},
	{"lease revocation", true, func(n *node, _ time.Duration) { n.revokeLease() }},
	{"lease revocation and failing fences", true, func(n *node, duration time.Duration) {
		for _, fencer := range n.nodes {
			fencer.fenceFailing.start(duration)
		}
		n.revokeLease()
		n.requestsDropped.keepActive(duration)
	}},
	{"crash", true, func(n *node, duration time.Duration) { n.restart(duration, (*process).crash) }},
	{"clean restart", true, func(n *node, duration time.Duration) { n.restart(duration, func(p *process) { _ = p.leave() }) }},
}

func (n *node) restart(downtime time.Duration, stop func(*process)) {
	if p := n.process.Swap(nil); p != nil {
		stop(p)
		time.Sleep(downtime)
		n.start()
	}
}

func (n *node) revokeLease() {
	if p := n.process.Load(); p != nil {
		for _, pair := range n.store.List(keyPrefix + meta.ClassAlive.Key(p.incarnation.Load())) {
			n.store.RevokeLease(pair.Lease)
		}
	}
}

// injectFaults runs workload under faults, and returns when both are over.
func (s *simulation) injectFaults(workload func()) {
	s.isRoundDisruptive.Store(false)
	ctx, stop := context.WithCancel(context.Background())
	allowsDisruption := s.random.DrawBool(0.7)
	var injections sync.WaitGroup
	injections.Go(func() {
		for range maxFaultsPerRound {
			if wait.Sleep(ctx, s.random.DrawDuration(2*s.maxStoreLatency, 200*s.maxStoreLatency+2*s.maxThinkTime)) != nil {
				return
			}
			f, n := faults[drawIndex(s.random, s.faultWeights)], random.Choose(s.random, s.nodes...)
			if f.isDisruptive && !allowsDisruption {
				continue
			}
			duration := s.random.DrawDuration(300*time.Millisecond, 15*time.Second)
			if f.isDisruptive {
				s.isRoundDisruptive.Store(true)
				s.hadDisruption.Store(true)
			}
			s.logf("FAULT %s on node%d for %s", f.name, n.index, duration)
			injections.Go(func() { f.inject(n, duration) })
		}
	})
	if s.hasFollower {
		injections.Go(func() { s.silenceFollower(ctx) })
	}
	workload()
	stop()
	s.runUntilDone("a restart", injections.Wait)
	s.waitUntil(s.describeLongPauses)
}
