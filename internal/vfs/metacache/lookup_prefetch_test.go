package metacache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrefetchPausesBrieflyAfterBriefRefusals(t *testing.T) {
	var counter refusalCounter
	now := time.Hour
	for _, refusals := range []struct{ duration, expectedPause time.Duration }{{time.Minute, maxRefusalPause}, {56 * time.Millisecond, 14 * time.Millisecond}} {
		counter.noteOutcome(true, now)
		counter.noteOutcome(false, now)
		for end := now + refusals.duration; now < end; counter.noteOutcome(false, now) {
			now += time.Millisecond
		}
		require.Equal(t, refusals.expectedPause, time.Duration(counter.pausedUntil.Load())-now)
	}
}
