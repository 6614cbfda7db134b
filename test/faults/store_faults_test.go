package faults

import (
	"errors"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/history"
)

// replicaFailure fails the replicas with the given indexes until heal is called.
type replicaFailure func(c *cluster, indexes []int) (heal func() error, err error)

// storeFaults are each failure applied to the leader, to a follower and to a quorum.
var storeFaults = slices.Concat(
	newStoreFaults("kill", killReplicas),
	newStoreFaults("stop", stopReplicas),
	newStoreFaults("partition", newReplicaPartition(true, true)),
	newStoreFaults("block_output_of", newReplicaPartition(true, false)),
	newStoreFaults("block_input_of", newReplicaPartition(false, true)),
)

func newStoreFaults(verb string, fail replicaFailure) []faultKind {
	var kinds []faultKind
	for _, role := range []string{"leader", "follower", "quorum"} {
		kinds = append(kinds, faultKind{name: history.Action(verb + "_" + role), affectsAllNodes: role == "quorum", inject: func(in *injector) error {
			leader, err := in.findLeader()
			if err != nil {
				return err
			}
			indexes := map[string][]int{
				"leader":   {leader},
				"follower": {(leader + 1 + in.random.IntN(replicaCount-1)) % replicaCount},
				"quorum":   in.random.Perm(replicaCount)[:replicaCount/2+1],
			}[role]
			heal, err := fail(in.cluster, indexes)
			if role == "quorum" {
				err = errors.Join(err, in.recordOutage(history.AllNodes))
			} else {
				in.sleepForFault()
			}
			return errors.Join(err, heal())
		}})
	}
	return kinds
}

func (c *cluster) forEachReplica(indexes []int, call func(*daemon) error) (err error) {
	for _, index := range indexes {
		err = errors.Join(err, call(c.replicas[index]))
	}
	return err
}

func killReplicas(c *cluster, indexes []int) (func() error, error) {
	return func() error { return c.forEachReplica(indexes, (*daemon).start) }, c.forEachReplica(indexes, (*daemon).kill)
}

func stopReplicas(c *cluster, indexes []int) (func() error, error) {
	return func() error { return c.forEachReplica(indexes, (*daemon).resume) }, c.forEachReplica(indexes, (*daemon).pauseAndWait)
}

// pauseAndWait returns once the daemon has stopped. Until one of its threads gets a CPU for the signal, the others run on.
func (d *daemon) pauseAndWait() error {
	return errors.Join(d.pause(), waitUntil("stop of "+d.name, waitTimeout, func() bool {
		process, err := procfs.NewProc(d.getProcess().PID)
		if err != nil {
			return true
		}
		stat, err := process.Stat()
		return err != nil || stat.State == "T"
	}))
}

// newReplicaPartition cuts each replica off from its peers. Nodes still reach it, so a deposed
// leader has the chance to answer them.
func newReplicaPartition(blocksOutput, blocksInput bool) replicaFailure {
	return func(c *cluster, indexes []int) (func() error, error) {
		var gates []*proxy.Gate
		for _, index := range indexes {
			for peer := range replicaCount {
				if blocksOutput {
					gates = append(gates, &c.peers.Gates[index][peer])
				}
				if blocksInput {
					gates = append(gates, &c.peers.Gates[peer][index])
				}
			}
		}
		unblock := blockGates(gates...)
		return func() error { unblock(); return nil }, nil
	}
}
