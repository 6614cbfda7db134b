package meta

import "github.com/leasefs/leasefs/internal/disk"

// GetDiskBytes returns the offset of the volume's end on its disk.
func (v Volume) GetDiskBytes() int64 { return int64(v.GetFirstBlock(v.AreaCount) * disk.BlockSize) }
