package check

import (
	"fmt"

	"github.com/leasefs/leasefs/test/history"
)

// minRingRefusalCount is the number of refusals from which a history must also have an accepted append.
const minRingRefusalCount = 50

// checkRingRefusals rejects a history whose io_uring appends were all repeated with write(2), because it has checked none.
func checkRingRefusals(operations []operation) []Violation {
	counts := map[string]int{}
	for _, o := range selectSuccesses(operations, history.Write) {
		if o.Workload == history.SplitAppends {
			counts[o.Name]++
		}
	}
	if refusalCount := counts[history.RefusedRingMethod]; refusalCount >= minRingRefusalCount && counts[history.RingMethod] == 0 {
		return []Violation{{Message: fmt.Sprintf("all %d io_uring appends were refused", refusalCount)}}
	}
	return nil
}
