package check

import (
	"testing"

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
