package frame

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPacingFollowsTheQueueingDelayOfABusyLeader(t *testing.T) {
	const heartbeatRate = 50
	var pacing Pacing
	var now time.Duration
	for _, phase := range []struct {
		name                        string
		packetRate                  int64
		roundTrip, expectedInterval time.Duration
	}{
		{"long path without a queue", 50_000, 5 * time.Millisecond, 0},
		{"queue", 50_000, 5500 * time.Microsecond, 6 * time.Millisecond},
		{"long queue", 50_000, time.Second, MaxLooseInterval},
		{"longer path at a low rate", 5_000, 9 * time.Millisecond, 0},
		{"that path at a high rate", 50_000, 9 * time.Millisecond, 0},
		{"LAN", 50_000, 200 * time.Microsecond, 0},
		{"LAN with jitter", 50_000, 900 * time.Microsecond, 0},
	} {
		for range 20 * heartbeatRate {
			now += time.Second / heartbeatRate
			pacing.packetCount.Add(phase.packetRate / heartbeatRate)
			pacing.NoteRoundTrip(phase.roundTrip, now)
		}
		require.InDelta(t, phase.expectedInterval, pacing.GetInterval(), float64(phase.expectedInterval/10), phase.name)
	}
}

// The leader reads each of 48 connections only every 10 ms, which is less often than minPacedRate.
func TestPacingLastsWhileTheLeaderWaitsForACore(t *testing.T) {
	const tick, readsPerTick = 20 * time.Millisecond, 2 * 48
	for requestsPerRead, expectedInterval := range map[int]time.Duration{0: 0, requestsPerPacket: 0, 7: MaxLooseInterval} {
		var pacing Pacing
		pacing.NoteRoundTrip(2*time.Millisecond, tick)
		for now := 2 * tick; now < 5*time.Second; now += tick {
			for range readsPerTick {
				pacing.noteInput(requestsPerRead)
			}
			pacing.NoteRoundTrip(9*time.Millisecond, now)
		}
		assert.Equal(t, expectedInterval, pacing.GetInterval(), "%d requests in each read", requestsPerRead)
	}
}

func TestPacingLastsWhileWritesAreThrottled(t *testing.T) {
	var pacing Pacing
	for index, expectedUnits := range []int{1, 2, 1, 0, 0} {
		if index < 2 {
			pacing.NoteThrottledWrite()
		}
		pacing.NoteRoundTrip(100*time.Microsecond, time.Duration(index+1)*time.Second)
		require.Equal(t, time.Duration(expectedUnits)*sendIntervalUnit, pacing.GetInterval())
	}
}

func TestResponsesCarryTheSendInterval(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, server *testServer, client *Client) {
		for _, interval := range []time.Duration{sendIntervalUnit, MaxLooseInterval, MaxLooseInterval + 61*strictIntervalUnit} {
			server.pacing.interval.Store(int64(interval))
			for _, length := range []int{1, 2 * MaxPayloadBytes} {
				response, err := client.Call(t.Context(), Message{Kind: KindTxn, Argument: echoInline, Payload: make([]byte, length)}, testTimeout)
				require.NoError(t, err)
				require.Len(t, response.Payload, length)
				require.Equal(t, interval, response.SendInterval)
			}
		}
	})
}

// The network forwards capacity packets a second from one queue. Each client wants to send 100, and learns the interval a round trip late.
func TestPacingEmptiesTheQueueOfManyClients(t *testing.T) {
	const clientCount, step, baseRoundTrip, maxQueueDelay = 500, 20 * time.Millisecond, 2 * time.Millisecond, 400 * time.Millisecond
	for _, capacity := range []float64{4000, 9000, 20_000} {
		for _, queueDelay := range []time.Duration{0, maxQueueDelay} {
			var pacing Pacing
			pacing.connectionCount.Store(clientCount)
			var intervals, lateDelays []time.Duration
			var lateRate float64
			for now := step; now <= 30*time.Second; now += step {
				intervals = append(intervals, pacing.GetInterval())
				rate := clientCount / max(intervals[max(len(intervals)-2-int(queueDelay/step), 0)], 10*time.Millisecond).Seconds()
				forwardedRate := min(rate+capacity*queueDelay.Seconds()/step.Seconds(), capacity)
				queueDelay = min(max(queueDelay+time.Duration((rate/capacity-1)*float64(step)), 0), maxQueueDelay)
				pacing.packetCount.Add(int64(forwardedRate * step.Seconds()))
				if pacing.NoteRoundTrip(baseRoundTrip+queueDelay, now); now > 10*time.Second {
					lateDelays, lateRate = append(lateDelays, queueDelay), lateRate+forwardedRate
				}
			}
			slices.Sort(lateDelays)
			median, meanRate := lateDelays[len(lateDelays)/2], lateRate/float64(len(lateDelays))
			t.Logf("capacity %.0f: %.0f packets/s; queue: median %v, longest %v", capacity, meanRate, median, slices.Max(lateDelays))
			assert.Less(t, median, 2*overloadRoundTrip)
			assert.Less(t, slices.Max(lateDelays), maxQueueDelay/2)
			assert.Greater(t, meanRate, capacity*2/3)
		}
	}
}

func TestStrictIntervalHoldsAResponseOnlyBesideAnotherCall(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, server *testServer, client *Client) {
		server.pacing.interval.Store(int64(maxSendInterval))
		measureShortestCall := func() (shortest time.Duration) {
			shortest = testTimeout
			for range 20 {
				start := time.Now()
				_, err := client.Call(t.Context(), Message{Kind: KindTxn, Argument: echoInline}, testTimeout)
				require.NoError(t, err)
				shortest = min(shortest, time.Since(start))
			}
			return shortest
		}
		require.Less(t, measureShortestCall(), maxResponseHold)
		heldCall := make(chan error)
		go func() {
			_, err := client.Call(t.Context(), Message{Kind: KindTxn, Argument: echoAfterRelease}, testTimeout)
			heldCall <- err
		}()
		<-server.held
		start := time.Now()
		measureShortestCall()
		require.Greater(t, time.Since(start), maxResponseHold) // A running flush also takes the later responses.
		close(server.released)
		require.NoError(t, <-heldCall)
	})
}
