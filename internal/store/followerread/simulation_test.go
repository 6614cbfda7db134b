package followerread

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/store/readlease"
)

var seedCount = flag.Uint64("seeds", 60, "number of simulated runs without a mutation")

// mutation removes one guard of the protocol.
type mutation string

const (
	skipApplyLimit          mutation = "skip_apply_limit"
	skipBlocking            mutation = "skip_blocking"
	skipExpiry              mutation = "skip_expiry"
	skipDriftMargin         mutation = "skip_drift_margin"
	skipCatchUp             mutation = "skip_catch_up"
	skipHolds               mutation = "skip_holds"
	countLeaseFromReceipt   mutation = "count_lease_from_receipt"
	outlastLeaderLease      mutation = "outlast_leader_lease"
	outlastFollowerLease    mutation = "outlast_follower_lease"
	forgetRemovedMember     mutation = "forget_removed_member"
	keepSessionAtRestart    mutation = "keep_session_at_restart"
	keepSessionAtSnapshot   mutation = "keep_session_at_snapshot"
	revealHiddenToReads     mutation = "reveal_hidden_to_reads"
	revealHiddenToFollowers mutation = "reveal_hidden_to_followers"
	ignoreComparedKeys      mutation = "ignore_compared_keys"
	ignoreReadsOfHidden     mutation = "ignore_reads_of_hidden"
)

var storeModel = porcupine.Model{
	Init: func() any { return keyValues{} },
	Step: func(state, input, output any) (bool, any) {
		values, c := state.(keyValues), input.(command)
		isValid := output == nil || output == values[c.readKey]
		if c.value != 0 {
			values[c.writeKey] = c.value
		}
		return isValid, values
	},
}

func (s *simulation) drawReplica() *modelReplica { return s.replicas[s.random.IntN(len(s.replicas))] }

// runClient sends one command after another to random replicas.
func (s *simulation) runClient(isWriter bool) {
	c := command{readKey: s.random.IntN(keyCount), writeKey: s.random.IntN(keyCount)}
	if isWriter {
		s.lastValue++
		c.value = s.lastValue
	}
	start, position, isFinished := s.now, len(s.history), false
	s.history = append(s.history, porcupine.Operation{Input: c, Call: int64(start), Return: math.MaxInt64})
	finishCommand := func() {
		if !isFinished {
			isFinished = true
			s.scheduleEvent(0, func() { s.runClient(isWriter) })
		}
	}
	s.scheduleEvent(300*time.Millisecond, finishCommand)
	replica := s.drawReplica()
	if s.now < replica.pausedUntil && s.random.IntN(50) != 0 { // Most clients keep running during a pause.
		finishCommand()
		return
	}
	replica.runAfter(0, func() {
		replica.serveCommand(c, s.random.IntN(25) == 0, func(value int, isLeased bool) {
			s.history[position].Output, s.history[position].Return = value, int64(s.now)
			// The client's clock is the slowest, and it uses the lease at its last instant.
			if end := int64(start + readlease.MaxDuration); isLeased && end > int64(s.now) {
				s.history = append(s.history, porcupine.Operation{Input: c, Output: value, Call: end, Return: end})
			}
			if !replica.isLeader {
				s.followerReadCount++
			}
			finishCommand()
		}, finishCommand)
	})
}

func (s *simulation) injectFault() {
	s.scheduleEvent(s.drawDuration(900), s.injectFault)
	victim, end := s.drawReplica(), s.now+s.drawDuration(700)
	leader := victim
	if index := slices.IndexFunc(s.replicas, func(r *modelReplica) bool { return r.readClock() < r.getLeaseExpiry() }); index >= 0 {
		leader = s.replicas[index]
	}
	switch kind := s.random.IntN(7); {
	case kind == 0:
		victim.pausedUntil = end
	case kind == 1:
		victim.cutOffUntil = end
	case kind == 2:
		victim.pausedUntil, victim.cutOffUntil = end, end+LeaseDuration
	case kind == 3:
		victim.restartFromOldState()
	case kind == 4:
		leader.minorityUntil, victim.minorityUntil = end, end
	case kind == 5 && victim != leader:
		leader.sendSnapshot(victim)
	case victim != leader && !slices.ContainsFunc(s.replicas, func(r *modelReplica) bool { return !r.isVoter }):
		victim.isVoter, victim.cutOffUntil = false, math.MaxInt64
		if s.mutation == forgetRemovedMember {
			leader.leader.sessions = slices.DeleteFunc(leader.leader.sessions, func(other *session) bool { return other.member == victim.id })
		}
	}
}

