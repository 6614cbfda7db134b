package atime

import "time"

// schedule selects the time of the first attempt to store a read.
//
// At a high rate the store evicts a new file's keys within StoreDelay, and every replica then reads them from its disk for
// the update. So the wait pays only for files that are removed meanwhile. journal/decisions/access-times.md has the figures.
type schedule uint8

const (
	regular schedule = iota
	// sampled is regular for a new file, whose outcome updates the survivalEstimate.
	sampled
	early
)

const (
	// maxWriteTime is the longest time from the creation of a new file to its last change. It is below EarlyStoreDelay, so
	// that a change after an early commit does not make the file look new again.
	maxWriteTime = EarlyStoreDelay / 2
	// Reads are stored early from minSurvivalShare on, except for one in sampleInterval.
	minSurvivalShare = 0.75
	sampleInterval   = 16
	// smoothing is the inverse weight of a sample.
	smoothing = 32
)

func (s schedule) getDelay() time.Duration {
	if s == early {
		return EarlyStoreDelay
	}
	return StoreDelay
}

// isNew reports whether the inode has changed within StoreDelay before now, and probably has not been read since its creation.
func (t Times) isNew(now int64) bool {
	lastChange := max(t.Modify, t.Change)
	return t.Access > lastChange-int64(maxWriteTime) && lastChange > now-int64(StoreDelay)
}

// survivalEstimate is the moving average share of new files that still need a commit after StoreDelay.
type survivalEstimate struct {
	share     float64
	readCount uint64
}

func (e *survivalEstimate) selectSchedule(observed Times, now int64) schedule {
	if !observed.isNew(now) {
		return regular
	} else if e.readCount++; e.share < minSurvivalShare || e.readCount%sampleInterval == 0 {
		return sampled
	}
	return early
}

func (e *survivalEstimate) addSample(needsCommit bool) {
	if e.share -= e.share / smoothing; needsCommit {
		e.share += 1.0 / smoothing
	}
}
