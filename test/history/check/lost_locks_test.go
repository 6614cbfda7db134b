package check

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/leasefs/leasefs/test/history"
)

func TestRefusalsForALostLock(t *testing.T) {
	fault := operation{Workload: history.Faults, Action: "kill_node", Return: 199 * second}
	laterFault := operation{Workload: history.Faults, Action: "kill_node"}
	pause := fault
	pause.HasNoExit = true
	refusal := operation{Action: history.Mkdir, Error: "EIO"}
	success := operation{Action: history.Mkdir}
	lostLock := operation{Action: history.Close, Name: "log:400", OpenedAt: 50 * second, HasAdvisoryLock: true, Error: "EIO"}
	failedUse := lostLock
	failedUse.Action, failedUse.Object, failedUse.Name = history.Stat, "log", "FIONREAD"
	disconnectedLock := lostLock
	disconnectedLock.Error = "ENOTCONN"
	disconnectedRequest := operation{Workload: history.Locks, Action: history.Close, OpenedAt: 50 * second, Error: "ENOTCONN"}
	inOtherProcess := func(o operation) operation { o.Process = 2; return o }
	newRead := func(path string, openedAt int64) operation {
		return inOtherProcess(operation{Action: history.Read, Object: path, OpenedAt: openedAt * second})
	}
	lateSuccess := success
	lateSuccess.Call, lateSuccess.Return = 301*second, 1000*second
	for name, testCase := range map[string]struct {
		operations []operation
		isExcused  bool
	}{
		"holder":                                {operations: []operation{fault, {}, refusal, lostLock}, isExcused: true},
		"successful change before the refusal":  {operations: []operation{fault, {}, success, refusal, laterFault, lostLock}},
		"successful change after the refusal":   {operations: []operation{fault, {}, refusal, success, laterFault, lostLock}},
		"successful change between failed uses": {operations: []operation{fault, {}, refusal, failedUse, success, lostLock}},
		"successful change before the fault":    {operations: []operation{fault, success, refusal, lostLock}, isExcused: true},
		"successful change beside the close":    {operations: []operation{fault, {}, refusal, lateSuccess, lostLock}, isExcused: true},
		"successful change after the close":     {operations: []operation{fault, {}, refusal, lostLock, success}, isExcused: true},
		"successful change of another process":  {operations: []operation{fault, {}, refusal, inOtherProcess(success), lostLock}, isExcused: true},
		"successful change of another node":     {operations: []operation{fault, {}, refusal, withNode(success, 1), lostLock}, isExcused: true},
		"change with an answer":                 {operations: []operation{fault, {}, refusal, withAnswer(success, "EEXIST"), lostLock}, isExcused: true},
		"open of an existing file":              {operations: []operation{fault, {}, refusal, {Action: history.Create}, lostLock}, isExcused: true},
		"store to a mapping":                    {operations: []operation{fault, {}, refusal, {Workload: history.Mixed, Action: history.Write}, lostLock}, isExcused: true},
		"another process":                       {operations: []operation{fault, {}, inOtherProcess(refusal), lostLock}},
		"another process with the file":         {operations: []operation{fault, {}, inOtherProcess(refusal), newRead("log", 60), lostLock}, isExcused: true},
		"another process with another file":     {operations: []operation{fault, {}, inOtherProcess(refusal), newRead("data", 60), lostLock}},
		"another process with a later open":     {operations: []operation{fault, {}, inOtherProcess(refusal), newRead("log", 250), lostLock}},
		"another process with an earlier use":   {operations: []operation{fault, newRead("log", 60), inOtherProcess(refusal), lostLock}},
		"holder of an ended node":               {operations: []operation{fault, {}, refusal, disconnectedLock}, isExcused: true},
		"requester of an ended node":            {operations: []operation{fault, {}, refusal, disconnectedRequest}, isExcused: true},
		"ENOTCONN without an exit":              {operations: []operation{pause, {}, refusal, disconnectedLock}},
		"fsync":                                 {operations: []operation{fault, {}, {Action: history.Commit, Error: "EIO"}, lostLock}},
	} {
		operations := assignTimes(testCase.operations)
		var faults []operation
		var failure operation
		for _, o := range operations {
			if o.Workload == history.Faults {
				faults = append(faults, o)
			} else if o.HasFailed() && o.OpenedAt == 0 {
				failure = o
			}
		}
		assert.Equal(t, testCase.isExcused, isRefusedForLostLock(failure, operations, faults), name)
	}
}
