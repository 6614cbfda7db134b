package fusefs

import (
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// requestMemoryShare is the inverse of the share of the memory limit that requests in flight may hold.
	requestMemoryShare = 8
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
	// extraBytes is the growth of the limit. Only the reader uses it.
	extraBytes int64
}

// countDataBytes returns the memory that a large transfer holds, and 0 for other requests. A READ
// needs its reply, and as much again for the chunks.
func countDataBytes(r request) (byteCount int) {
	switch r.getHeader().Opcode {
	case opWrite:
		byteCount = cap(r)
	case opRead:
		byteCount = 2 * chunkio.GetBufferCapacity(headerBytes+getPayloadLimit(r))
	case opCopyFileRange, opCopyFileRange64:
		byteCount = 2 * int(min(castPrefix[fuse.CopyFileRangeIn](r).Len, maxTransferBytes))
	}
	if byteCount <= uncountedBytes {
		return 0
	}
	return byteCount
}

func (m *requestMemory) add(byteCount int) { m.usedBytes.Add(int64(byteCount)) }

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

// waitForRoom is called by the one reader of the device, after it has dispatched a request with data.
func (m *requestMemory) waitForRoom() {
	if m.usedBytes.Load() <= m.limitBytes {
		m.extraBytes = 0
	}
	for m.usedBytes.Load() > m.limitBytes+m.extraBytes && m.invalidationCount.Load() == 0 {
		timeout, mayGrow := stalledReadInterval, m.limitBytes+m.extraBytes < maxLimitFactor*m.limitBytes
		if mayGrow {
			timeout = blockedTimeout
		}
		select {
		case <-m.changed:
		case <-time.After(timeout):
			if !mayGrow {
				return
			}
			m.extraBytes = min(m.extraBytes+m.limitBytes, (maxLimitFactor-1)*m.limitBytes)
		}
	}
}
