package followerread

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/internal/store/wire"
)

// This file is a model of package replica: log replication, the leader's lease and the vote embargo.

const (
	keyCount          = 4
	heartbeatInterval = 20 * time.Millisecond
	leaderLease       = 250 * time.Millisecond
	voteEmbargo       = 280 * time.Millisecond
)

type keyValues [keyCount]int

// command returns the value of readKey. Unless value is 0, it then stores value in writeKey.
type command struct{ readKey, writeKey, value int }

func (c command) buildRequest() *wire.Operation {
	request := &wire.Operation{Kind: wire.KindTxn, Compares: []wire.Compare{{Span: wire.Span{Key: string(rune('a' + c.readKey))}}}}
	if c.readKey%2 == 0 {
		request.Compares[0].End = string(rune('b' + c.readKey))
	}
	if c.value != 0 {
		request.Failure = []wire.Operation{{Kind: wire.KindPut, Span: wire.Span{Key: string(rune('a' + c.writeKey))}}}
	}
	return request
}

type logEntry struct {
	command
	term int
}

type modelReplica struct {
	*simulation
	id                       uint64
	clockRate                float64
	pausedUntil, cutOffUntil time.Duration
	slowApplyUntil           time.Duration
	// Until minorityUntil, it reaches only the others in the minority.
	minorityUntil             time.Duration
	isVoter, isLeader         bool
	term                      int
	log                       []logEntry
	commitIndex, appliedIndex uint64
	values                    keyValues
	embargoEnd                time.Duration

	termStartIndex uint64
	matchIndexes   map[*modelReplica]uint64
	heartbeatTimes map[*modelReplica]uint64
	responders     map[uint64]func(value int)

	leader       Leader
	follower     Follower
	keyLeaseEnds [keyCount]time.Duration
}

type simulation struct {
	mutation mutation
	random   *rand.Rand
	now      time.Duration
	maxDelay int
	events   map[time.Duration][]func()
	replicas []*modelReplica
	lastTerm int

	history           []porcupine.Operation
	lastValue         int
	appliedValues     map[int]bool
	followerReadCount int
}

func (s *simulation) scheduleEvent(delay time.Duration, event func()) {
	at := (s.now + delay).Truncate(time.Millisecond) + time.Millisecond
	s.events[at] = append(s.events[at], event)
}

func (s *simulation) drawDuration(maxMilliseconds int) time.Duration {
	return time.Duration(s.random.IntN(maxMilliseconds)) * time.Millisecond
}

func (r *modelReplica) readClock() time.Duration {
	return time.Duration(r.id)*time.Hour + time.Duration(float64(r.now)*r.clockRate)
}

// runAfter waits for delay on the replica's clock, and for the end of a pause.
func (r *modelReplica) runAfter(delay time.Duration, event func()) {
	r.scheduleEvent(time.Duration(float64(delay)/r.clockRate), func() {
		if r.now < r.pausedUntil {
			r.runAfter(r.pausedUntil-r.now, event)
		} else {
			event()
		}
	})
}

// sendMessage loses and reorders messages. Like Raft, it delivers none from an earlier term.
func (r *modelReplica) sendMessage(to *modelReplica, receive func()) {
	if term := r.term; r.now >= max(r.cutOffUntil, to.cutOffUntil) && (r.now < r.minorityUntil) == (r.now < to.minorityUntil) && r.random.IntN(50) != 0 {
		to.runAfter(r.drawDuration(r.maxDelay), func() {
			if to.enterTerm(term); to.term == term {
				receive()
			}
		})
	}
}

func (r *modelReplica) startSession() { r.follower = Follower{Session: SessionID(r.random.Uint64())} }

func (r *modelReplica) enterTerm(term int) {
	if term > r.term {
		r.term, r.isLeader, r.responders = term, false, nil
		r.startSession()
	}
}

