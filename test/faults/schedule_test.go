package faults

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/leasefs/leasefs/test/history"
)

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// lane injects one fault at a time. Faults of different lanes overlap. Each lane has its own
// random source, so its sequence of faults depends only on the seed.
type lane struct {
	random *rand.Rand
	kinds  []faultKind
	// queue is the rest of a permutation of kinds, so each kind occurs before any repeats.
	queue []faultKind
	// targets is empty in the lanes of the store and of the kinds with needsNoRecovery.
	targets []*node
	// meanGap is the mean time between the end of a fault and the next one, in seconds.
	meanGap float64
}

// schedule is a seeded sequence of faults that continues across rounds.
type schedule struct {
	lanes []*lane

	mutex  sync.Mutex
	counts map[history.Action]int
}

// newSchedule returns lanes with disjoint targets. They start with disjoint kinds of faults, so
// that a short run has as many kinds as possible. Only kinds that isEnabled accepts occur.
func newSchedule(c *cluster, seed uint64, isEnabled func(faultKind) bool) *schedule {
	s := &schedule{counts: map[history.Action]int{}}
	random := newRandom(seed)
	isDisabled := func(kind faultKind) bool { return !isEnabled(kind) }
	kinds := slices.DeleteFunc(slices.Clone(nodeFaults), isDisabled)
	laneCount := min(max(2, len(c.nodes)/4), len(kinds))
	for range laneCount {
		s.lanes = append(s.lanes, &lane{random: newRandom(random.Uint64()), kinds: kinds, meanGap: 1})
	}
	if laneCount > 0 {
		for position, index := range random.Perm(len(kinds)) {
			s.lanes[position%laneCount].queue = append(s.lanes[position%laneCount].queue, kinds[index])
		}
		for index, n := range c.nodes {
			s.lanes[index%laneCount].targets = append(s.lanes[index%laneCount].targets, n)
		}
	}
	if kinds := slices.DeleteFunc(slices.Clone(storeFaults), isDisabled); len(kinds) > 0 {
		s.lanes = append(s.lanes, &lane{random: newRandom(random.Uint64()), kinds: kinds, meanGap: 8})
	}
	if isEnabled(slowCommitReplies) {
		s.lanes = append(s.lanes, &lane{random: newRandom(random.Uint64()), kinds: []faultKind{slowCommitReplies}, meanGap: 1})
	}
	// The clients of these sets use the same files, so that any fault of a node blocks them all.
	if meanGap, isSet := map[history.WorkloadSet]float64{history.MixedSet: 10, history.ExtendedSet: 6}[c.workloads]; isSet {
		for _, l := range s.lanes {
			l.meanGap = meanGap
		}
	}
	for _, kind := range []faultKind{snapshotCreation, quotaLimit} {
		if c.workloads == history.ExtendedSet && isEnabled(kind) {
			s.lanes = append(s.lanes, &lane{random: newRandom(random.Uint64()), kinds: []faultKind{kind}, meanGap: 8})
		}
	}
	return s
}

// injectFaults starts faults until deadline, and returns when the last one has ended.
func (s *schedule) injectFaults(template injector, deadline time.Time) {
	var lanes sync.WaitGroup
	for _, l := range s.lanes {
		lanes.Go(func() {
			for !template.t.Failed() {
				in := template
				kind := l.drawFault(&in)
				in.sleepBetween(0, 2*l.meanGap)
				s.injectFault(&in, kind)
				if time.Now().After(deadline) {
					return
				}
			}
		})
	}
	lanes.Wait()
	if len(s.lanes) == 0 {
		time.Sleep(time.Until(deadline))
	}
}

// drawFault returns the next kind, and sets the target and the random source of in.
func (l *lane) drawFault(in *injector) faultKind {
	if len(l.queue) == 0 {
		l.queue = slices.Clone(l.kinds)
		l.random.Shuffle(len(l.queue), func(i, j int) { l.queue[i], l.queue[j] = l.queue[j], l.queue[i] })
	}
	kind := l.queue[0]
	l.queue, in.random = l.queue[1:], newRandom(l.random.Uint64())
	if len(l.targets) > 0 {
		in.target = l.targets[l.random.IntN(len(l.targets))]
	}
	return kind
}

func (s *schedule) injectFault(in *injector, kind faultKind) {
	nodeIndex, recoverTarget := history.NoNode, in.recoverStore
	if in.target != nil {
		nodeIndex, recoverTarget = in.target.index, in.target.recoverMount
	} else if kind.needsNoRecovery {
		recoverTarget = func() error { return nil } // A recovery would end the faults of other lanes.
	}
	if kind.affectsAllNodes {
		nodeIndex = history.AllNodes
	} else if kind.causesNoError {
		nodeIndex = history.NoNode
	}
	startedAt := time.Now()
	err := in.recordFault(kind.name, nodeIndex, func() error {
		err := kind.inject(in)
		return cmp.Or(recoverTarget(), err)
	})
	in.t.Logf("%s %s on node %d for %v (error: %v)", startedAt.Format("15:04:05.000"), kind.name, nodeIndex, time.Since(startedAt).Round(time.Millisecond), err)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.counts[kind.name]++
	} else if !errors.Is(err, errNotInjected) {
		assert.NoError(in.t, err, "fault %s on node %d", kind.name, nodeIndex)
	}
}

// countFaults omits slowCommitReplies, which runs throughout and would reach the minimum count by itself.
func (s *schedule) countFaults() (total int) {
	for count := range maps.Values(s.counts) {
		total += count
	}
	return total - s.counts[slowCommitReplies.name]
}
