package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/leasefs/leasefs/internal/wait"
)

// readCacheMemoryShare is the divisor of a machine's memory that gives its read caches.
const readCacheMemoryShare = 8

// GetDefaultReadCacheBytes returns the Config.ReadCacheBytes of each of nodeCount nodes that share this machine and cgroup.
func GetDefaultReadCacheBytes(nodeCount int, memoryLimit int64) (int64, error) {
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the machine's memory size: %w", err)
	}
	cgroupBytes, err := memlimit.FromCgroup()
	if err == nil {
		machineBytes = min(machineBytes, cgroupBytes)
	} else if !errors.Is(err, memlimit.ErrNoLimit) && !errors.Is(err, memlimit.ErrNoCgroup) {
		return 0, fmt.Errorf("read the cgroup's memory limit: %w", err)
	}
	return computeReadCacheBytes(int64(machineBytes), nodeCount, memoryLimit), nil
}

// computeReadCacheBytes returns what the share of one node leaves beyond memoryLimit, in whole MiB.
func computeReadCacheBytes(machineBytes int64, nodeCount int, memoryLimit int64) int64 {
	return max(machineBytes/readCacheMemoryShare/int64(nodeCount)-memoryLimit, 0) &^ (1<<20 - 1)
}

const heapLimitInterval = 500 * time.Millisecond

// heapLimit sets the memory limit of the garbage collector.
type heapLimit struct {
	memoryLimit int64
	// mutex is a leaf.
	mutex          sync.Mutex
	readCacheBytes int64
	isSuspended    bool
}

// startHeapLimit follows the live heap until ctx ends.
func startHeapLimit(ctx context.Context, memoryLimit int64) *heapLimit {
	l := &heapLimit{memoryLimit: memoryLimit}
	l.apply()
	go wait.Repeat(ctx, heapLimitInterval, l.apply)
	return l
}

func (l *heapLimit) setReadCacheBytes(byteCount int64) {
	l.mutex.Lock()
	l.readCacheBytes = byteCount
	l.mutex.Unlock()
	l.apply()
}

// setSuspended covers the stall of a reload. Its state is garbage soon, and collecting that at the limit would take most of the stall.
func (l *heapLimit) setSuspended(isSuspended bool) {
	l.mutex.Lock()
	l.isSuspended = isSuspended
	l.mutex.Unlock()
	l.apply()
}

func (l *heapLimit) apply() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isSuspended {
		debug.SetMemoryLimit(math.MaxInt64)
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetMemoryLimit(computeHeapLimit(l.memoryLimit, l.readCacheBytes, int64(live[0].Value.Uint64())))
}

// computeHeapLimit allows for the readCacheBytes that are in use, and a sixteenth more for their index and garbage. A limit for all of
// ReadCacheBytes would let garbage fill that memory. Open files cannot be evicted, and the collector would run continuously under a limit
// that they exceed, so the rest of liveBytes always has room for a quarter more.
func computeHeapLimit(memoryLimit, readCacheBytes, liveBytes int64) int64 {
	return max(memoryLimit*3/4, (liveBytes-readCacheBytes)*5/4) + readCacheBytes + readCacheBytes/16
}
