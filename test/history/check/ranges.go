package check

import (
	"slices"

	"github.com/leasefs/leasefs/test/history"
)

// checkRanges checks a register that fallocate can also zero. Each Zero has a stamp that no read returns.
func checkRanges(operations []operation) *Violation {
	var zeroReads, remaining []operation
	isZeroing := map[uint64]bool{}
	for _, o := range operations {
		if o.Action == history.Zero {
			o.Action, isZeroing[o.Stamp] = history.Write, true
		}
		if !o.HasFailed() && slices.Equal(o.Runs, []history.Run{{Stamp: history.HoleStamp, Length: o.Length}}) {
			zeroReads = append(zeroReads, o)
		} else {
			remaining = append(remaining, o)
		}
	}
	if violation := checkRegister(remaining); violation != nil {
		return violation
	}

	writes := indexWrites(remaining)
	// dataCalls are the calls during which the range had published data.
	dataCalls := slices.DeleteFunc(selectSuccesses(remaining, history.Write, history.Read), func(o operation) bool {
		if o.Action == history.Write {
			return isZeroing[o.Stamp]
		}
		write, isKnown := writes[o.Runs[0].Stamp]
		return isKnown && isUnpublishedFor(write, o)
	})
	for _, read := range zeroReads {
		var latest operation // Of the dataCalls before read, the one with the latest Call.
		for _, o := range dataCalls {
			if o.Return < read.Call {
				latest = o
			}
		}
		isExplained := false
		for stamp := range isZeroing {
			isExplained = isExplained || writes[stamp].Call <= read.Return && latest.Call <= writes[stamp].Return
		}
		if !isExplained {
			return newViolation("a read returned zeros, although no call zeroed the range after it last had data", latest, read)
		}
	}
	return nil
}
