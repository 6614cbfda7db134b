package followerread

import (
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/store/readlease"
	"github.com/leasefs/leasefs/internal/store/wire"
)

type pendingEntry struct {
	index    uint64
	writes   spanSet
	isSorted bool
}

type localHold struct {
	CommandID
	endsAt time.Duration
}

// Follower is the state of one session. The caller replaces it when the term changes, and before it installs a snapshot.
type Follower struct {
	Session SessionID

	expiresAt time.Duration
	minIndex  uint64
	pending   []pendingEntry
	holds     []localHold
	reports   []Hold
}

// Admission lets a read be answered in Session from a state that includes Index.
type Admission struct {
	Session SessionID
	Index   uint64
	// MayLeaseKeys means that the follower's lease outlasts any read lease for this request.
	MayLeaseKeys bool
}

// HandleGrant takes grants in any order.
func (follower *Follower) HandleGrant(grant Grant) {
	if grant.Session == follower.Session {
		follower.expiresAt, follower.minIndex = max(follower.expiresAt, grant.SentAt+grant.Duration), max(follower.minIndex, grant.MinIndex)
	}
}

// BlockCommand takes each command of each appended entry in log order, before the entry is acknowledged. leaseDelay
// is how long this replica's read leases forbid the command.
func (follower *Follower) BlockCommand(now time.Duration, id CommandID, request *wire.Operation, leaseDelay time.Duration) {
	if len(follower.pending) == 0 || follower.pending[len(follower.pending)-1].index != id.Index {
		follower.pending = append(follower.pending, pendingEntry{index: id.Index})
	}
	entry := &follower.pending[len(follower.pending)-1]
	entry.writes.addSpans(request, true)
	entry.isSorted = false
	if leaseDelay > 0 {
		follower.holds = append(follower.holds, localHold{id, now + leaseDelay})
	}
}

// BuildAcknowledgement covers all entries that were passed to BlockCommand.
func (follower *Follower) BuildAcknowledgement(now time.Duration) Acknowledgement {
	follower.holds = slices.DeleteFunc(follower.holds, func(hold localHold) bool { return hold.endsAt <= now })
	acknowledgement := Acknowledgement{Session: follower.Session, Holds: slices.Clone(follower.reports)}
	for _, hold := range follower.holds {
		acknowledgement.Holds = append(acknowledgement.Holds, Hold{CommandID: hold.CommandID, Remaining: hold.endsAt - now})
	}
	return acknowledgement
}

// UnblockEntries forgets the entries up to appliedIndex.
func (follower *Follower) UnblockEntries(appliedIndex uint64) {
	follower.pending = slices.DeleteFunc(follower.pending, func(entry pendingEntry) bool { return entry.index <= appliedIndex })
	follower.reports = slices.DeleteFunc(follower.reports, func(report Hold) bool { return report.Index <= appliedIndex })
}

// HasLease reports whether the leader waits for this follower.
func (follower *Follower) HasLease(now time.Duration) bool { return now < follower.expiresAt }

// AdmitRead returns false without a lease. now must not precede the arrival of request.
func (follower *Follower) AdmitRead(now time.Duration, request *wire.Operation) (Admission, bool) {
	if !follower.HasLease(now) {
		return Admission{}, false
	}
	admission := Admission{follower.Session, follower.minIndex, now+addDrift(readlease.MaxDuration) <= follower.expiresAt}
	for position := len(follower.pending) - 1; position >= 0 && follower.pending[position].index > admission.Index; position-- {
		entry := &follower.pending[position]
		if !entry.isSorted {
			slices.Sort(entry.writes.keys)
			entry.isSorted = true
		}
		if entry.writes.intersectsRequest(request) {
			admission.Index = entry.index
		}
	}
	return admission, true
}
