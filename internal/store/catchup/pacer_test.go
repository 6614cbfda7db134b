package catchup

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const mebibyte, idleLatency = 1 << 20, 4 * time.Millisecond

// sharedLink is a queue that a catch-up shares with the clients. Rates are in bytes/s.
type sharedLink struct {
	pacer             Pacer
	now               time.Duration
	capacity, logRate float64
	// clientLatency is that without a catch-up, or 0 without clients.
	clientLatency time.Duration
	random        *rand.Rand
}

func newSharedLink(capacity, logRate float64) *sharedLink {
	link := &sharedLink{now: time.Hour, capacity: capacity, logRate: logRate, clientLatency: idleLatency, random: rand.New(rand.NewPCG(1, 2))}
	link.runIntervals(10, false)
	return link
}

// runIntervals returns the mean rate of the catch-up, and the share of their rate that closed-loop clients keep.
func (link *sharedLink) runIntervals(count int, isSending bool) (meanRate, clientShare float64) {
	const pieceBytes = 64 << 10
	for range count {
		rate := 0.0
		for end := link.now + PacingInterval; link.now < end; {
			if delay := link.pacer.trySendIf(isSending, pieceBytes, link.now); delay != 0 {
				link.now += delay
			} else {
				link.now += time.Duration(pieceBytes / link.capacity * float64(time.Second))
				rate += pieceBytes / PacingInterval.Seconds()
			}
		}
		share := max(1-rate/link.capacity, 0.05)
		latency := time.Duration(float64(link.clientLatency) / share * (0.8 + 0.4*link.random.Float64()))
		link.pacer.EndInterval(Interval{Length: PacingInterval, Latency: latency, LogBytes: int(link.logRate * PacingInterval.Seconds())})
		meanRate, clientShare = meanRate+rate/float64(count), clientShare+share/float64(count)
	}
	return meanRate, clientShare
}

func (p *Pacer) trySendIf(isSending bool, byteCount int, now time.Duration) time.Duration {
	if !isSending {
		return PacingInterval
	}
	return p.trySend(byteCount, now)
}

func TestClientsKeepMostOfTheirRate(t *testing.T) {
	for _, capacity := range []float64{100 * mebibyte, 300 * mebibyte, 3000 * mebibyte} {
		link := newSharedLink(capacity, mebibyte)
		for _, link.clientLatency = range []time.Duration{idleLatency, 3 * idleLatency, idleLatency} {
			link.runIntervals(100, true)
			meanRate, clientShare := link.runIntervals(300, true)
			require.Greater(t, clientShare, 0.8, "capacity %g", capacity)
			require.Greater(t, meanRate, capacity/20, "capacity %g", capacity)
		}
	}
}

func TestCatchUpOutrunsTheLogOnAnOverloadedLink(t *testing.T) {
	link := newSharedLink(100*mebibyte, 30*mebibyte)
	meanRate, _ := link.runIntervals(300, true)
	require.Greater(t, meanRate, 1.5*link.logRate)
}

func TestCatchUpIsNotLimitedWithoutCommits(t *testing.T) {
	link := newSharedLink(1000*mebibyte, 0)
	link.runIntervals(20, true)
	link.clientLatency = 0
	link.runIntervals(1, true)
	meanRate, _ := link.runIntervals(20, true)
	require.Greater(t, meanRate, 0.99*link.capacity)
}

func TestRateDoesNotGrowBesideASlowReceiver(t *testing.T) {
	var pacer Pacer
	var rate float64
	for now := time.Hour; now < time.Hour+time.Minute; now += PacingInterval {
		for sendTime, sentCount := now, 0; sentCount < 2 && sendTime < now+PacingInterval; { // It takes 20 MiB/s, in bursts.
			delay := pacer.trySend(mebibyte, sendTime)
			if sendTime += delay; delay == 0 {
				sentCount++
			}
		}
		rate = max(rate, pacer.EndInterval(Interval{Length: PacingInterval, Latency: idleLatency}))
	}
	require.Less(t, rate, float64(40*mebibyte))
}