// getQuorumValue returns the highest value that a majority of the voters has reached.
func (r *modelReplica) getQuorumValue(values map[*modelReplica]uint64, own uint64) uint64 {
	values[r] = own
	var sorted []uint64
	for _, other := range r.replicas {
		if other.isVoter {
			sorted = append(sorted, values[other])
		}
	}
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

func (r *modelReplica) getLeaseExpiry() time.Duration {
	if !r.isLeader || r.appliedIndex < r.termStartIndex {
		return 0
	}
	return time.Duration(r.getQuorumValue(r.heartbeatTimes, uint64(r.readClock()))) + leaderLease
}

func (r *modelReplica) tryElection() {
	var voters []*modelReplica
	voterCount, last := 0, r.log[len(r.log)-1]
	for _, other := range r.replicas {
		otherTerm := other.log[len(other.log)-1].term
		isReachable := r.now >= max(other.pausedUntil, other.cutOffUntil, other.minorityUntil)
		if other.isVoter {
			voterCount++
			if isReachable && other.getLeaseExpiry() < other.readClock() && other.readClock() >= other.embargoEnd &&
				(otherTerm < last.term || otherTerm == last.term && len(other.log) <= len(r.log)) {
				voters = append(voters, other)
			}
		}
	}
	if 2*len(voters) <= voterCount || !slices.Contains(voters, r) {
		return
	}
	r.lastTerm++
	for _, voter := range voters {
		voter.enterTerm(r.lastTerm)
		voter.embargoEnd = voter.readClock() + voteEmbargo
	}
	r.log = append(slices.Clip(r.log), logEntry{term: r.term})
	r.isLeader, r.termStartIndex, r.responders = true, uint64(len(r.log)), map[uint64]func(int){}
	r.matchIndexes, r.heartbeatTimes = map[*modelReplica]uint64{}, map[*modelReplica]uint64{}
	r.broadcastLog()
}

func (r *modelReplica) broadcastLog() {
	log, sentAt, revealedIndex := slices.Clip(r.log), r.readClock(), r.leader.GetRevealedIndex(r.readClock(), r.appliedIndex)
	if r.mutation == revealHiddenToFollowers {
		revealedIndex = r.appliedIndex
	}
	for _, other := range r.replicas {
		if other != r {
			r.sendMessage(other, func() { other.receiveLog(r, log, revealedIndex, sentAt) })
		}
	}
}

func (r *modelReplica) receiveLog(leader *modelReplica, log []logEntry, commitIndex uint64, sentAt time.Duration) {
	now, sharedCount := r.readClock(), min(len(log), len(r.log))
	for log[sharedCount-1] != r.log[sharedCount-1] {
		sharedCount--
	}
	for offset, entry := range log[sharedCount:] {
		if r.log = log; r.mutation != skipBlocking {
			r.follower.BlockCommand(now, CommandID{Index: uint64(sharedCount + offset + 1)}, entry.buildRequest(), r.keyLeaseEnds[entry.writeKey]-now)
		}
	}
	r.commitIndex, r.embargoEnd = max(r.commitIndex, commitIndex), now+voteEmbargo
	encoded, request := r.follower.BuildAcknowledgement(now).Encode(), Request{r.follower.Session, now}
	r.sendMessage(leader, func() {
		if acknowledgement, err := DecodeAcknowledgement(encoded); err == nil && leader.isLeader {
			leader.heartbeatTimes[r] = max(leader.heartbeatTimes[r], uint64(sentAt))
			leader.receiveAcknowledgement(r, uint64(len(log)), acknowledgement)
			leader.receiveRequest(r, request)
		}
	})
}

func (r *modelReplica) receiveAcknowledgement(from *modelReplica, index uint64, acknowledgement Acknowledgement) {
	if r.mutation == skipHolds {
		acknowledgement.Holds = nil
	}
	r.leader.HandleAcknowledgement(r.readClock(), index, acknowledgement)
	r.matchIndexes[from] = max(r.matchIndexes[from], index)
	if quorumIndex := r.getQuorumValue(r.matchIndexes, uint64(len(r.log))); quorumIndex >= r.termStartIndex {
		r.commitIndex = max(r.commitIndex, quorumIndex)
	}
}

func (r *modelReplica) receiveRequest(from *modelReplica, request Request) {
	progress := Progress{from.id, r.matchIndexes[from], r.commitIndex, r.appliedIndex, uint64(len(r.log)), r.getLeaseExpiry()}
	if r.mutation == outlastLeaderLease {
		progress.LeaseExpiry = math.MaxInt64
	}
	grant, isGranted := r.leader.HandleRequest(r.readClock(), request, progress)
	switch r.mutation {
	case skipExpiry:
		grant.Duration = time.Hour
	case skipDriftMargin:
		grant.Duration = addDrift(grant.Duration)
	case skipCatchUp:
		grant.MinIndex = 0
	default:
	}
	if isGranted {
		r.sendMessage(from, func() {
			if r.mutation == countLeaseFromReceipt {
				grant.SentAt = from.readClock()
			}
			from.follower.HandleGrant(grant)
		})
	}
}

func (r *modelReplica) applyEntries() {
	now := r.readClock()
	for r.now >= r.slowApplyUntil && r.appliedIndex < r.commitIndex && (r.appliedIndex < r.leader.GetApplyLimit(now) || r.mutation == skipApplyLimit) {
		entry := r.log[r.appliedIndex]
		r.appliedIndex++
		request, delay, result := entry.buildRequest(), time.Duration(0), r.values[entry.readKey]
		if r.mutation == ignoreComparedKeys {
			request.Compares = nil
		}
		if r.leader.IsHiding(now) {
			delay = r.leader.HideCommand(now, CommandID{Index: r.appliedIndex}, request)
		}
		if r.mutation == ignoreReadsOfHidden && delay > 0 {
			r.leader.hidden[len(r.leader.hidden)-1].reads = spanSet{}
		}
		if entry.value != 0 {
			r.values[entry.writeKey], r.appliedValues[entry.value] = entry.value, true
		}
		if respond := r.responders[r.appliedIndex]; respond != nil {
			r.runAfter(delay, func() { respond(result) })
		}
	}
}

// serveCommand may never respond. isLeased means that the client has a lease on the key that it has read.
func (r *modelReplica) serveCommand(c command, asksForLease bool, respond func(value int, isLeased bool), reject func()) {
	now, value := r.readClock(), r.values[c.readKey]
	admission, isAdmitted := r.follower.AdmitRead(now, c.buildRequest())
	switch hasLease := now < r.getLeaseExpiry(); {
	case hasLease && c.value != 0:
		r.log = append(r.log, logEntry{c, r.term})
		r.responders[uint64(len(r.log))] = func(result int) { respond(result, false) }
		r.broadcastLog()
	case hasLease && r.mutation == revealHiddenToReads:
		respond(value, false)
	case hasLease:
		r.runAfter(r.leader.GetHiddenDelay(now, c.buildRequest()), func() { respond(value, false) })
	case !isAdmitted || c.value != 0:
		reject()
	case r.appliedIndex < admission.Index:
		r.runAfter(r.drawDuration(2*r.maxDelay), func() {
			if r.follower.Session == admission.Session && r.appliedIndex >= admission.Index {
				respond(r.values[c.readKey], false)
			} else {
				reject()
			}
		})
	case asksForLease && (admission.MayLeaseKeys || r.mutation == outlastFollowerLease):
		r.keyLeaseEnds[c.readKey] = now + addDrift(readlease.MaxDuration)
		respond(value, true)
	default:
		respond(value, false)
	}
}

// restartFromOldState keeps the log, as recovery ensures, but has applied none of it.
func (r *modelReplica) restartFromOldState() {
	session := r.follower.Session
	if r.startSession(); r.mutation == keepSessionAtRestart {
		r.follower.Session = session
	}
	r.isLeader, r.responders, r.leader, r.keyLeaseEnds = false, nil, Leader{}, [keyCount]time.Duration{}
	r.values, r.appliedIndex, r.commitIndex = keyValues{}, 0, 0
	r.embargoEnd, r.slowApplyUntil = r.readClock()+voteEmbargo, r.now+r.drawDuration(1500)
}

func (r *modelReplica) sendSnapshot(to *modelReplica) {
	log, values := slices.Clip(r.log[:r.appliedIndex]), r.values
	r.sendMessage(to, func() {
		if index := uint64(len(log)); index > to.appliedIndex {
			if len(to.log) < len(log) || to.log[index-1] != log[index-1] {
				to.log = log
			}
			if to.values, to.appliedIndex = values, index; r.mutation != keepSessionAtSnapshot {
				to.startSession()
			}
		}
	})
}
