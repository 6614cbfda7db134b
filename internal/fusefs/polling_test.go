package fusefs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASeriesOfPromptRequestsFromOneThreadIsPolledFor(t *testing.T) {
	for name, test := range map[string]struct {
		threadCount    uint32
		interval       time.Duration
		expectsPolling bool
	}{
		"one prompt thread":  {1, pollWindow / 2, true},
		"one slow thread":    {1, pollWindow, false},
		"two prompt threads": {2, pollWindow / 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var poller devicePoller
				for index := range uint32(2 * maxSerialCount) {
					time.Sleep(test.interval)
					poller.noteRequest(1 + index%test.threadCount)
				}
				require.Equal(t, test.expectsPolling, poller.yield())
				time.Sleep(pollWindow)
				require.False(t, poller.yield())
			})
		})
	}
}
