package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type multiplexedBackend struct {
	Backend
	sendInterval time.Duration
}

// NewPacedBackend returns backend with a leader that asks for sendInterval.
func NewPacedBackend(backend Backend, sendInterval time.Duration) Backend {
	return multiplexedBackend{backend, sendInterval}
}

func (b multiplexedBackend) getSendInterval() time.Duration { return b.sendInterval }

func (multiplexedBackend) isMultiplexed() bool { return true }

func TestSendersRetireWhenReadsSlowDown(t *testing.T) {
	c := NewClient(multiplexedBackend{}, "")
	for range multiplexedReadConcurrency + 3 {
		c.reads.takeBufferOrEnqueue([]Query{Get("key")}, c.getReadConcurrency())
	}
	require.Equal(t, maxOrdinaryLaneCount, c.getOrdinaryLaneCount())
	for range latencySmoothing {
		c.holder.readLatency.addSample(20 * time.Millisecond)
	}
	require.Equal(t, 1, c.getOrdinaryLaneCount())
	for range multiplexedReadConcurrency - 1 {
		require.Empty(t, c.reads.takeBatchOrReturn(nil, c.getReadConcurrency()))
	}
	require.Len(t, c.reads.takeBatchOrReturn(nil, c.getReadConcurrency()), 3, "the last sender must take the queued reads")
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

func TestLaneCountFallsWithTheCommitLatency(t *testing.T) {
	for milliseconds, expected := range map[int64]int{0: 4, 6: 4, 8: 3, 9: 2, 50: 2} {
		c := NewClient(multiplexedBackend{}, "")
		c.holder.commitLatency.nanoseconds.Store(milliseconds * int64(time.Millisecond))
		require.Equal(t, expected, c.getOrdinaryLaneCount(), "at %d ms", milliseconds)
	}
	require.Equal(t, minOrdinaryLaneCount, NewClient(nil, "").getOrdinaryLaneCount(), "without the frame protocol")
}
