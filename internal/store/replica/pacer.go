package replica

import "time"

const (
	// pacedInterval is the least time between two log entries while requests arrive at minPacedRate, in
	// requests per second, or faster. A few clients cannot reach that rate, so their commits are not delayed.
	pacedInterval = 1200 * time.Microsecond
	minPacedRate  = 12_000
	rateWindow    = 50 * time.Millisecond
)

// entryPacer makes a busy leader propose fewer and larger entries. Each entry costs a synced write and
// several wake-ups on two replicas; see journal/store-commit-path.md. Replica.mutex guards it.
type entryPacer struct {
	// timer proposes a held entry if no other event does.
	timer   *time.Timer
	isArmed bool
	// nextEntry is in the past unless isBusy.
	nextEntry    time.Time
	isBusy       bool
	windowStart  time.Time
	requestCount int
}

// holdEntry reports whether the next entry must wait, and then arms timer.
func (pacer *entryPacer) holdEntry() bool {
	delay := time.Until(pacer.nextEntry)
	if delay > 0 && !pacer.isArmed {
		pacer.isArmed = true
		pacer.timer.Reset(delay)
	}
	return delay > 0
}

func (pacer *entryPacer) recordEntry(requestCount int) {
	now := time.Now()
	pacer.requestCount += requestCount
	if elapsed := now.Sub(pacer.windowStart); elapsed >= rateWindow {
		pacer.isBusy = float64(pacer.requestCount) >= minPacedRate*elapsed.Seconds()
		pacer.windowStart, pacer.requestCount = now, 0
	}
	if pacer.isArmed = false; pacer.isBusy {
		pacer.nextEntry = now.Add(pacedInterval)
	}
}
