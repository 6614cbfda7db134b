package check

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/leasefs/leasefs/test/history"
)

// FullVolume is the Action of the only fault that may cause ENOSPC. It may cause no other error.
const FullVolume history.Action = "full_volume"

// QuotaLimit is the Action of the only fault that may cause EDQUOT. It may cause no other error.
const QuotaLimit history.Action = "quota_limit"

// CommonOutage is the Action of a fault that cuts all nodes off from the store. It fences none, so it may only let a signal interrupt a call.
const CommonOutage history.Action = "common_outage"

const quotaExceeded = "EDQUOT"

// MachineFailure is the Action of a fault that also ends the recorder, so that its calls never return.
const MachineFailure history.Action = "machine_failure"

// recoveryTimeout is the time after the end of a fault in which calls may still fail: the lease
// can expire that late, and the node then has to be fenced and to join again.
const recoveryTimeout = 15 * time.Second

// maxSplitWriteDuration is the time after which docs/limits.md permits a short write.
const maxSplitWriteDuration = 20 * time.Second

// The Go runtime sends signals to the recorder.
const interrupted = "EINTR"

// mayBeInterrupted reports whether failure lasted as long as docs/consistency.md requires for EINTR.
func mayBeInterrupted(failure operation, mayLackQuorum bool) bool {
	if failure.Action == history.Close || failure.Action == history.Commit && failure.Name == "close" {
		return false
	}
	minDuration := 20 * time.Second
	if mayLackQuorum {
		minDuration = 3 * time.Second
	}
	return failure.IsBlocking || failure.Return-failure.Call >= int64(minDuration)
}

// isFaultError reports whether a fault may cause the error of failure, as docs/consistency.md lists
// them. ESTALE needs an open file that another node removes while this one is fenced.
func isFaultError(failure operation) bool {
	if failure.Error == "ESTALE" {
		isRead := failure.Action == history.Open || failure.Action == history.Read || failure.Action == history.ReadReplaced
		usesDescriptor := failure.OpenedAt != 0 || slices.Contains([]history.Action{history.Open, history.Create, history.CreateExclusive}, failure.Action)
		isRemovable := failure.Workload == history.Publish || failure.Workload == history.Archives
		return isRemovable && isRead || failure.Workload == history.Names && usesDescriptor
	}
	if failure.Error == history.HolderKilled {
		return mayHoldLock(failure)
	}
	return slices.Contains([]string{"EIO", "ENOTCONN", "ECONNABORTED", "ENOSPC", quotaExceeded}, failure.Error) || isShortSplitAppend(failure)
}

// mayHoldLock reports whether the process of o can have had an advisory lock since o.GetStart(), or at the end of its previous call.
// The descriptors for FIONREAD stay locked between calls.
func mayHoldLock(o operation) bool {
	return o.HasAdvisoryLock || o.Action == history.LockShared || o.Action == history.LockExclusive || o.Name == "FIONREAD"
}

// isShortSplitAppend reports whether a later request of a split append has failed. The kernel discards its errno.
func isShortSplitAppend(failure operation) bool {
	return failure.Workload == history.SplitAppends && failure.Error == io.ErrShortWrite.Error()
}

