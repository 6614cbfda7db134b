package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/history"
)

// faultKind is one way to fail. inject returns when it has removed the fault again.
type faultKind struct {
	name   history.Action
	inject func(*injector) error
	// affectsAllNodes is set if calls may fail on nodes other than the target. The loss of a minority
	// of the store has no target, so it explains no failure at all.
	affectsAllNodes bool
	// causesNoError is set if no call may fail because of the fault, not even on the target.
	causesNoError bool
	// needsNoRecovery is set for a kind without a target that leaves the replicas running.
	needsNoRecovery bool
}

// errNotInjected marks a fault that did not happen, and so is not counted.
var errNotInjected = errors.New("not injected")

// injector is the context of one fault.
type injector struct {
	*cluster
	random   *rand.Rand
	recorder *history.Recorder
	// target is nil for a fault of the store.
	target *node
	// scratchDirectory is relative to the root of the volume, and is removed after the round.
	scratchDirectory string
	round            *round
	// fault is the record of the outermost fault, as of its start.
	fault history.Operation
}

// recordFault records the interval in which call runs as a fault of the node with index nodeIndex.
func (in *injector) recordFault(name history.Action, nodeIndex int, call func() error) (err error) {
	in.recorder.Record(history.Operation{Workload: history.Faults, Action: name, Node: nodeIndex}, func(fault *history.Operation) error {
		if in.fault.ID == 0 {
			in.fault = *fault
			defer func() { in.fault = history.Operation{} }()
		}
		pids := in.listLivePIDs(nodeIndex)
		err = call()
		fault.HasNoExit = !slices.Contains(pids, 0) && slices.Equal(pids, in.listLivePIDs(nodeIndex))
		return err
	})
	return err
}

// listLivePIDs returns the process ids of the nodes that nodeIndex selects, with 0 for a dead one.
func (in *injector) listLivePIDs(nodeIndex int) (pids []int) {
	for _, n := range in.nodes {
		if nodeIndex != history.AllNodes && nodeIndex != n.index {
			continue
		}
		pid := 0
		if process := n.getProcess(); process.IsAlive() {
			pid = process.PID
		}
		pids = append(pids, pid)
	}
	return pids
}

// sleepBetween sleeps for a duration from the range [low, high), in seconds.
func (in *injector) sleepBetween(low, high float64) {
	time.Sleep(time.Duration((low + in.random.Float64()*(high-low)) * float64(time.Second)))
}

// sleepForFault sleeps for less than the cache validity of 2 s, for about the lease time of 5 s,
// or until well after the fence.
func (in *injector) sleepForFault() {
	bounds := [][2]float64{{0.1, 2}, {3.5, 6.5}, {7, 11}}[in.random.IntN(3)]
	in.sleepBetween(bounds[0], bounds[1])
}

func (in *injector) chooseOtherNode() *node {
	return in.nodes[(in.target.index+1+in.random.IntN(len(in.nodes)-1))%len(in.nodes)]
}

func (in *injector) chooseScratchName() string {
	return fmt.Sprintf("%s/%x", in.scratchDirectory, in.random.Uint64())
}

// blockGates blocks gates until unblock is called.
func blockGates(gates ...*proxy.Gate) (unblock func()) {
	var unblocks []func()
	for _, gate := range gates {
		unblocks = append(unblocks, gate.Block())
	}
	return func() {
		for _, unblock := range unblocks {
			unblock()
		}
	}
}