func runSimulation(seed uint64, removedGuard mutation) (isLinearizable bool, followerReadCount int) {
	s := &simulation{
		mutation: removedGuard, random: rand.New(rand.NewPCG(seed, 0)), maxDelay: []int{1, 3, 12}[seed%3],
		events: map[time.Duration][]func(){}, appliedValues: map[int]bool{},
	}
	for id := range 3 + seed%2*2 {
		replica := &modelReplica{simulation: s, id: id + 1, clockRate: 1 + 0.05*float64(s.random.IntN(2)), isVoter: true, log: []logEntry{{}}}
		replica.startSession()
		s.replicas = append(s.replicas, replica)
	}
	for index := range 5 {
		s.runClient(index < 2)
	}
	s.scheduleEvent(time.Second, s.injectFault)
	for ; s.now < 5*time.Second; s.now += time.Millisecond {
		for _, event := range s.events[s.now] {
			event()
		}
		delete(s.events, s.now)
		for _, replica := range s.replicas {
			if s.now < replica.pausedUntil {
				continue
			}
			if replica.applyEntries(); replica.isLeader && s.now%heartbeatInterval == 0 {
				replica.broadcastLog()
			} else if s.random.IntN(10) == 0 {
				replica.tryElection()
			}
		}
	}
	history := slices.DeleteFunc(s.history, func(operation porcupine.Operation) bool {
		return operation.Output == nil && !s.appliedValues[operation.Input.(command).value]
	})
	return porcupine.CheckOperations(storeModel, history), s.followerReadCount
}

func TestSimulatedHistoriesAreLinearizable(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		isLinearizable, followerReadCount := runSimulation(seed, "")
		require.True(t, isLinearizable, "seed %d", seed)
		require.Greater(t, followerReadCount, 50, "seed %d", seed)
	}
}

func TestSimulationDetectsEachRemovedGuard(t *testing.T) {
	t.Parallel()
	for _, removedGuard := range []mutation{
		skipApplyLimit, skipBlocking, skipExpiry, skipDriftMargin, skipCatchUp, skipHolds, countLeaseFromReceipt, outlastLeaderLease,
		outlastFollowerLease, forgetRemovedMember, keepSessionAtRestart, keepSessionAtSnapshot,
		revealHiddenToReads, revealHiddenToFollowers, ignoreComparedKeys, ignoreReadsOfHidden,
	} {
		t.Run(string(removedGuard), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(300) {
				if isLinearizable, _ := runSimulation(seed, removedGuard); !isLinearizable {
					t.Logf("detected with seed %d", seed)
					return
				}
			}
			t.Fatal("all histories are linearizable")
		})
	}
}

func TestLaggingFollowerLosesItsLease(t *testing.T) {
	var leader Leader
	var now time.Duration
	requestFor := func(duration time.Duration, lagCount uint64) (isGranted bool) {
		for end := now + duration; now < end; now += heartbeatInterval {
			index := uint64(now / heartbeatInterval)
			_, isGranted = leader.HandleRequest(now, Request{1, now}, Progress{1, index - lagCount, index, index, index, now + leaderLease})
		}
		return isGranted
	}
	require.False(t, requestFor(probationPeriod, 0))
	require.True(t, requestFor(time.Second, 1))
	require.False(t, requestFor(time.Second, 3))
	require.EqualValues(t, uint64(math.MaxUint64), leader.GetApplyLimit(now))
	require.True(t, requestFor(time.Second, 0))
}

func TestHoldDelaysOnlyDependentCommands(t *testing.T) {
	leader := Leader{sessions: []*session{{id: 1, expiresAt: LeaseDuration}}}
	leader.HandleAcknowledgement(0, 2, Acknowledgement{1, []Hold{{CommandID: CommandID{1, 0}, Remaining: 8 * time.Millisecond}}})
	require.EqualValues(t, 2, leader.GetApplyLimit(0))
	require.Equal(t, 9*time.Millisecond, leader.HideCommand(0, CommandID{1, 0}, command{0, 1, 1}.buildRequest()))
	require.Zero(t, leader.HideCommand(0, CommandID{1, 1}, command{0, 2, 2}.buildRequest()))
	require.Equal(t, 9*time.Millisecond, leader.HideCommand(0, CommandID{2, 0}, command{1, 3, 3}.buildRequest()))
	for key, isHidden := range []bool{false, true, false, true} {
		require.Equal(t, isHidden, leader.GetHiddenDelay(0, command{readKey: key}.buildRequest()) > 0, "key %d", key)
	}
}
