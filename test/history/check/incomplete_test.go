package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
)

func TestOnlyAnUnacknowledgedOutputMayBeUnreadable(t *testing.T) {
	newOperation := func(workload history.Workload, action history.Action, name string) operation {
		return operation{Workload: workload, Object: "group", Action: action, Name: name}
	}
	write, read := newOperation(history.Durable, history.Write, "a"), withFailure(withNode(newOperation(history.Durable, history.Read, "a"), 1))
	truncation, commit := newOperation(history.Versions, history.Truncate, "O_TRUNC"), newOperation(history.Versions, history.Commit, "close")
	versionRead := withFailure(withNode(newOperation(history.Versions, history.Read, ""), 1))
	auditCheck := withAudit(withFailure(newOperation(history.Versions, history.CheckReadable, "")))
	record, logRead := newOperation(history.Appends, history.Write, ""), withFailure(withNode(newOperation(history.Appends, history.Read, ""), 1))
	fault := operation{Workload: history.Faults, Action: "kill_node"}
	refusedWrite := write
	refusedWrite.Error = quotaExceeded
	refusedAppend := record
	refusedAppend.Error = quotaExceeded
	refusedClose := refusedWrite
	refusedClose.CloseError = quotaExceeded
	refusedLogClose := refusedAppend
	refusedLogClose.CloseError = quotaExceeded
	unclosedWrite := refusedWrite
	unclosedWrite.CloseError = "EIO"
	for name, testCase := range map[string]struct {
		operations []operation
		isAllowed  bool
	}{
		"failed write":                 {[]operation{withFailure(write), read}, true},
		"EDQUOT":                       {[]operation{refusedWrite, fault, read}, false},
		"EDQUOT and a failed close":    {[]operation{unclosedWrite, read}, true},
		"EDQUOT from the close too":    {[]operation{refusedClose, read}, true},
		"EDQUOT from a log's close":    {[]operation{refusedLogClose, logRead}, false},
		"EDQUOT of a new log":          {[]operation{refusedAppend, logRead}, false},
		"EDQUOT of a shared log":       {[]operation{record, withNode(record, 1), record, refusedAppend, logRead}, false},
		"acknowledged write":           {[]operation{write, fault, read}, false},
		"failed write of another file": {[]operation{write, withFailure(newOperation(history.Durable, history.Write, "b")), read}, false},
		"failed append to a new log":   {[]operation{record, withNode(record, 1), withFailure(record), logRead}, true},
		"failed shared append":         {[]operation{record, withNode(record, 1), record, withFailure(record), logRead}, false},
		"log that is shared later":     {[]operation{withFailure(record), record, withNode(record, 1), record, logRead}, true},
		"unfinished rewrite":           {[]operation{truncation, fault, versionRead}, true},
		"rewrite without a fault":      {[]operation{truncation, versionRead}, false},
		"fault of another node":        {[]operation{truncation, withNode(fault, 2), versionRead}, false},
		"committed rewrite":            {[]operation{truncation, commit, fault, versionRead}, false},
		"repeated rewrite":             {[]operation{truncation, fault, truncation, versionRead}, false},
		"audit before the accept":      {[]operation{truncation, fault, auditCheck}, true},
		"audit after the accept":       {[]operation{truncation, fault, withAudit(versionRead)}, false},
	} {
		operations := assignTimes(testCase.operations)
		faults := selectOperations(operations, fault.Action)
		require.Equal(t, testCase.isAllowed, IsReadOfIncompleteOutput(operations[len(operations)-1], operations, faults), name)
	}
}

func TestOnlyAnUnacknowledgedOutputMayHaveAnUnreadableByte(t *testing.T) {
	truncation := operation{Workload: history.Versions, Object: "group", Action: history.Truncate, Name: "O_TRUNC"}
	stat := operation{Workload: history.Versions, Object: "group", Action: history.Stat, Name: "stat", Node: 1, Size: history.WordSize + 1}
	operations := assignTimes([]operation{truncation, {Workload: history.Faults, Action: "kill_node"}, stat})
	require.EqualValues(t, history.WordSize, removeUnreadableByte(operations[2], operations, operations[1:2]).Size)
	require.Equal(t, stat.Size, removeUnreadableByte(operations[2], operations, nil).Size, "without a fault")
}

func TestOnlyAnArchiveFileWithAFailedWriteMayHaveAnUnreadableByte(t *testing.T) {
	const length = 2 * history.WordSize
	for name, testCase := range map[string]struct {
		firstError, secondError string
		size                    int64
		isAllowed               bool
	}{
		"failed write":                   {"EIO", "", length + 1, true},
		"acknowledged write":             {"", "", length + 1, false},
		"failed write of another file":   {"", "EIO", length + 1, false},
		"size below that of a past stat": {"EIO", "", history.WordSize + 1, false},
	} {
		write := func(file, failure string) operation {
			return operation{Workload: history.Archives, Object: "group", Action: history.Write, Name: file, Stamp: 1, Length: length, Error: failure}
		}
		stat := func(size int64) operation {
			return operation{Workload: history.Archives, Object: "group", Action: history.Stat, Name: "1/1", Node: 1, Stamp: 1, Size: size, Mode: history.ExtractedMode}
		}
		operations := assignTimes([]operation{write("1/1", testCase.firstError), write("1/2", testCase.secondError), stat(length), stat(testCase.size)})
		operations[3] = removeUnreadableByte(operations[3], operations, nil)
		require.Equal(t, testCase.isAllowed, checkArchives(operations) == nil, name)
	}
}
