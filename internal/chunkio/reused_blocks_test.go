package chunkio

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
)

// A record that ends in its own CRC32C adds nothing to the CRC32C of its chunk, at any offset.
func TestRestoredVolumeDetectsAReusedBlockWithAnUnalignedSelfCheckedRecord(t *testing.T) {
	buildChunk := func(content string) []byte {
		return binary.LittleEndian.AppendUint32([]byte("header"+content), disk.Checksum([]byte(content)))
	}
	chunk := meta.Chunk{Checksum: disk.Checksum(buildChunk("this file"))}
	require.True(t, chunk.MatchesChecksum(buildChunk("next file")), "the checksums do not collide")
	require.ErrorIs(t, verifyChunk(RestrictReads(nil, meta.Volume{MayHaveReusedBlocks: true}), chunk, buildChunk("next file")), errUnverifiable)
}

func TestRestoredVolumeRefusesOnlyOldChunks(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	generateBytes := func(length int) []byte {
		data := make([]byte, length)
		_, _ = source.Read(data) // It never fails.
		return data
	}
	buildPage := func(length int, mask uint32) []byte {
		page := generateBytes(length - 4)
		return binary.LittleEndian.AppendUint32(page, disk.Checksum(page)^mask)
	}
	restored := RestrictReads(nil, meta.Volume{MayHaveReusedBlocks: true})
	for name, data := range map[string][]byte{
		"random data":                  generateBytes(meta.ChunkSize),
		"zeros":                        make([]byte, meta.ChunkSize),
		"a page between other content": slices.Concat(generateBytes(8192), buildPage(8192, 0), make([]byte, 8192)),
		"no final inversion":           slices.Concat(buildPage(512, 0xffffffff), buildPage(512, 0xffffffff)),
		"a whole file":                 buildPage(33_333, 0),
	} {
		oldChunk, newChunk := meta.Chunk{Checksum: disk.Checksum(data)}, meta.Chunk{Checksum: ComputeChecksum(data)}
		require.ErrorIs(t, verifyChunk(restored, oldChunk, data), errUnverifiable, name)
		require.NoError(t, verifyChunk(restored, newChunk, data), name)
		require.NoError(t, verifyChunk(RestrictReads(nil, meta.Volume{}), oldChunk, data), name)
	}
}

func TestRestoredVolumeReadsAHole(t *testing.T) {
	contents, err := Read(RestrictReads(nil, meta.Volume{MayHaveReusedBlocks: true}), []meta.Chunk{{}})
	require.NoError(t, err)
	require.Empty(t, contents.Data[0])
}
