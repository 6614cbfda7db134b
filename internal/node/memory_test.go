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
