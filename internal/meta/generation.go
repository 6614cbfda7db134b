package meta

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
)

// The last reserved blocks of the disk hold one GenerationStamp each. Generations use them in rotation,
// so that the late or torn write of one member does not replace the newest stamp.
const (
	stampSlotCount = 32
	// StampOffset and StampLength are the byte range of all slots.
	StampOffset = (FirstDataBlock - stampSlotCount) * disk.BlockSize
	StampLength = stampSlotCount * disk.BlockSize
)

// GenerationStamp records on the disk values that the ClassGeneration and ClassIncarnation counters have reached.
type GenerationStamp struct{ Generation, LastIncarnation uint64 }

// GetOffset returns the disk offset of the stamp's slot.
func (s GenerationStamp) GetOffset() int64 {
	return StampOffset + int64(s.Generation%stampSlotCount)*disk.BlockSize
}

// EncodeStamp returns the leading bytes of a slot.
func (v Volume) EncodeStamp(stamp GenerationStamp) []byte {
	value := binary.LittleEndian.AppendUint64(v.UUID[:], stamp.Generation)
	value = binary.LittleEndian.AppendUint64(value, stamp.LastIncarnation)
	return binary.LittleEndian.AppendUint32(value, disk.Checksum(value))
}

// DecodeStamps returns the maximum of each field over the intact slots that belong to this volume.
func (v Volume) DecodeStamps(slots []byte) (newest GenerationStamp) {
	for slot := range slices.Chunk(slots, disk.BlockSize) {
		fields := slot[len(v.UUID):]
		stamp := GenerationStamp{binary.LittleEndian.Uint64(fields), binary.LittleEndian.Uint64(fields[8:])}
		if bytes.HasPrefix(slot, v.EncodeStamp(stamp)) {
			newest = GenerationStamp{max(newest.Generation, stamp.Generation), max(newest.LastIncarnation, stamp.LastIncarnation)}
		}
	}
	return newest
}
