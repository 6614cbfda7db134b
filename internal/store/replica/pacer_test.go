package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEntriesArePacedOnlyWhileTheRequestRateIsHigh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logWriteDuration = pacedInterval / 4
		pacer := entryPacer{timer: time.NewTimer(time.Hour)}
		measureLastInterval := func(requestRate float64) (interval time.Duration) {
			for start := time.Now(); time.Since(start) < 3*rateWindow; {
				previous := time.Now()
				if time.Sleep(logWriteDuration); pacer.holdEntry() {
					<-pacer.timer.C
					require.False(t, pacer.holdEntry())
				}
				interval = time.Since(previous)
				pacer.recordEntry(int(requestRate * interval.Seconds()))
			}
			return interval
		}
		require.Equal(t, logWriteDuration, measureLastInterval(minPacedRate/2))
		require.Equal(t, pacedInterval, measureLastInterval(minPacedRate*2))
		require.Equal(t, logWriteDuration, measureLastInterval(minPacedRate/2))
	})
}
