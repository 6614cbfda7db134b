package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
)

func TestCheckMixed(t *testing.T) {
	first, other, truncation := newWrite(2, 0, 16), newWrite(3, 0, 8), operation{Action: history.Truncate}
	newLogSize := func(size int64) operation { return newSize(history.MixedHeaderLength + size) }
	copyOfZeros := newRead(0, history.HoleStamp, 16)
	copyOfZeros.Name = "sendfile"
	runScenarios(t, checkMixed, map[string]scenario{
		"truncation":                   {[]operation{first, truncation, other, newRead(0, 3, 8), newLogSize(8)}, ""},
		"concurrent truncation":        {[]operation{first, withLateReturn(truncation), newLogSize(16), newRead(0)}, ""},
		"failed truncation":            {[]operation{first, withFailure(truncation), newRead(0)}, ""},
		"failed truncation is settled": {[]operation{withFailure(truncation), first, other, newRead(0)}, "lacks"},
		"lost record":                  {[]operation{first, other, newRead(0, 3, 8)}, "lacks"},
		"truncated record returns":     {[]operation{first, truncation, newRead(0, 2, 16)}, "truncated"},
		"wrong order":                  {[]operation{first, other, newRead(0, 3, 8, 2, 16)}, "follows"},
		"zeros in a copy":              {[]operation{first, copyOfZeros}, "unknown"},
		"stale size":                   {[]operation{first, other, newLogSize(16)}, "size differs"},
		"size before a truncation":     {[]operation{first, truncation, newLogSize(16)}, "size differs"},
		"size inside a record":         {[]operation{withLateReturn(first), newLogSize(8)}, "size differs"},
	})
}

func TestOnlyASendfileBesideAnOwnAppendIsAKnownBug(t *testing.T) {
	sendfile := operation{Workload: history.Mixed, Object: "f#1", Action: history.Read, Name: "sendfile", Error: interrupted, Call: second, Return: 2 * second}
	record := operation{Workload: history.Mixed, Object: "f", Action: history.Write, Return: 3 * second}
	isKnownBug := func(change func(sendfile, record *operation)) bool {
		operations := []operation{record, sendfile}
		change(&operations[1], &operations[0])
		violations := checkErrors(operations, Options{})
		require.Len(t, violations, 1)
		return violations[0].IsKnownBug
	}
	require.True(t, isKnownBug(func(_, _ *operation) {}))
	for name, change := range map[string]func(sendfile, record *operation){
		"another errno": func(sendfile, _ *operation) { sendfile.Error = "EIO" },
		"another call":  func(sendfile, _ *operation) { sendfile.Name = "pread" },
		"another node":  func(_, record *operation) { record.Node = 1 },
		"an overwrite":  func(_, record *operation) { record.Object = "f#1" },
		"a short wait":  func(sendfile, _ *operation) { sendfile.Return = second + second/4 },
		"no overlap":    func(_, record *operation) { record.Return = second / 2 },
	} {
		require.False(t, isKnownBug(change), name)
	}
}
