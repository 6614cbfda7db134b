package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesOfAMachineShareAnEighthOfItsMemory(t *testing.T) {
	const mib, gib = int64(1 << 20), int64(1 << 30)
	require.Equal(t, 16*gib-512*mib, computeReadCacheBytes(128*gib, 1, 512*mib))
	require.Equal(t, 512*mib, computeReadCacheBytes(128*gib, 16, 512*mib))
	require.Zero(t, computeReadCacheBytes(128*gib, 48, 512*mib))
	require.Zero(t, computeReadCacheBytes(gib, 1, 512*mib))
}

func TestHeapLimitStaysAboveTheLiveHeap(t *testing.T) {
	const mib = int64(1 << 20)
	require.Equal(t, 384*mib, computeHeapLimit(512*mib, 0, 300*mib))
	require.Equal(t, (384+1700)*mib, computeHeapLimit(512*mib, 1600*mib, 1900*mib))
	require.Equal(t, 1000*mib, computeHeapLimit(512*mib, 0, 800*mib))
}
