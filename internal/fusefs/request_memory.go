package fusefs

import (
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/wait"
)

// requestMemoryShare is the inverse of the share of the memory limit that requests in flight may hold.
const requestMemoryShare = 8

// stalledReadInterval is the time between reads of the device while no request returns its memory.
// The kernel delivers interrupts first, so blocked calls stay interruptible.
const stalledReadInterval = time.Second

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
}

// countDataBytes returns the memory that a READ or WRITE holds, and 0 for other requests. A READ needs
// its reply, and as much again for the chunks.
func countDataBytes(r request) int {
	switch r.getHeader().Opcode {
	case opWrite:
		return cap(r)
	case opRead:
		return 2 * chunkio.GetBufferCapacity(headerBytes+getPayloadLimit(r))
	}
	return 0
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
	for m.usedBytes.Load() > m.limitBytes && m.invalidationCount.Load() == 0 {
		select {
		case <-m.changed:
		case <-time.After(stalledReadInterval):
			return
		}
	}
}
