package meta

import (
	"bytes"
	"encoding/binary"

	"github.com/leasefs/leasefs/internal/disk"
)

// RecoveryBlockOffset is the disk offset of the block that has the Volume.RecoveryID of the latest recovery.
const RecoveryBlockOffset = 3 * disk.BlockSize

// EncodeRecoveryBlock returns the leading bytes of the recovery block. recoveryID must be shorter than 256 bytes.
func (v Volume) EncodeRecoveryBlock(recoveryID string) []byte {
	value := append(append(v.UUID[:], byte(len(recoveryID))), recoveryID...)
	return binary.LittleEndian.AppendUint32(value, disk.Checksum(value))
}

// DecodeRecoveryBlock returns the recovery ID in block, if that is intact and belongs to this volume.
func (v Volume) DecodeRecoveryBlock(block []byte) (recoveryID string, exists bool) {
	fields := block[len(v.UUID):]
	recoveryID = string(fields[1:][:fields[0]])
	return recoveryID, bytes.HasPrefix(block, v.EncodeRecoveryBlock(recoveryID))
}
