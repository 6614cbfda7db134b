// Command model estimates the latency and throughput of "leasefs bench publish" from those of the store and the disk.
//
// It simulates one node. Its only queues are the kernel's directory locks, the workers and the node's event loop, so the
// latencies of a read and a commit must be those under the load in question. journal/measurements-0.4.md
// compares it with real runs.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// These are the defaults of the benchmark, and its numbers of FUSE requests.
const (
	directoryCount = 256
	renameShare    = 0.1

	walkRequestCount, lockedRequestCount, writeRequestCount, readRequestCount = 1, 3, 4, 7
	fileRequestCount                                                          = 3*walkRequestCount + 2*lockedRequestCount + 1 + writeRequestCount + readRequestCount

	simulatedTime = 10 * time.Minute
)

var (
	nodeCount   = flag.Int("nodes", 48, "number of nodes")
	workerCount = flag.Int("workers", 48, "threads on each node")
	rate        = flag.Float64("rate", 0, "files/s of all nodes; 0 for a closed loop")
	readTime    = flag.Duration("read", 0, "mean latency of a read of the store")
	commitTime  = flag.Duration("commit", 0, "mean latency of a commit, including its wait for a lane")
	diskTime    = flag.Duration("disk", 0, "mean latency of a disk request, and of the benchmark's round trip to the reader")
	cpuTime     = flag.Duration("cpu", 0, "CPU time of the node for each file")
)

type event struct {
	at  time.Duration
	run func()
}

type simulation struct {
	random        *rand.Rand
	now           time.Duration
	events        []event
	loop, workers resource
	directories   [directoryCount]resource
	// cumulativeWeights is the Zipf distribution of the directories.
	cumulativeWeights []float64
	writes, reads     []time.Duration
}

// step is an activity that calls done when it ends.
type step func(done func())

func chainSteps(steps ...step) step {
	return func(done func()) {
		if len(steps) == 0 {
			done()
		} else {
			steps[0](func() { chainSteps(steps[1:]...)(done) })
		}
	}
}

// resource is a FIFO semaphore with 1+extraCapacity units.
type resource struct {
	extraCapacity, userCount int
	waiters                  []func()
}

func (r *resource) holdDuring(steps ...step) step {
	return func(done func()) {
		run := func() {
			chainSteps(steps...)(func() {
				if r.userCount--; len(r.waiters) > 0 {
					next := r.waiters[0]
					r.waiters = r.waiters[1:]
					next()
				}
				done()
			})
		}
		if r.userCount++; r.userCount > 1+r.extraCapacity {
			r.waiters = append(r.waiters, run)
		} else {
			run()
		}
	}
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	at := s.now + delay
	s.events = slices.Insert(s.events, sort.Search(len(s.events), func(index int) bool { return s.events[index].at > at }), event{at, run})
}

// waitFor takes half of mean, plus an exponential time.
func (s *simulation) waitFor(mean time.Duration) step {
	return func(done func()) { s.scheduleEvent(time.Duration(float64(mean)*(1+s.random.ExpFloat64())/2), done) }
}

func (s *simulation) serveRequests(count int) step {
	return chainSteps(slices.Repeat([]step{s.loop.holdDuring(s.waitFor(*cpuTime / fileRequestCount))}, count)...)
}

func (s *simulation) drawDirectory() *resource {
	index, _ := slices.BinarySearch(s.cumulativeWeights, s.random.Float64()*s.cumulativeWeights[directoryCount-1])
	return &s.directories[index]
}

// publishFile writes and verifies a file, and deletes an older one. The reader's node is like the writer's.
func (s *simulation) publishFile(done func()) {
	start, directory := s.now, s.drawDirectory()
	recordLatency := func(latencies *[]time.Duration) step {
		return func(done func()) {
			*latencies, start = append(*latencies, s.now-start), s.now
			done()
		}
	}
	commit, disk, locked := s.waitFor(*commitTime), s.waitFor(*diskTime), s.serveRequests(lockedRequestCount)
	prefetch, rename := chainSteps(s.serveRequests(walkRequestCount), s.waitFor(*readTime)), chainSteps()
	if s.random.Float64() < renameShare {
		rename = chainSteps(prefetch, directory.holdDuring(locked, commit))
	}
	s.workers.holdDuring(
		prefetch, directory.holdDuring(locked), commit, s.serveRequests(writeRequestCount), disk, commit, rename, recordLatency(&s.writes),
		prefetch, directory.holdDuring(s.serveRequests(1)), s.serveRequests(readRequestCount), disk, recordLatency(&s.reads),
		disk, prefetch, s.drawDirectory().holdDuring(locked, commit),
	)(done)
}

func (s *simulation) runClosedLoop() { s.publishFile(s.runClosedLoop) }

func (s *simulation) runOpenLoop() {
	s.publishFile(func() {})
	s.scheduleEvent(time.Duration(s.random.ExpFloat64()*float64(*nodeCount) / *rate * float64(time.Second)), s.runOpenLoop)
}

func formatPercentiles(latencies []time.Duration) string {
	if slices.Sort(latencies); len(latencies) == 0 {
		return "unknown"
	}
	return fmt.Sprintf("%.1f / %.1f ms", latencies[len(latencies)/2].Seconds()*1000, latencies[len(latencies)*99/100].Seconds()*1000)
}

func main() {
	if flag.Parse(); min(*readTime, *commitTime, *diskTime, *cpuTime) <= 0 || min(*nodeCount, *workerCount) <= 0 || *rate < 0 {
		log.Fatal("-read, -commit, -disk, -cpu, -nodes and -workers must be positive, and -rate must not be negative")
	}
	s := &simulation{random: rand.New(rand.NewPCG(1, 1)), workers: resource{extraCapacity: *workerCount - 1}}
	totalWeight := 0.0
	for index := range directoryCount {
		totalWeight += 1 / float64(index+1)
		s.cumulativeWeights = append(s.cumulativeWeights, totalWeight)
	}
	if *rate > 0 {
		s.runOpenLoop()
	} else {
		for range *workerCount {
			s.runClosedLoop()
		}
	}
	for s.now < simulatedTime {
		next := s.events[0]
		s.now, s.events = next.at, s.events[1:]
		next.run()
	}
	fmt.Printf("%.0f files/s; p50 / p99: write %s, read %s\n",
		float64(len(s.reads)**nodeCount)/simulatedTime.Seconds(), formatPercentiles(s.writes), formatPercentiles(s.reads))
}
