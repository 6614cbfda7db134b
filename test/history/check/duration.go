package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasefs/leasefs/test/history"
)

// maxWaitWithoutFault exceeds the promised takeover of a dead node's locks, since a call can queue behind many others.
const maxWaitWithoutFault = 45 * time.Second

// DiskStall is the Action of a fault that blocks all requests to the disk. It may delay calls, but may cause no error.
const DiskStall history.Action = "stall_disk"

// checkDurations reports the first call that stays blocked for maxWaitWithoutFault while no node, quorum or disk has a fault.
func checkDurations(operations []operation) []Violation {
	faults := slices.DeleteFunc(slices.Clone(operations), func(o operation) bool {
		return o.Workload != history.Faults || (o.Node == history.NoNode && o.Action != DiskStall)
	})
	for _, o := range operations {
		if o.Workload == history.Faults || o.Error == history.NoReturn { // checkErrors judges the latter.
			continue
		}
		if duration := findLongestTimeWithoutFault(o, faults); duration > maxWaitWithoutFault {
			return []Violation{*newViolation(fmt.Sprintf("a call stayed blocked for %v without a fault", duration.Round(time.Second)), o)}
		}
	}
	return nil
}

// findLongestTimeWithoutFault returns the longest part of o that overlaps none of faults, which are in call order.
func findLongestTimeWithoutFault(o operation, faults []operation) time.Duration {
	var longest int64
	start := o.Call
	for _, fault := range faults {
		longest, start = max(longest, min(fault.Call, o.Return)-start), max(start, fault.Return)
	}
	return time.Duration(max(longest, o.Return-start))
}