// checkErrors reports each kind of failure that no fault explains, with its first occurrences.
func checkErrors(operations []operation, options Options) []Violation {
	const evidenceLimit = 3
	faults := slices.DeleteFunc(slices.Clone(operations), func(o operation) bool { return o.Workload != history.Faults })
	failures := map[string][]operation{}
	failed := slices.DeleteFunc(slices.Clone(operations), func(o operation) bool { return !o.HasFailed() || o.Workload == history.Faults })
	for _, o := range failed {
		if o.CloseError != "" { // It needs a fault of its own.
			o.Action, o.Error = history.Close, o.CloseError
			failed = append(failed, o)
		}
	}
	slices.SortStableFunc(failed, func(x, y operation) int { return cmp.Compare(x.Return, y.Return) })
	runningWrites, closedWrites := listFencedWrites(operations, options.Fences)
	losses := listPossibleLosses(slices.Concat(listFailedWrites(operations), runningWrites), operations, faults, options)
	falseLosses := listPossibleLosses(closedWrites, operations, faults, options)
	for _, o := range failed {
		reason := explainFailure(o, faults, options)
		if reason == "" && o.Error == "ESTALE" && !mayFollowRemoval(o, operations) {
			reason = "although no call removed a file"
		}
		if reason != "" && !mayReportMark(o, faults) && !IsReadOfIncompleteOutput(o, operations, faults) && !losses.takeReportedLoss(o) {
			if falseLosses.takeReportedLoss(o) {
				reason = ReportAfterClose
			}
			message := fmt.Sprintf("%s %s failed with %q %s", o.Workload, o.Action, o.Error, reason)
			failures[message] = append(failures[message], o)
		}
	}
	var violations []Violation
	for _, message := range slices.Sorted(maps.Keys(failures)) {
		evidence := failures[message]
		violations = append(violations, Violation{
			Message: fmt.Sprintf("%s (count %d)", message, len(evidence)), Evidence: evidence[:min(len(evidence), evidenceLimit)],
		})
	}
	return violations
}

// mayFollowRemoval reports whether a name of the object of failure may have been removed while failure used its file.
func mayFollowRemoval(failure operation, operations []operation) bool {
	return slices.ContainsFunc(operations, func(o operation) bool {
		isRemoval := o.Action == history.Unlink || o.Action == history.Rmdir || o.Action == history.Rename ||
			o.Workload == history.Publish && o.Action == history.Write
		return isRemoval && o.Object == failure.Object && o.Answer == "" && o.Call <= failure.Return && (o.HasFailed() || failure.GetStart() <= o.Return)
	})
}

// mayReportMark reports whether failure is the link of a file that an earlier fault may have marked. The
// Mixed workload never truncates to size 0, so the mark stays.
func mayReportMark(failure operation, faults []operation) bool {
	return failure.Workload == history.Mixed && failure.Action == history.Link && failure.Error == "EIO" &&
		slices.ContainsFunc(faults, func(fault operation) bool { return fault.Node != history.NoNode && fault.Call <= failure.Return })
}

// mayCauseError reports whether fault has begun before the return of failure, and is of a kind that can cause its error.
func mayCauseError(fault, failure operation) bool {
	return (!fault.HasNoExit || failure.Error != "ENOTCONN" && failure.Error != "ECONNABORTED") &&
		(failure.Error == "ENOSPC") == (fault.Action == FullVolume) &&
		(failure.Error == quotaExceeded) == (fault.Action == QuotaLimit) &&
		(fault.Action != CommonOutage || failure.Error == interrupted) &&
		fault.Call <= failure.Return
}

// MayFailCalls reports whether fault may still fail calls of node at the time start, or later.
func MayFailCalls(fault history.Operation, node int, start int64) bool {
	return affectsNode(fault, node) && start <= fault.Return+int64(recoveryTimeout)
}

func affectsNode(fault operation, node int) bool {
	return fault.Node == history.AllNodes || fault.Node == node
}

// explainFailure returns why the failure is a violation, or "" if a fault may have caused it.
func explainFailure(failure operation, faults []operation, options Options) string {
	followsFault := func(start int64) bool {
		return options.HasUnrecordedFaults || slices.ContainsFunc(faults, func(fault operation) bool {
			return MayFailCalls(fault, failure.Node, start) && mayCauseError(fault, failure)
		})
	}
	switch {
	case failure.IsAudit:
		return "in the audit"
	case failure.Error == history.Killed, failure.Error == interrupted && mayBeInterrupted(failure, followsFault(failure.Call)):
		return ""
	case isShortSplitAppend(failure) && failure.Return-failure.Call >= int64(maxSplitWriteDuration):
		return ""
	case options.HasUnrecordedFaults && failure.Error == history.NoReturn:
		return ""
	case failure.Error == history.NoReturn && slices.ContainsFunc(faults, func(fault operation) bool {
		return fault.Action == MachineFailure && affectsNode(fault, failure.Node) && failure.Call <= fault.Return
	}):
		return ""
	case !isFaultError(failure):
		return "although no fault may cause that error"
	case followsFault(failure.GetStart()):
		return ""
	}
	return "although no such fault affected the node"
}
