package soak

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/aligned"
)

// The probes time fixed work that does not involve leasefs, while the cluster is idle. They tell a slower
// machine from a slower volume.

func measureSyncedWriteMicroseconds(t *testing.T) float64 {
	const blockSize, writeCount = 4096, 500
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "probe"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0o600)
	require.NoError(t, err)
	defer file.Close()
	block, start := aligned.Allocate(blockSize, blockSize), time.Now()
	for range writeCount {
		_, err := file.WriteAt(block, 0)
		require.NoError(t, err)
	}
	return float64(time.Since(start).Microseconds()) / writeCount
}

// measureMemoryLoadNanoseconds times dependent loads in 8 MiB, which hit the cache that other VMs share.
func measureMemoryLoadNanoseconds() float64 {
	const slotCount = 2 << 20
	nextSlots := make([]uint32, slotCount)
	for index := range uint32(slotCount) {
		nextSlots[index] = (index*1664525 + 1013904223) % slotCount // one cycle through all slots
	}
	start := time.Now()
	for index := nextSlots[0]; index != 0; {
		index = nextSlots[index]
	}
	return float64(time.Since(start).Nanoseconds()) / slotCount
}
