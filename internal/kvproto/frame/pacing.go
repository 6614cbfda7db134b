package frame

import (
	"sync/atomic"
	"time"
)

const (
	// sendIntervalUnit is the unit of Message.SendInterval in a frame, and the step by which it changes.
	sendIntervalUnit = 250 * time.Microsecond
	maxSendInterval  = 16 * time.Millisecond
	// The interval moves toward delayGain times the queueing delay beyond ignoredDelay, but not above roundTripGain times
	// the round trip beyond shortRoundTrip, so that the jitter of a fast network causes no wait.
	delayGain, ignoredDelay       = 24, 250 * time.Microsecond
	roundTripGain, shortRoundTrip = 6, time.Millisecond
	// Below minPacedRate packets a second a delay has another cause, and the interval moves toward 0.
	minPacedRate = 8000
	// These are the inverse weights of a sample in the average round trip, and in a rise of the minimum.
	averageSmoothing, minimumSmoothing = 8, 256
)

// Pacing finds the interval that a leader asks its clients to keep between their packets.
//
// Near its packet limit the leader's network queues, and a commit passes that queue twice: to the leader, and on to the
// followers. A wait in the client happens once, and lets requests share a packet. See journal/pacing.md.
//
// Calls of NoteRoundTrip and Reset must not overlap.
type Pacing struct {
	packetCount, interval atomic.Int64
	hasThrottledWrite     atomic.Bool

	sampledAt                          time.Duration
	averageRoundTrip, minimumRoundTrip time.Duration
}

// GetInterval returns 0 while clients may send at once.
func (p *Pacing) GetInterval() time.Duration { return time.Duration(p.interval.Load()) }

// NoteThrottledWrite raises the interval, because a write waits for the limit on the rate of transactions.
func (p *Pacing) NoteThrottledWrite() { p.hasThrottledWrite.Store(true) }

// NoteRoundTrip takes the time in which a quorum has answered a heartbeat, at the boot time now.
func (p *Pacing) NoteRoundTrip(roundTrip, now time.Duration) {
	if p.sampledAt == 0 {
		p.averageRoundTrip, p.minimumRoundTrip = roundTrip, roundTrip
	}
	p.averageRoundTrip += (min(roundTrip, p.minimumRoundTrip+maxSendInterval) - p.averageRoundTrip) / averageSmoothing
	isBusy := float64(p.packetCount.Swap(0)) > minPacedRate*(now-p.sampledAt).Seconds()
	if p.sampledAt = now; !isBusy { // The path itself may have become longer.
		p.minimumRoundTrip += (p.averageRoundTrip - p.minimumRoundTrip) / minimumSmoothing
	}
	p.minimumRoundTrip = min(p.minimumRoundTrip, roundTrip)
	target := min(delayGain*(p.averageRoundTrip-p.minimumRoundTrip-ignoredDelay), roundTripGain*(p.averageRoundTrip-shortRoundTrip))
	interval := p.GetInterval() - sendIntervalUnit
	if p.hasThrottledWrite.Swap(false) || (isBusy && p.GetInterval() < target) {
		interval = p.GetInterval() + sendIntervalUnit
	}
	p.interval.Store(int64(min(max(interval, 0), maxSendInterval)))
}

// Reset ends pacing when the replica stops leading.
func (p *Pacing) Reset() {
	p.sampledAt = 0
	p.interval.Store(0)
}
