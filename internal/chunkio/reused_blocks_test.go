package chunkio

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/knownbug"
)

// A record that ends in its own CRC32C adds nothing to the CRC32C of its chunk, at any offset.
func TestRestoredVolumeDetectsAReusedBlockWithAnUnalignedSelfCheckedRecord(t *testing.T) {
	buildChunk := func(content string) []byte {
		return binary.LittleEndian.AppendUint32([]byte("header"+content), disk.Checksum([]byte(content)))
	}
	chunk := meta.Chunk{Checksum: disk.Checksum(buildChunk("this file"))}
	var violation error
	if verifyChunk(RestrictReads(nil, meta.Volume{MayHaveReusedBlocks: true}), chunk, buildChunk("next file")) == nil {
		violation = errors.New("the bytes of another file were accepted")
	}
	knownbug.ExpectViolation(t, "L36", "another file", violation)
}

func TestRestoredVolumeRefusesOnlyOldChunksWithSelfCheckedPages(t *testing.T) {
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
	for name, test := range map[string]struct {
		data        []byte
		expectedErr error
	}{
		"random data":                  {generateBytes(meta.ChunkSize), nil},
		"zeros":                        {make([]byte, meta.ChunkSize), nil},
		"a page between other content": {slices.Concat(generateBytes(8192), buildPage(8192, 0), make([]byte, 8192)), errUnverifiable},
		"no final inversion":           {slices.Concat(buildPage(512, 0xffffffff), buildPage(512, 0xffffffff)), errUnverifiable},
		"a whole file":                 {buildPage(33_333, 0), errUnverifiable},
	} {
		oldChunk, newChunk := meta.Chunk{Checksum: disk.Checksum(test.data)}, meta.Chunk{Checksum: ComputeChecksum(test.data)}
		require.ErrorIs(t, verifyChunk(restored, oldChunk, test.data), test.expectedErr, name)
		require.NoError(t, verifyChunk(restored, newChunk, test.data), name)
		require.NoError(t, verifyChunk(RestrictReads(nil, meta.Volume{}), oldChunk, test.data), name)
	}
}
