package chunkio

import "github.com/leasefs/leasefs/internal/meta"

// ComputeChecksum returns the checksum of a new chunk. A CRC would have one value for all data of a given length
// whose pages end in their own CRC, as those of some databases do.
func ComputeChecksum(data []byte) uint32 { return meta.ComputeChunkChecksum(data) }
