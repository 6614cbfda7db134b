package check

import (
	"slices"
	"strings"

	"github.com/leasefs/leasefs/test/history"
)

// IsReadOfIncompleteOutput reports whether failure has read a file whose writer's node had a fault before a close or fsync had
// acknowledged that output. In the audit of a file that is accepted first, only history.CheckReadable may fail.
func IsReadOfIncompleteOutput(failure operation, operations, faults []operation) bool {
	isImmutable := failure.Workload == history.Durable || failure.Workload == history.Archives
	actions := []history.Action{history.CheckReadable}
	if isImmutable || !failure.IsAudit {
		actions = append(actions, history.Read, history.Stat, history.Close)
	}
	if failure.Error != "EIO" || failure.CloseError != "" || !slices.Contains(actions, failure.Action) || failure.Name == "stat" || (isImmutable && failure.Action != history.Read) {
		return false
	}
	file := getFileName(failure)
	if failure.Action == history.Close && file == "" { // The key of a retained descriptor has its path and flags.
		var isReadOnly bool
		if file, isReadOnly = strings.CutSuffix(failure.Name, ":0"); !isReadOnly {
			file = strings.TrimSuffix(failure.Name, ":400") // O_NOCTTY
		}
	}
	return slices.ContainsFunc(operations, func(o operation) bool {
		if o.Object != file || o.Call > failure.Return || (isImmutable && o.Name != failure.Name) {
			return false
		}
		switch o.Workload {
		case history.Durable, history.Archives: // A new file that a quota has cut short is no whole output either.
			return isFailedWrite(o) || (o.Action == history.Write && o.CloseError == quotaExceeded)
		case history.Appends, history.SplitAppends, history.Mixed:
			return isFailedWrite(o) && !isSharedLogAt(o.GetStart(), file, operations)
		case history.Versions:
			return o.Name == "O_TRUNC" && isRewriteCutOff(o, failure, operations, faults)
		}
		return false
	})
}

func isFailedWrite(o operation) bool { return o.Action == history.Write && mayHaveFailedDescriptor(o) }

// mayHaveFailedDescriptor is false after EDQUOT, unless the close of that descriptor has failed with another error.
func mayHaveFailedDescriptor(o operation) bool {
	return o.HasFailed() && (o.Error != quotaExceeded || (o.CloseError != "" && o.CloseError != quotaExceeded))
}

// isSharedLogAt reports whether the appending node of file has changed twice before deadline. A writer that opens the log after
// that leaves it readable when it fails. No workload empties a log.
func isSharedLogAt(deadline int64, file string, operations []operation) bool {
	var previous operation
	turnCount := 0
	for _, o := range operations {
		isAppend := o.Object == file && o.Action == history.Write && !o.HasFailed() && o.Return < deadline
		if isAppend && (turnCount == 0 || o.Node != previous.Node && o.Call > previous.Return) {
			if previous, turnCount = o, turnCount+1; turnCount == 3 {
				return true
			}
		}
	}
	return false
}

// removeUnreadableByte returns o with the true size, if it is a stat that may count the unreadable byte of an incomplete output.
// Every true size is a multiple of history.WordSize.
func removeUnreadableByte(o operation, operations, faults []operation) operation {
	if o.Action != history.Stat || o.Size%history.WordSize != 1 || o.Name == "lseek" || o.Name == "SEEK_HOLE" {
		return o
	}
	read := o
	if o.Workload != history.Archives { // Only there does Name identify the file, not the system call.
		read.Name = ""
	}
	if read.Action, read.Error = history.Read, "EIO"; IsReadOfIncompleteOutput(read, operations, faults) {
		o.Size--
	}
	return o
}

// isRewriteCutOff reports whether a fault of its node may have ended the rewrite that begins with truncation. A commit that has
// returned before read, or a later truncation, rules that out.
func isRewriteCutOff(truncation, read operation, operations, faults []operation) bool {
	end := read.Return
	for _, o := range operations {
		isCommit := o.Action == history.Commit || o.Name == "O_TRUNC" || (o.Action == history.Close && o.Name == "writer")
		isSameWriter := o.Workload == history.Versions && o.Node == truncation.Node
		if isSameWriter && isCommit && !o.HasFailed() && o.Call > truncation.Call {
			if o.Return < read.Call {
				return false
			}
			end = min(end, o.Return)
		}
	}
	return slices.ContainsFunc(faults, func(fault operation) bool {
		return fault.Call <= end && MayFailCalls(fault, truncation.Node, truncation.Call)
	})
}
