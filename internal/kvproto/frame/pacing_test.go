package frame

import (
	"testing"
	"time"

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
		{"long queue", 50_000, time.Second, maxSendInterval},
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
		server.pacing.interval.Store(int64(maxSendInterval))
		for _, length := range []int{1, 2 * MaxPayloadBytes} {
			response, err := client.Call(t.Context(), Message{Kind: KindTxn, Argument: echoInline, Payload: make([]byte, length)}, testTimeout)
			require.NoError(t, err)
			require.Len(t, response.Payload, length)
			require.Equal(t, maxSendInterval, response.SendInterval)
		}
	})
}
