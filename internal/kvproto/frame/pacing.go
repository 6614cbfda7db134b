package frame

import (
	"sync/atomic"
	"time"
)

const (
	// sendIntervalUnit is the unit of Message.SendInterval in a frame up to MaxLooseInterval, and strictIntervalUnit that beyond.
	sendIntervalUnit, strictIntervalUnit = 250 * time.Microsecond, 3 * time.Millisecond
	// MaxLooseInterval is the longest interval from which urgent requests are exempt. A longer one is strict: it applies to
	// every request, and the responses of a connection share a packet too.
	MaxLooseInterval = 16 * time.Millisecond
	// maxSendInterval lets a node renew its lease within a second, and its validity without a lapse.
	maxSendInterval = 200 * time.Millisecond
	// The interval is at most the one at which all connections together send minPacketRate packets a second, or else MaxLooseInterval.
	minPacketRate = 3000
	// With minCrowdedCount connections, a mean round trip of overloadRoundTrip is a queue, whatever the minimum. A leader
	// that is elected during an overload never sees a short one.
	minCrowdedCount, overloadRoundTrip = 128, 40 * time.Millisecond
	// The interval rises by at least 1/riseStepCount of its limit, and falls by at least 1/fallStepCount of itself.
	riseStepCount, fallStepCount = 64, 128
	// The interval moves toward delayGain times the queueing delay beyond ignoredDelay, but not above roundTripGain times
	// the round trip beyond shortRoundTrip, so that the jitter of a fast network causes no wait.
	delayGain, ignoredDelay       = 24, 250 * time.Microsecond
	roundTripGain, shortRoundTrip = 6, time.Millisecond
	// Below minPacedRate packets a second a delay has another cause, and the interval moves toward 0.
	minPacedRate = 8000
	// A leader that waits for a core reads several packets of a connection at once. A paced packet rarely has more than
	// requestsPerPacket requests, so a read with more counts as several packets.
	requestsPerPacket = 3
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
	packetCount, connectionCount, interval atomic.Int64
	hasThrottledWrite                      atomic.Bool

	sampledAt                          time.Duration
	averageRoundTrip, minimumRoundTrip time.Duration
	// overloadAverage clips its samples at a fixed value, and averageRoundTrip at one above the minimum.
	overloadAverage time.Duration
}

func encodeSendInterval(interval time.Duration) byte {
	return byte(min(interval, MaxLooseInterval)/sendIntervalUnit + max(interval-MaxLooseInterval, 0)/strictIntervalUnit)
}

func decodeSendInterval(code byte) time.Duration {
	looseCode := min(code, byte(MaxLooseInterval/sendIntervalUnit))
	return time.Duration(looseCode)*sendIntervalUnit + time.Duration(code-looseCode)*strictIntervalUnit
}

// GetInterval returns 0 while clients may send at once.
func (p *Pacing) GetInterval() time.Duration { return time.Duration(p.interval.Load()) }

// noteInput follows one read from a connection, which has completed requestCount requests.
func (p *Pacing) noteInput(requestCount int) {
	p.packetCount.Add(int64(max((requestCount+requestsPerPacket-1)/requestsPerPacket, 1)))
}

// NoteThrottledWrite raises the interval, because a write waits for the limit on the rate of transactions.
func (p *Pacing) NoteThrottledWrite() { p.hasThrottledWrite.Store(true) }

// NoteRoundTrip takes the time in which a quorum has answered a heartbeat, at the boot time now.
func (p *Pacing) NoteRoundTrip(roundTrip, now time.Duration) {
	if p.sampledAt == 0 {
		p.averageRoundTrip, p.minimumRoundTrip, p.overloadAverage = roundTrip, roundTrip, 0
	}
	p.averageRoundTrip += (min(roundTrip, p.minimumRoundTrip+MaxLooseInterval) - p.averageRoundTrip) / averageSmoothing
	p.overloadAverage += (min(roundTrip, 2*overloadRoundTrip) - p.overloadAverage) / averageSmoothing
	connectionCount, packetCount, seconds := p.connectionCount.Load(), float64(p.packetCount.Swap(0)), (now - p.sampledAt).Seconds()
	isOverloaded := connectionCount >= minCrowdedCount && p.overloadAverage > overloadRoundTrip && packetCount > minPacketRate*seconds
	isBusy := isOverloaded || packetCount > minPacedRate*seconds
	if p.sampledAt = now; !isBusy { // The path itself may have become longer.
		p.minimumRoundTrip += (p.averageRoundTrip - p.minimumRoundTrip) / minimumSmoothing
	}
	p.minimumRoundTrip = min(p.minimumRoundTrip, roundTrip)
	target := min(delayGain*(p.averageRoundTrip-p.minimumRoundTrip-ignoredDelay), roundTripGain*(p.averageRoundTrip-shortRoundTrip))
	previous, limit := p.GetInterval(), MaxLooseInterval
	if connectionCount >= minCrowdedCount {
		limit = min(time.Duration(connectionCount)*time.Second/minPacketRate, maxSendInterval)
	}
	interval := previous - max(sendIntervalUnit, previous/fallStepCount)
	if p.hasThrottledWrite.Swap(false) || isOverloaded || (isBusy && previous < target) {
		interval = previous + max(sendIntervalUnit, limit/riseStepCount)
	}
	p.interval.Store(int64(min(max(interval, 0), limit)))
}

// Reset ends pacing when the replica stops leading.
func (p *Pacing) Reset() {
	p.sampledAt = 0
	p.interval.Store(0)
}
