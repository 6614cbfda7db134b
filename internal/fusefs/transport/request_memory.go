package transport

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// uncountedBytes is about what a thread's request costs in any case, with its goroutine.
	uncountedBytes = 32 << 10
	// If no request returns its memory for blockedTimeout, all wait for a lock or the store. The limit
	// then grows, up to maxLimitFactor times, so that a dead node's locks do not stall unrelated calls.
	blockedTimeout = 100 * time.Millisecond
	maxLimitFactor = 4
	// stalledReadInterval is the time between reads of the device beyond that. The kernel delivers
	// interrupts first, so blocked calls stay interruptible.
	stalledReadInterval = time.Second
)

// requestMemory bounds the buffers of the requests in flight. At the limit the server stops reading
// the device, and further calls wait in the kernel, with their data in the callers' own memory.
//
// A request can wait for a later one only through an invalidation of pages, which waits for page
// fills and writeback. The limit is therefore suspended during those.
type requestMemory struct {
	limitBytes        int64
	usedBytes         atomic.Int64
	invalidationCount atomic.Int32
	changed           chan struct{}
	// extraBytes is the growth of the limit.
	extraBytes atomic.Int64
}

// countDataBytes returns the memory that a large transfer holds, and 0 for other requests. A READ
// needs its reply, and as much again for the chunks.
func countDataBytes(r Request) (byteCount int) {
	switch r.GetHeader().Opcode {
	case OpWrite:
		byteCount = cap(r)
	case OpRead:
		byteCount = 2 * chunkio.GetBufferCapacity(ReplyHeaderBytes+r.GetPayloadLimit())
	}
	if byteCount <= uncountedBytes {
		return 0
	}
	return byteCount
}

// add reports whether the device must not be read until waitForRoom has returned.
func (m *requestMemory) add(byteCount int) (isOverLimit bool) {
	if m.usedBytes.Add(int64(byteCount)) <= m.limitBytes {
		m.extraBytes.Store(0)
	}
	return m.isOverLimit()
}

func (m *requestMemory) isOverLimit() bool {
	return m.usedBytes.Load() > m.limitBytes+m.extraBytes.Load() && m.invalidationCount.Load() == 0
}

func (m *requestMemory) release(byteCount int) {
	if m.usedBytes.Add(-int64(byteCount))+int64(byteCount) > m.limitBytes {
		wait.Signal(m.changed)
	}
}

// suspendLimit admits every request until the result is called.
func (m *requestMemory) suspendLimit() (resume func()) {
	m.invalidationCount.Add(1)
	wait.Signal(m.changed)
	return func() { m.invalidationCount.Add(-1) }
}

func (m *requestMemory) waitForRoom() {
	for m.isOverLimit() {
		timeout, mayGrow := stalledReadInterval, m.limitBytes+m.extraBytes.Load() < maxLimitFactor*m.limitBytes
		if mayGrow {
			timeout = blockedTimeout
		}
		select {
		case <-m.changed:
		case <-time.After(timeout):
			if !mayGrow {
				return
			}
			m.extraBytes.Store(min(m.extraBytes.Load()+m.limitBytes, (maxLimitFactor-1)*m.limitBytes))
		}
	}
}
