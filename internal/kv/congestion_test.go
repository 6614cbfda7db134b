package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type multiplexedBackend struct {
	Backend
	sendInterval time.Duration
	isStrict     bool
}

// NewPacedBackend returns backend with a leader that asks for sendInterval.
func NewPacedBackend(backend Backend, sendInterval time.Duration) Backend {
	return multiplexedBackend{backend, sendInterval, false}
}

// NewStrictlyPacedBackend is NewPacedBackend for a strict interval.
func NewStrictlyPacedBackend(backend Backend, sendInterval time.Duration) Backend {
	return multiplexedBackend{backend, sendInterval, true}
}

func (b multiplexedBackend) getSendInterval() (time.Duration, bool) {
	return b.sendInterval, b.isStrict
}

func (multiplexedBackend) isMultiplexed() bool { return true }

func TestSendersRetireWhenTheirLimitFalls(t *testing.T) {
	c := NewClient(multiplexedBackend{}, "")
	for range multiplexedReadConcurrency + 3 {
		c.reads.takeBufferOrEnqueue([]Query{Get("key")}, c.getReadConcurrency())
	}
	for range multiplexedReadConcurrency - readConcurrency {
		require.Empty(t, c.reads.takeBatchOrReturn(nil, readConcurrency))
	}
	require.Len(t, c.reads.takeBatchOrReturn(nil, readConcurrency), 3, "a remaining sender must take the queued reads")
}

type countingQueue struct{ sendCount int }

func (q *countingQueue) sendPaced() { q.sendCount++ }

func TestSerialCallerIsExemptFromPacing(t *testing.T) {
	p, queue := &pacer{backend: multiplexedBackend{sendInterval: time.Hour}}, &countingQueue{}
	defer p.close()
	maySendLater := func() bool {
		time.Sleep(sendWindow)
		return p.maySend(queue)
	}
	p.noteUnpacedSend()
	for _, requestCount := range []int{2, 1, 2, 1, 1} {
		for range requestCount {
			require.False(t, maySendLater())
		}
		p.releaseQueues()
	}
	require.Equal(t, 5, queue.sendCount)
	for range exemptSendCount {
		require.True(t, maySendLater())
	}
	require.False(t, maySendLater())
}

func TestLatencyDoesNotLimitTheRequestsInFlight(t *testing.T) {
	c := NewClient(multiplexedBackend{}, "")
	c.holder.commitLatency.nanoseconds.Store(int64(50 * time.Millisecond))
	c.holder.readLatency.nanoseconds.Store(int64(20 * time.Millisecond))
	require.False(t, c.IsCongested())
	require.Equal(t, multiplexedOrdinaryLaneCount, c.getOrdinaryLaneCount())
	require.Equal(t, multiplexedReadConcurrency, c.getReadConcurrency())
	require.Equal(t, ordinaryLaneCount, NewClient(nil, "").getOrdinaryLaneCount(), "without the frame protocol")
}
