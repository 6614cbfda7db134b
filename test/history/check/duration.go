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

// maxStallRecoveryTime limits the time after a DiskStall in which no call of a blocked workload returns.
const maxStallRecoveryTime = 15 * time.Second

// checkStallRecovery reports a call that is running at the end of a DiskStall, if its workload stays blocked for maxStallRecoveryTime.
func checkStallRecovery(operations []operation) []Violation {
	for _, stall := range operations {
		if stall.Workload != history.Faults || stall.Action != DiskStall {
			continue
		}
		hasRecovered := map[history.Workload]bool{history.Faults: true}
		for _, o := range operations {
			if o.Return > stall.Return && o.Return <= stall.Return+int64(maxStallRecoveryTime) {
				hasRecovered[o.Workload] = true
			}
		}
		for _, o := range operations {
			if o.Call <= stall.Return && o.Return > stall.Return && !hasRecovered[o.Workload] {
				return []Violation{*newViolation(fmt.Sprintf("no call of the workload returned within %v after a stall of the disk", maxStallRecoveryTime), o)}
			}
		}
	}
	return nil
}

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
	return checkStallRecovery(operations)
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
