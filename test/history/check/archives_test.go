package check

import (
	"testing"

	"github.com/leasefs/leasefs/test/history"
)

func TestCheckArchives(t *testing.T) {
	const outdated, unset = "outdated state", "no call had set"
	newStat := func(size int64, mtime uint64, mode uint32) operation {
		return operation{Node: 1, Action: history.Stat, Name: "1/0", Size: size, Stamp: mtime, Mode: mode}
	}
	write := operation{Action: history.Write, Name: "1/0", Stamp: 7, Length: 16}
	chmod, unlink := newCall(history.Chmod, "1/0", "", 0), newCall(history.Unlink, "1/0", "", 0)
	empty, complete, readOnly := newStat(0, 99, 0o644), newStat(16, 7, history.ExtractedMode), newStat(16, 7, history.ProtectedMode)
	missing, listed := withAnswer(newStat(0, 0, 0), "ENOENT"), newListing("1", history.Entry{Name: "0"})
	zeros := complete
	zeros.Action, zeros.Runs = history.Read, []history.Run{{Stamp: history.HoleStamp, Length: 16}}
	runScenarios(t, checkArchives, map[string]scenario{
		"every phase":                   {[]operation{missing, write, complete, listed, chmod, readOnly, unlink, missing, newListing("1")}, ""},
		"phases of a running write":     {[]operation{withLateReturn(write), missing, empty, complete}, ""},
		"buffered attributes are lost":  {[]operation{withFailure(write), withNode(complete, 0), empty}, ""},
		"published attributes are lost": {[]operation{withFailure(write), complete, empty}, outdated},
		"name only on the writer":       {[]operation{withLateReturn(write), withNode(empty, 0), missing}, outdated},
		"stale absence":                 {[]operation{write, missing, unlink}, outdated},
		"stale size":                    {[]operation{write, newStat(0, 7, history.ExtractedMode)}, outdated},
		"mtime of the close":            {[]operation{write, newStat(16, 99, history.ExtractedMode)}, outdated},
		"stale mode":                    {[]operation{write, chmod, complete}, outdated},
		"stale name":                    {[]operation{write, chmod, unlink, readOnly}, outdated},
		"listing misses a name":         {[]operation{write, newListing("1")}, outdated},
		"listing has a removed name":    {[]operation{write, chmod, unlink, listed}, outdated},
		"mode before its chmod":         {[]operation{write, readOnly, chmod}, unset},
		"unknown name":                  {[]operation{listed}, unset},
		"wrong content":                 {[]operation{write, zeros}, "does not hold"},
	})
}
