package outage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requireDuration(t *testing.T, tracker *Tracker, now, expected time.Duration) {
	t.Helper()
	duration, isActive := tracker.GetDuration(now)
	require.Equal(t, expected, duration)
	require.Equal(t, expected > 0, isActive)
}

func TestStalledRequestIsAnOutageBesideSuccessfulOnes(t *testing.T) {
	var tracker Tracker
	tracker.BeginRequest(time.Second)
	tracker.BeginRequest(time.Second)
	tracker.EndRequest(time.Second, 2*time.Second, false)
	requireDuration(t, &tracker, 5*time.Second, 0)
	requireDuration(t, &tracker, 9*time.Second, 8*time.Second)
	tracker.EndRequest(time.Second, 10*time.Second, false)
	requireDuration(t, &tracker, 11*time.Second, 9*time.Second)
	requireDuration(t, &tracker, 13*time.Second, 0)
}

func TestFailuresAreOneOutageUntilAGap(t *testing.T) {
	var tracker Tracker
	failRequest := func(start time.Duration) {
		tracker.BeginRequest(start)
		tracker.EndRequest(start, start+time.Second, true)
	}
	failRequest(time.Second)
	failRequest(3 * time.Second)
	requireDuration(t, &tracker, 5*time.Second, 3*time.Second)
	failRequest(7 * time.Second)
	requireDuration(t, &tracker, 8*time.Second, time.Second)
}
