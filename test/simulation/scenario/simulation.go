// Package scenario runs several real file system nodes on a simulated store, disk and clock, under
// seeded faults, and checks what their callers see against package model.
//
// A run is a few rounds. In each, clients make random calls while faults are injected; then the
// faults stop, the cluster must recover, and one node reads everything back. At the end the volume
// must be consistent and hold no leftover locks, orphans or space.
package scenario

import (
	"context"
	"fmt"
	"maps"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/random"
)

const (
	// hangTimeout is the simulated time without progress, and without a fault, that counts as a hang.
	hangTimeout  = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
)

// simulation is one run. All of it executes in one testing/synctest bubble.
type simulation struct {
	random random.Source
	profile
	trace
	history
	monitor
	injector

	unsavedStores unsavedStores

	// grace is membership.Config.Grace. With the long one, only a wait or an exit ends a lease.
	grace   time.Duration
	volume  meta.Volume
	store   *memstore.Store
	disk    memdisk.Disk
	nodes   []*node
	clients []*client
	// logicalTime orders calls and returns. It also shows progress.
	logicalTime atomic.Int64
	// reportViolation does not return.
	reportViolation func(message string)
}

func newSimulation(seed uint64) *simulation {
	s := &simulation{random: random.New(seed), grace: []time.Duration{membership.MinGrace, membership.MaxGrace}[seed%2]}
	if s.profile = drawProfile(s.random); seed >= FirstSkipSeed {
		s.focusOnSkips()
	} else if seed >= FirstOverwriteSeed {
		s.focusOnOverwrites(s.random)
	}
	s.volume = meta.Volume{FormatVersion: meta.FormatVersion, AreaBlocks: 64, AreaCount: s.areaCount}
	return s
}

func (s *simulation) failf(format string, arguments ...any) {
	s.reportViolation(fmt.Sprintf(format, arguments...))
}

func (s *simulation) requireNoError(err error, step string) {
	if err != nil {
		s.failf("%s: %v", step, err)
	}
}

func (s *simulation) advanceTime() int64 { return s.logicalTime.Add(1) }

// connect returns a client without faults, which the caller must close.
func (s *simulation) connect() *kv.Client {
	return kv.NewClient(&memstore.Connection{Store: s.store}, "")
}

func (s *simulation) run() {
	s.start, s.store = time.Now(), memstore.New()
	s.logf("profile %+v", s.profile)
	s.startMonitor()
	administrator := s.connect()
	_, err := administrator.Apply(context.Background(), meta.PlanFormat(s.volume, 0, 0, time.Now().UnixNano()))
	s.requireNoError(err, "format")
	s.setQuota(administrator)
	for index := range s.nodeCount {
		s.nodes = append(s.nodes, &node{simulation: s, index: index})
		s.nodes[index].start()
	}
	for index := range s.clientCount {
		s.clients = append(s.clients, &client{simulation: s, index: index})
	}
	for range s.roundCount {
		s.runRound(administrator)
	}
	s.runUntilDone("closing the handles", s.closeAllHandles)
	// Compacting appends needs space, so on a full volume they go away only with their file.
	if s.isVolumeSmall || s.random.DrawBool(0.5) {
		s.runUntilDone("removing all files", s.newVerifier().removeTree)
	}
	s.waitUntil(s.describeLeftoverKeys)
	s.checkVolume(administrator, true)
	s.checkUsage(administrator)
	for _, n := range s.nodes {
		s.runUntilDone("leaving the volume", func() { s.requireNoError(n.leave(), "leave") })
	}
	administrator.Close()
	time.Sleep(time.Hour) // Timers and late requests end, and the bubble reports any goroutine that does not.
}

func (s *simulation) runRound(administrator *kv.Client) {
	membersBefore := s.listMembers()
	var clients sync.WaitGroup
	for _, c := range s.clients {
		clients.Go(c.runActions)
	}
	s.injectFaults(func() {
		s.runUntilDone("the clients' calls", clients.Wait)
	})
	s.waitUntil(s.describeUnfinishedRecovery)
	if !s.isRoundDisruptive.Load() {
		s.checkMembersKept(membersBefore)
	}
	if s.random.DrawBool(0.3) {
		s.waitForHorizons(administrator)
	}
	s.endRound()
	s.runUntilDone("reading all files", s.newVerifier().readTree)
	s.endRound()
	s.checkVolume(administrator, false)
}

// runUntilDone fails the run if task stops making progress.
func (s *simulation) runUntilDone(description string, task func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		task()
	}()
	for {
		progress := s.logicalTime.Load()
		select {
		case <-done:
			return
		case <-time.After(hangTimeout):
			if s.logicalTime.Load() == progress {
				s.reportHang(description + " made no progress")
			}
		}
	}
}

// waitUntil polls until describeProblem returns the empty string.
func (s *simulation) waitUntil(describeProblem func() string) {
	for start := time.Now(); describeProblem() != ""; time.Sleep(pollInterval) {
		if time.Since(start) > hangTimeout {
			s.reportHang(describeProblem())
		}
	}
}

func (s *simulation) reportHang(description string) {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1)
	s.logf("goroutines: %s", stacks.String())
	s.failf("hang: %s after %s", description, hangTimeout)
}

func (s *simulation) describeUnfinishedRecovery() string {
	expected := map[uint64]bool{}
	for _, n := range s.nodes {
		p := n.process.Load()
		if p == nil || p.fs.CheckHealth() != nil {
			return fmt.Sprintf("node %d is not healthy", n.index)
		}
		expected[p.incarnation.Load()] = true
	}
	members := s.listMembers()
	if !slices.Equal(members, slices.Sorted(maps.Keys(expected))) || len(s.listKeys(meta.ClassAlive)) != len(members) {
		return fmt.Sprintf("the members are %v instead of %v", members, expected)
	}
	return ""
}
