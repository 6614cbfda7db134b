package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/meta"
)

func TestSampleHasNoChecksumWithTwoLocations(t *testing.T) {
	const chunkCount = 5 * maxSampledChecksums
	// The second pass has each chunk again: at its own block as in a snapshot, or at another one for odd indexes.
	chunks := func(yield func(storedChunk, error) bool) {
		for pass := range uint64(2) {
			for index := range uint64(chunkCount) {
				runs := []meta.Run{{Block: index + pass*(index%2)*chunkCount, Count: 1}}
				if !yield(storedChunk{Chunk: meta.Chunk{Checksum: uint32(index) * 2654435761, Runs: runs}}, nil) {
					return
				}
			}
		}
	}
	sampleCount := 0
	for chunk, err := range sampleUniqueChunks(chunks) {
		require.NoError(t, err)
		require.Zero(t, chunk.Runs[0].Block%2)
		sampleCount++
	}
	require.Greater(t, sampleCount, maxSampledChecksums/5)
	require.LessOrEqual(t, sampleCount, maxSampledChecksums/2)
}
