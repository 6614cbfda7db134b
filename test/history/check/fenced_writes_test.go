package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
)

func TestFenceExplainsOnlyTheReportOfARunningWrite(t *testing.T) {
	newStore := func(node int, object string, callSecond int64) operation {
		return operation{
			Node: node, Workload: history.Mixed, Object: object, Action: history.Write, IsSynced: true,
			Call: callSecond * second, Return: callSecond*second + second/10,
		}
	}
	newReport := func(object string, callSecond int64) operation { return withFailure(newStore(2, object, callSecond)) }
	newPause := func(node int, callSecond int64) operation {
		return operation{Node: node, Workload: history.Faults, Action: "stop_node", Call: callSecond * second, Return: (callSecond + 10) * second}
	}
	pause, store, report := newPause(0, 100), newStore(0, "f#0", 99), newReport("f#1", 108)
	fence, laterFence, otherFence := Fence{0, 105 * second}, Fence{0, 205 * second}, Fence{1, 105 * second}
	blockedStore, read, register, unsynced, fullVolume := store, store, store, report, report
	blockedStore.Return, read.Action, register.Workload = 110*second, history.Read, history.Registers
	unsynced.IsSynced, fullVolume.Error = false, "ENOSPC"
	syncedAppend := newStore(0, "f", 99)
	closedAppend, blockedAppend := syncedAppend, syncedAppend
	closedAppend.IsSynced, blockedAppend.Return = false, 110*second
	blockedReport := newReport("f#1", 101)
	blockedReport.Return = 106 * second

	const afterClose, unexplained = ReportAfterClose, "unexplained"
	for name, testCase := range map[string]struct {
		operations []operation
		fences     []Fence
		// expected has the reasons of the violations, in sorted order.
		expected []string
	}{
		"store across the fence":       {[]operation{blockedStore, pause, report}, []Fence{fence}, nil},
		"append across the fence":      {[]operation{blockedAppend, pause, report}, []Fence{fence}, nil},
		"report that awaits the fence": {[]operation{blockedStore, pause, blockedReport}, []Fence{fence}, nil},

		"closed store":  {[]operation{store, pause, report}, []Fence{fence}, []string{afterClose}},
		"closed append": {[]operation{closedAppend, pause, report}, []Fence{fence}, []string{afterClose}},
		"two files":     {[]operation{blockedStore, newStore(0, "g#0", 100), pause, report, newReport("g#1", 109)}, []Fence{fence}, []string{afterClose}},
		"two nodes": {
			[]operation{blockedStore, newStore(1, "f#0", 99), pause, newPause(1, 100), blockedReport, report}, []Fence{fence, otherFence}, []string{afterClose},
		},
		"two fences with two stores": {
			[]operation{store, pause, report, newStore(0, "f#0", 199), newPause(0, 200), newReport("f#1", 208)}, []Fence{fence, laterFence}, []string{afterClose, afterClose},
		},
		"two fences with one store": {[]operation{store, pause, report, newPause(0, 200), newReport("f#1", 208)}, []Fence{fence, laterFence}, []string{afterClose, unexplained}},
		"second report":             {[]operation{store, pause, report, newReport("f#2", 109)}, []Fence{fence}, []string{afterClose, unexplained}},

		"synced append":                   {[]operation{syncedAppend, pause, report}, []Fence{fence}, []string{unexplained}},
		"fault without a fence":           {[]operation{store, pause, report}, nil, []string{unexplained}},
		"fence without a fault":           {[]operation{store, report}, []Fence{fence}, []string{unexplained}},
		"fence of another node":           {[]operation{store, pause, newPause(1, 100), report}, []Fence{otherFence}, []string{unexplained}},
		"another file":                    {[]operation{store, pause, newReport("g#1", 108)}, []Fence{fence}, []string{unexplained}},
		"read before the fence":           {[]operation{read, pause, report}, []Fence{fence}, []string{unexplained}},
		"another workload":                {[]operation{register, pause, report}, []Fence{fence}, []string{unexplained}},
		"withdrawn store":                 {[]operation{newStore(0, "f#0", 97), newStore(0, "g#0", 99), pause, report}, []Fence{fence}, []string{unexplained}},
		"store after the fence":           {[]operation{pause, newStore(0, "f#0", 106), report}, []Fence{fence}, []string{unexplained}},
		"report before the fence":         {[]operation{store, pause, newReport("f#1", 102)}, []Fence{fence}, []string{unexplained}},
		"report after a successful fsync": {[]operation{store, pause, newStore(1, "f#0", 130), newReport("f#1", 131)}, []Fence{fence}, []string{unexplained}},
		"second report for two stores":    {[]operation{store, blockedStore, pause, blockedReport, report}, []Fence{fence}, []string{unexplained}},
		"second report for a failed store": {
			[]operation{store, withFailure(blockedStore), pause, blockedReport, report}, []Fence{fence}, []string{unexplained},
		},
		"write without an fsync": {[]operation{store, pause, unsynced}, []Fence{fence}, []string{unexplained}},
		"another error":          {[]operation{store, pause, fullVolume}, []Fence{fence}, []string{unexplained}},
	} {
		t.Run(name, func(t *testing.T) {
			var reasons []string
			for _, violation := range checkErrors(testCase.operations, Options{Fences: testCase.fences}) {
				reason := unexplained
				if strings.Contains(violation.Message, afterClose) {
					reason = afterClose
				}
				reasons = append(reasons, slices.Repeat([]string{reason}, len(violation.Evidence))...)
			}
			slices.Sort(reasons)
			require.Equal(t, testCase.expected, reasons)
		})
	}
}
