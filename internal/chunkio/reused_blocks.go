package chunkio

import (
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
)

// Chunks from before format version 3 have a CRC32C. A page that ends in its own CRC32C does not change that, whatever
// its content. So the checksum of a chunk with such a page cannot show that another file has reused its blocks.

const (
	minPageSize = 512
	// The CRC32C of data that ends in its little-endian CRC32C, with and without the final inversion.
	invertedResidue, plainResidue = 0x48674bc7, 0xffffffff
)

var errUnverifiable = fmt.Errorf("possible %w: the key store was restored, and a checksum of 0.4 or earlier cannot verify pages that end in their own CRC32C; "+
	"'leasefs recover --accept-data-loss' makes such files readable", ErrChecksum)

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
	} else if _, isRestored := device.(restoredDisk); isRestored && meta.ComputeChunkChecksum(data) != chunk.Checksum && hasSelfCheckedPage(data) {
		return errUnverifiable
	}
	return nil
}

// hasSelfCheckedPage tests each aligned page whose size is a power of two, and all of data.
func hasSelfCheckedPage(data []byte) bool {
	for pageSize := minPageSize; pageSize <= meta.ChunkSize; pageSize *= 2 {
		for page := range slices.Chunk(data, pageSize) {
			if checksum := disk.Checksum(page); checksum == invertedResidue || checksum == plainResidue {
				return true
			}
		}
	}
	return false
}
