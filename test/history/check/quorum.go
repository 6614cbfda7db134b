package check

import (
	"slices"
	"time"

	"github.com/leasefs/leasefs/test/history"
)

// NoQuorum is the Action of a fault throughout which its node cannot reach a quorum of the store.
const NoQuorum history.Action = "no_quorum"

// cacheValidity bounds the time for which a node may answer from its caches without a quorum.
const cacheValidity = 3 * time.Second

// checkQuorum checks P5: a call that starts after the caches have expired does not succeed before
// the quorum is back. Calls that only touch a descriptor or a write buffer are exempt.
func checkQuorum(operations []operation) []Violation {
	var violations []Violation
	for _, outage := range selectOperations(operations, NoQuorum) {
		index := slices.IndexFunc(operations, func(o operation) bool {
			isExempt := o.Workload == history.Faults || o.Workload == history.Locks || o.Action == history.Close ||
				o.Workload == history.Versions && o.Action != history.Read && o.Action != history.Stat
			return !isExempt && !o.HasFailed() && affectsNode(outage, o.Node) &&
				o.Call > outage.Call+int64(cacheValidity) && o.Return < outage.Return
		})
		if index >= 0 {
			violations = append(violations, *newViolation("a call succeeded without a quorum", outage, operations[index]))
		}
	}
	return violations
}
