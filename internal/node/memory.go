package node

import (
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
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

// setHeapLimit allows for the readCacheBytes that are in use, and a sixteenth more for their index and garbage. A limit for all of
// ReadCacheBytes would let garbage fill that memory.
func (c *Config) setHeapLimit(readCacheBytes int64) {
	debug.SetMemoryLimit(c.MemoryLimit*3/4 + readCacheBytes + readCacheBytes/16)
}
