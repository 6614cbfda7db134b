package check

import (
	"cmp"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/test/history"
)

// A process that has lost an advisory lock gets EIO from each change until it closes the locked file, which other
// faults can delay beyond recoveryTimeout. See "Lost locks" in docs/consistency.md.

var (
	// certainChanges send the node a change whenever they succeed.
	certainChanges = []history.Action{
		history.CreateExclusive, history.UnlinkChild, history.Mkdir, history.Rmdir, history.Unlink, history.Link, history.RenameNoReplace,
		history.Write, history.WriteTemporary, history.Truncate, history.Allocate, history.Zero, history.Chmod,
	}
	// possibleChanges send none if the file exists, or if both names refer to one file. A Commit is never refused.
	possibleChanges = []history.Action{history.Create, history.CreateChild, history.Rename, history.RenameExchange}
)

// isRefusedForLostLock reports whether failure is a change that began while its process still counted as the holder of
// a lock that an earlier fault had ended. A later error from the locked descriptor shows that it was open, and had lost its lock.
func isRefusedForLostLock(failure operation, operations, faults []operation) bool {
	isChange := slices.Contains(certainChanges, failure.Action) || slices.Contains(possibleChanges, failure.Action)
	return failure.Error == "EIO" && !failure.IsAudit && isChange && slices.ContainsFunc(operations, func(holder operation) bool {
		if holder.Node != failure.Node || holder.Return < failure.Call || !mayReportLostLock(holder) {
			return false
		}
		heldTime := findLastSuccessTime(holder, operations)
		return heldTime < failure.Return && slices.ContainsFunc(faults, func(fault operation) bool {
			return MayFailCalls(fault, holder.Node, heldTime) && mayCauseError(fault, failure) && mayCauseError(fault, holder) &&
				(holder.Process == failure.Process || hasOpenFileSince(fault, failure, getOpenPath(holder), operations))
		})
	})
}

// mayReportLostLock includes a descriptor of an ended node on which a lock was only requested, as the next node does.
func mayReportLostLock(o operation) bool {
	isDisconnected := o.Error == "ENOTCONN" || o.Error == "ECONNABORTED"
	return o.OpenedAt != 0 && (o.HasAdvisoryLock && o.Error == "EIO" || isDisconnected && (o.HasAdvisoryLock || o.Workload == history.Locks))
}

// hasOpenFileSince reports whether the process of failure had a descriptor of path from the time of fault until failure.
// The node cannot tell whether that shares the lock of another process.
func hasOpenFileSince(fault, failure operation, path string, operations []operation) bool {
	return slices.ContainsFunc(operations, func(o operation) bool {
		return isSameProcess(o, failure) && o.OpenedAt != 0 && getOpenPath(o) == path &&
			MayFailCalls(fault, o.Node, o.OpenedAt) && o.OpenedAt <= failure.Return && failure.Call <= o.Return
	})
}

// getOpenPath also accepts the close of a retained descriptor, whose Name is PATH:FLAGS.
func getOpenPath(o operation) string {
	path, _, _ := strings.Cut(o.Name, ":")
	return cmp.Or(o.Object, path)
}

func isSameProcess(x, y operation) bool { return x.Node == y.Node && x.Process == y.Process }

// findLastSuccessTime returns the start of the last call that the loss of holder's lock would have failed: the open,
// a call through that descriptor, or a change by its process that has returned before the descriptor's last call.
func findLastSuccessTime(holder operation, operations []operation) int64 {
	usesDescriptor := func(o operation) bool {
		return isSameProcess(o, holder) && o.OpenedAt == holder.OpenedAt && getOpenPath(o) == getOpenPath(holder)
	}
	lastCall := holder.Call
	for _, o := range operations {
		if usesDescriptor(o) {
			lastCall = max(lastCall, o.Call)
		}
	}
	latest := holder.OpenedAt
	for _, o := range operations {
		if !o.HasFailed() && (usesDescriptor(o) || isSameProcess(o, holder) && o.Return < lastCall && isAdmittedChange(o)) {
			latest = max(latest, o.Call)
		}
	}
	return latest
}

// isAdmittedChange omits the writes of the Mixed workload, because a store to a present page needs no request.
func isAdmittedChange(o operation) bool {
	return o.Answer == "" && slices.Contains(certainChanges, o.Action) && (o.Workload != history.Mixed || o.Action != history.Write)
}
