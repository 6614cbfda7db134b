package check

import (
	"testing"

	"github.com/leasefs/leasefs/test/history"
)

func TestCheckRanges(t *testing.T) {
	write, zero, allocate := newWrite(2, 0, 16), operation{Action: history.Zero, Stamp: 3}, operation{Action: history.Allocate}
	data, zeros := newRead(16, 2, 16), newRead(16, history.HoleStamp, 16)
	runScenarios(t, checkRanges, map[string]scenario{
		"zeros and data alternate":  {[]operation{zero, zeros, write, allocate, data}, ""},
		"concurrent zeroing":        {[]operation{withLateReturn(zero), write, data, zeros}, ""},
		"failed zeroing":            {[]operation{write, withFailure(zero), data, zeros}, ""},
		"zeros after an allocation": {[]operation{allocate, zeros}, "no call zeroed"},
		"zeros before the zeroing":  {[]operation{zeros, zero}, "no call zeroed"},
		"stale zeros":               {[]operation{zero, write, zeros}, "no call zeroed"},
		"zeros return":              {[]operation{zero, withLateReturn(write), data, zeros}, "no call zeroed"},
		"stale data":                {[]operation{write, zero, data}, illegal},
		"partial zeroing":           {[]operation{write, zero, newRead(16, history.HoleStamp, 8, 2, 8)}, "exactly one write"},
	})
}
