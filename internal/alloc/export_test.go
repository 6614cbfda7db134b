package alloc

// SetSweepLimits replaces maxBitmapsPerPass and maxWindowRuns.
func (merger *Merger) SetSweepLimits(bitmapsPerPass, windowRuns int) {
	merger.limits = sweepLimits{bitmapsPerPass, windowRuns}
}
