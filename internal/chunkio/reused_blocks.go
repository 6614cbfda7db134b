package chunkio

import (
	"fmt"

	"github.com/leasefs/leasefs/internal/meta"
)

// Chunks from before format version 3 have a CRC32C. A record that ends in its own CRC32C does not change that, whatever
// its content, offset and seed. So such a checksum cannot show that another file has reused the chunk's blocks.

var errUnverifiable = fmt.Errorf("possible %w: the key store was restored, and the CRC32C of 0.4 or earlier cannot prove that no other file has reused these blocks; "+
	"'leasefs recover --accept-data-loss --checksums' makes all such data readable, and names the files that are certainly damaged", ErrChecksum)

// restoredDisk may have other data in the blocks of a chunk than the key store refers to.
type restoredDisk struct{ Disk }

// RestrictReads returns the disk from which to Read the chunks of volume.
func RestrictReads(device Disk, volume meta.Volume) Disk {
	if volume.MayHaveReusedBlocks {
		return restoredDisk{device}
	}
	return device
}

// verifyChunk returns an error that wraps ErrChecksum unless the checksum of chunk shows that data is its content.
func verifyChunk(device Disk, chunk meta.Chunk, data []byte) error {
	if !chunk.MatchesChecksum(data) {
		return ErrChecksum
	} else if _, isRestored := device.(restoredDisk); isRestored && meta.ComputeChunkChecksum(data) != chunk.Checksum {
		return errUnverifiable
	}
	return nil
}
