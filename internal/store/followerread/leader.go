package followerread

import (
	"math"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/store/wire"
)

const (
	// LeaseDuration is the longest time for which a failed follower delays writes. It covers a heartbeat interval,
	// a read lease and several round trips.
	LeaseDuration = 200 * time.Millisecond
	// A session gets leases once it has stayed within maxLag of the quorum for probationPeriod.
	maxLag          = 30 * time.Millisecond
	probationPeriod = 500 * time.Millisecond
)

// Progress is the leader's view when a Request of Member arrives.
type Progress struct {
	Member, MatchIndex, CommitIndex, AppliedIndex, LastIndex uint64
	// LeaseExpiry is the time before which no other leader can be elected.
	LeaseExpiry time.Duration
}

type session struct {
	id     SessionID
	member uint64
	// probeIndex was the commit index at probedAt.
	probeIndex                        uint64
	probedAt, eligibleAt, requestedAt time.Duration

	expiresAt time.Duration
	// The follower may have missed entries up to minIndex, and blocks the later ones up to blockedIndex.
	minIndex, blockedIndex uint64
}

type hiddenCommand struct {
	index         uint64
	reads, writes spanSet
	endsAt        time.Duration
}

// Leader has the leases that a replica has granted. They still bind it after it has stopped leading.
type Leader struct {
	sessions []*session
	holds    []localHold
	hidden   []hiddenCommand

	reports           []Hold
	reportsCompleteAt time.Duration
}

func (leader *Leader) findSession(id SessionID) *session {
	if index := slices.IndexFunc(leader.sessions, func(other *session) bool { return other.id == id }); index >= 0 {
		return leader.sessions[index]
	}
	return nil
}

// HandleRequest takes a request of the current term.
func (leader *Leader) HandleRequest(now time.Duration, request Request, progress Progress) (grant Grant, isGranted bool) {
	leader.noteExpiredLeases(now)
	leader.sessions = slices.DeleteFunc(leader.sessions, func(other *session) bool { return other.requestedAt+LeaseDuration < now })
	current := leader.findSession(request.Session)
	if current == nil {
		current = &session{id: request.Session, member: progress.Member, eligibleAt: now + probationPeriod}
		leader.sessions = append(leader.sessions, current)
	}
	if current.requestedAt = now; progress.MatchIndex >= current.probeIndex {
		current.probeIndex, current.probedAt = progress.CommitIndex, now
	} else if now-current.probedAt > maxLag {
		current.eligibleAt = now + probationPeriod
	}
	duration := min(LeaseDuration, progress.LeaseExpiry-now)
	if now < current.eligibleAt || duration <= 0 {
		return Grant{}, false
	}
	if now >= current.expiresAt {
		current.minIndex, current.blockedIndex = progress.LastIndex, progress.LastIndex
	}
	current.expiresAt = max(current.expiresAt, now+duration)
	// A snapshot may have given the follower a hidden command.
	return Grant{request, subtractDrift(duration), current.minIndex}, leader.GetRevealedIndex(now, progress.AppliedIndex) >= current.minIndex
}

// HandleAcknowledgement takes the acknowledgement of the entries up to index in the current term.
func (leader *Leader) HandleAcknowledgement(now time.Duration, index uint64, acknowledgement Acknowledgement) {
	current := leader.findSession(acknowledgement.Session)
	if current == nil {
		return
	}
	for _, hold := range acknowledgement.Holds {
		switch {
		case hold.Index <= current.blockedIndex || hold.Index > index:
		case hold.FormerHolders != 0:
			leader.reports = append(leader.reports, hold)
		default:
			leader.holds = append(leader.holds, localHold{hold.CommandID, now + addDrift(hold.Remaining)})
		}
	}
	current.blockedIndex = max(current.blockedIndex, index)
}

// HasLease reports whether writes wait for member.
func (leader *Leader) HasLease(now time.Duration, member uint64) bool {
	return slices.ContainsFunc(leader.sessions, func(other *session) bool { return other.member == member && now < other.expiresAt })
}

// GetApplyLimit returns the last index that this replica may apply.
func (leader *Leader) GetApplyLimit(now time.Duration) uint64 {
	limit := uint64(math.MaxUint64)
	for _, current := range leader.sessions {
		if now < current.expiresAt {
			limit = min(limit, current.blockedIndex)
		}
	}
	return limit
}

// IsHiding reports whether a command is hidden or held. If not, HideCommand and GetHiddenDelay return 0.
func (leader *Leader) IsHiding(now time.Duration) bool {
	leader.holds = slices.DeleteFunc(leader.holds, func(hold localHold) bool { return hold.endsAt <= now })
	leader.hidden = slices.DeleteFunc(leader.hidden, func(command hiddenCommand) bool { return command.endsAt <= now })
	return len(leader.holds) > 0 || len(leader.hidden) > 0
}

// HideCommand takes each command in log order before it is applied, and returns how long its response must wait.
func (leader *Leader) HideCommand(now time.Duration, id CommandID, request *wire.Operation) time.Duration {
	endsAt := now
	for _, hold := range leader.holds {
		if hold.CommandID == id {
			endsAt = max(endsAt, hold.endsAt)
		}
	}
	return leader.HideUntil(now, endsAt, id.Index, request)
}

// HideUntil is HideCommand for a command of the entry at entryIndex whose holds end at endsAt, which is at least now.
func (leader *Leader) HideUntil(now, endsAt time.Duration, entryIndex uint64, request *wire.Operation) time.Duration {
	for index := range leader.hidden {
		if other := &leader.hidden[index]; other.endsAt > endsAt && findSpan(request, func(span wire.Span, isWrite bool) bool {
			return other.writes.intersectsSpan(span) || isWrite && other.reads.intersectsSpan(span)
		}) {
			endsAt = other.endsAt
		}
	}
	if endsAt > now {
		leader.hidden = append(leader.hidden, hiddenCommand{entryIndex, collectSpans(request, false), collectSpans(request, true), endsAt})
	}
	return endsAt - now
}

// GetHiddenDelay follows a read of the applied state, and returns how long its response must wait.
func (leader *Leader) GetHiddenDelay(now time.Duration, request *wire.Operation) (delay time.Duration) {
	for index := range leader.hidden {
		if command := &leader.hidden[index]; command.endsAt-now > delay && command.writes.intersectsRequest(request) {
			delay = command.endsAt - now
		}
	}
	return delay
}

// GetRevealedIndex returns the last index that followers may apply.
func (leader *Leader) GetRevealedIndex(now time.Duration, appliedIndex uint64) uint64 {
	for index := range leader.hidden {
		if command := &leader.hidden[index]; now < command.endsAt {
			return min(appliedIndex, command.index-1)
		}
	}
	return appliedIndex
}
