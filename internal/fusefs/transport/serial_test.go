package transport

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

const requestID = 2

func newRequestOfThread(thread uint32) Request {
	r := make(Request, unsafe.Sizeof(fuse.InHeader{}))
	r.GetHeader().Pid, r.GetHeader().Unique = thread, requestID
	return r
}

func TestIgnoredThreadDoesNotEndASeries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector serialDetector
		detector.ignoredThread.Store(2)
		for index := range uint32(maxPollScore) {
			detector.noteRequest(newRequestOfThread(1+index%2), wait.GetMonotonicTime())
		}
		time.Sleep(maxAnswerTime - time.Nanosecond)
		require.True(t, detector.yield(), "the last request has no reply")
		time.Sleep(time.Nanosecond)
		require.False(t, detector.yield())
	})
}

func TestOnlyASeriesOfRequestsFromOneThreadIsPolledFor(t *testing.T) {
	for name, test := range map[string]struct {
		threadCount            uint32
		answerTime, callerTime time.Duration
		expectsPolling         bool
	}{
		"one prompt thread":   {1, pollWindow / 8, pollWindow / 2, true},
		"a series of commits": {1, time.Millisecond, pollWindow / 2, true},
		"one slow thread":     {1, pollWindow / 8, pollWindow, false},
		"two prompt threads":  {2, pollWindow / 8, pollWindow / 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var detector serialDetector
				for index := range uint32(maxPollScore) {
					time.Sleep(test.callerTime)
					readStart := wait.GetMonotonicTime()
					time.Sleep(2 * pollWindow) // The read of a large request.
					detector.noteRequest(newRequestOfThread(1+index%test.threadCount), readStart)
					time.Sleep(test.answerTime)
					detector.noteReply(requestID)
				}
				require.Equal(t, test.expectsPolling, detector.yield())
				time.Sleep(pollWindow * maxPollScore / minPollScore)
				require.False(t, detector.yield())
			})
		})
	}
}

func TestSeriesIsSuspendedWhileTheMachineIsOverloaded(t *testing.T) {
	require.Positive(t, procinfo.Host.CountRunnableThreads(), "the reading thread is runnable")
	synctest.Test(t, func(t *testing.T) {
		var runnableCount int
		detector := serialDetector{load: cpuLoad{countRunnable: func() int { return runnableCount }, readIdleTime: func() time.Duration { return 0 }}}
		for _, excess := range []int{0, 1, 0} {
			runnableCount = runtime.NumCPU() + excess
			time.Sleep(cpuLoadInterval)
			for range maxPollScore {
				detector.noteRequest(newRequestOfThread(1), wait.GetMonotonicTime())
			}
			require.Equal(t, excess == 0, detector.yield())
		}
	})
}

func TestRunnableThreadsOnOtherCPUsAreNoOverload(t *testing.T) {
	var idleTime time.Duration
	load := cpuLoad{countRunnable: func() int { return runtime.NumCPU() + 1 }, readIdleTime: func() time.Duration { return idleTime }}
	now := time.Second
	require.True(t, load.isOverloaded(now), "the first sample has no interval")
	for _, addedIdleTime := range []time.Duration{cpuLoadInterval, cpuLoadInterval / 4, 2 * cpuLoadInterval} {
		now, idleTime = now+cpuLoadInterval, idleTime+addedIdleTime
		require.Equal(t, addedIdleTime < cpuLoadInterval, load.isOverloaded(now), "idle time %v", addedIdleTime)
	}
}
