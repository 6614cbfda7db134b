package fusefs

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASeriesOfRequestsFromOneThreadRunsInlineAndIsPolledFor(t *testing.T) {
	for name, test := range map[string]struct {
		threadCount                   uint32
		answerTime, callerTime        time.Duration
		expectsInline, expectsPolling bool
	}{
		"one prompt thread":   {1, pollWindow / 8, pollWindow / 2, true, true},
		"a series of commits": {1, takeoverDelay / 2, pollWindow / 2, true, true},
		"one slow thread":     {1, pollWindow / 8, pollWindow, true, false},
		"occasional calls":    {1, pollWindow / 8, maxSerialGap, false, false},
		"two prompt threads":  {2, pollWindow / 8, pollWindow / 2, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var detector serialDetector
				var isInline bool
				for index := range uint32(minSerialRequests + maxPollScore) {
					time.Sleep(test.callerTime)
					readStart := time.Now()
					time.Sleep(2 * pollWindow) // The read of a large request.
					isInline = detector.noteRequest(1+index%test.threadCount, readStart)
					if time.Sleep(test.answerTime); isInline {
						detector.noteReply()
					}
				}
				require.Equal(t, test.expectsInline, isInline)
				require.Equal(t, test.expectsPolling, detector.yield())
				time.Sleep(pollWindow)
				require.False(t, detector.yield())
			})
		})
	}
}

func TestSeriesIsSuspendedWhileTheMachineIsOverloaded(t *testing.T) {
	require.Positive(t, countRunnableThreads(), "the reading thread is runnable")
	synctest.Test(t, func(t *testing.T) {
		var runnableCount int
		detector := serialDetector{load: cpuLoad{countRunnable: func() int { return runnableCount }}}
		for _, excess := range []int{0, 1, 0} {
			runnableCount = runtime.NumCPU() + excess
			time.Sleep(cpuLoadInterval)
			var isInline bool
			for range minSerialRequests + maxPollScore {
				isInline = detector.noteRequest(1, time.Now())
			}
			require.Equal(t, excess == 0, isInline)
			require.Equal(t, excess == 0, detector.yield())
		}
	})
}
