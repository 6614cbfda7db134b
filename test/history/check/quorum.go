package check

import (
	"slices"
	"time"

	"github.com/leasefs/leasefs/test/history"
)

// NoQuorum is the Action of a fault throughout which its node cannot reach a quorum of the store.
const NoQuorum history.Action = "no_quorum"

const (
	// cacheValidity bounds the time for which a node may answer from its caches without a quorum.
	cacheValidity = 2 * time.Second
	// leaderValidity bounds the time for which a leader that has lost its followers still renews that validity.
	leaderValidity = 500 * time.Millisecond
)

// checkQuorum checks P5: a call that starts after the caches have expired does not succeed before
// the quorum is back. A close or fsync that may have nothing to publish is exempt.
func checkQuorum(operations []operation) []Violation {
	var violations []Violation
	for _, outage := range selectOperations(operations, NoQuorum) {
		expiry := outage.Call + int64(cacheValidity)
		if outage.Node == history.AllNodes {
			expiry += int64(leaderValidity)
		}
		index := slices.IndexFunc(operations, func(o operation) bool {
			if o.Workload == history.Roots && o.Answer != "" { // Nothing was mounted.
				return false
			}
			isInOutage := affectsNode(outage, o.Node) && o.Call > expiry && o.Return < outage.Return
			return isInOutage && !o.HasFailed() && o.Workload != history.Faults && o.Action != history.Close &&
				(o.Action != history.Commit || hasWriteBefore(o, outage.Call+int64(leaderValidity), operations))
		})
		if index >= 0 {
			violations = append(violations, *newViolation("a call succeeded without a quorum", outage, operations[index]))
		}
	}
	return violations
}

// hasWriteBefore reports whether the object of commit had a successful write between start and commit.
func hasWriteBefore(commit operation, start int64, operations []operation) bool {
	return slices.ContainsFunc(operations, func(o operation) bool {
		return o.Object == commit.Object && o.Action == history.Write && !o.HasFailed() && start < o.Call && o.Return < commit.Call
	})
}
