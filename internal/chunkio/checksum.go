package chunkio

import (
	"github.com/cespare/xxhash/v2"

	"github.com/leasefs/leasefs/internal/disk"
)

// ComputeChecksum returns the checksum of a new chunk. A CRC would have one value for all data of a given length
// whose pages end in their own CRC, as those of some databases do.
func ComputeChecksum(data []byte) uint32 { return uint32(xxhash.Sum64(data)) }

// matchesChecksum also accepts the CRC32C that chunks have before format version 3.
func matchesChecksum(data []byte, checksum uint32) bool {
	return ComputeChecksum(data) == checksum || disk.Checksum(data) == checksum
}
