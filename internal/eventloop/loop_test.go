package eventloop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const waitTimeout = time.Minute

// watchReadyDescriptor calls handle in every iteration of the loop, until the source is removed.
func watchReadyDescriptor(t *testing.T, handle func(*Source)) *Source {
	descriptor, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	require.NoError(t, err)
	var published atomic.Pointer[Source]
	source, err := Watch(descriptor, 0, func(uint32) { handle(published.Load()) })
	require.NoError(t, err)
	published.Store(source)
	source.SetEvents(unix.EPOLLIN)
	t.Cleanup(func() {
		source.Remove()
		require.NoError(t, unix.Close(descriptor))
	})
	return source
}

func waitForProcessors(t *testing.T, expectsOne bool) {
	require.Eventually(t, func() bool { return (runtime.GOMAXPROCS(0) == 1) == expectsOne && hasOneProcessor.Load() == expectsOne }, waitTimeout, time.Millisecond)
}

func TestProcessorsFollowReservations(t *testing.T) {
	AdaptProcessors()
	waitForProcessors(t, true)
	ReserveProcessors()
	time.Sleep(3 * reviewPeriod)
	require.Greater(t, runtime.GOMAXPROCS(0), 1)
	ReleaseProcessors()
	waitForProcessors(t, true)
}

func TestProcessorsFollowTheLoad(t *testing.T) {
	raisePriority(t)
	AdaptProcessors()
	waitForProcessors(t, true)
	source := watchReadyDescriptor(t, func(*Source) {
		for start := time.Now(); time.Since(start) < 100*time.Microsecond; {
			continue
		}
	})
	waitForProcessors(t, false)
	source.Remove()
	waitForProcessors(t, true)
}

type countingFlusher struct {
	pendingCount atomic.Int32
	flushed      chan int32
}

func (f *countingFlusher) Flush() { f.flushed <- f.pendingCount.Swap(0) }

func TestTheOutputOfOneIterationIsFlushedOnce(t *testing.T) {
	AdaptProcessors()
	waitForProcessors(t, true)
	f := &countingFlusher{flushed: make(chan int32, 3)}
	addOutput := func() {
		f.pendingCount.Add(1)
		ScheduleFlush(f)
	}
	watchReadyDescriptor(t, func(source *Source) {
		source.Remove()
		for range 3 {
			addOutput()
		}
	})
	require.EqualValues(t, 3, <-f.flushed)
	addOutput()
	require.EqualValues(t, 1, <-f.flushed, "output without an event")
}

func TestWaitingEventsShareAFlushButDoNotStarveIt(t *testing.T) {
	AdaptProcessors()
	waitForProcessors(t, true)
	f, shared := &countingFlusher{flushed: make(chan int32, 2)}, make(chan struct{})
	watchReadyDescriptor(t, func(source *Source) {
		if len(f.flushed) > 0 && <-f.flushed > 1 {
			source.Remove()
			close(shared)
			return
		}
		f.pendingCount.Add(1)
		ScheduleFlush(f)
	})
	select {
	case <-shared:
	case <-time.After(waitTimeout):
		require.Fail(t, "no flush had the output of several events")
	}
}
