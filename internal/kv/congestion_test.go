package kv

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type multiplexedBackend struct{ Backend }

func (multiplexedBackend) isMultiplexed() bool { return true }

func TestSendersRetireWhenReadsSlowDown(t *testing.T) {
	c := &Client{backend: multiplexedBackend{}}
	for range multiplexedReadConcurrency + 3 {
		c.reads.takeBufferOrEnqueue([]Query{Get("key")}, c.getReadConcurrency())
	}
	require.Equal(t, ordinaryLaneCount, c.getOrdinaryLaneCount())
	for range latencySmoothing {
		c.holder.readLatency.addSample(20 * time.Millisecond)
	}
	require.Equal(t, 1, c.getOrdinaryLaneCount())
	for range multiplexedReadConcurrency - 1 {
		require.Empty(t, c.reads.takeBatchOrReturn(nil, c.getReadConcurrency()))
	}
	require.Len(t, c.reads.takeBatchOrReturn(nil, c.getReadConcurrency()), 3, "the last sender must take the queued reads")
}
