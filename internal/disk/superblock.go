package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/google/uuid"
)

// Layout of block 0. Integers are little-endian, and the checksum covers all bytes before it.
const (
	superblockMagic = "LEASEFS\x00"
	versionOffset   = 8
	paddingOffset   = 12
	uuidOffset      = 16
	checksumOffset  = BlockSize - 4
)

var (
	// ErrNoSuperblock means that the disk does not start with the leasefs magic number.
	ErrNoSuperblock = errors.New("no leasefs superblock")
	// ErrDamagedSuperblock means that the magic number is present but the checksum does not match.
	ErrDamagedSuperblock = errors.New("damaged leasefs superblock")
)

// Superblock identifies the volume that a disk belongs to. It occupies block 0.
type Superblock struct {
	UUID          uuid.UUID
	FormatVersion uint32
}

// ReadSuperblock reads block 0, and fails if another stripe does not belong to it. The caller checks FormatVersion.
func (d *Device) ReadSuperblock() (Superblock, error) {
	block := AllocateAligned(BlockSize)
	size, err := d.Size()
	if err != nil {
		return Superblock{}, err
	}
	if size >= BlockSize {
		if err := d.ReadAt(block, 0); err != nil {
			return Superblock{}, err
		}
	}
	superblock, err := decodeSuperblock(block)
	if err == nil && d.IsRemote() {
		d.remote.SetVolumeID(uuidOffset, superblock.UUID[:])
		err = d.remote.CheckLabels()
	}
	if err != nil {
		return Superblock{}, fmt.Errorf("disk %q: %w", d.path, err)
	}
	return superblock, nil
}

// WriteSuperblock durably replaces block 0.
func (d *Device) WriteSuperblock(superblock Superblock) error {
	return d.WriteAt(encodeSuperblock(superblock), 0)
}

// FindVolumeUUID returns the UUID in block, if that is an intact superblock.
func FindVolumeUUID(block []byte) (id uuid.UUID, exists bool) {
	superblock, err := decodeSuperblock(block)
	return superblock.UUID, err == nil
}

// RaiseFormatVersion reports whether block is an intact superblock with a lower version than version, and then changes that.
// A torn write of the result is harmless, because only the first sector differs: the padding cancels the change of the checksum.
func RaiseFormatVersion(block []byte, version uint32) bool {
	superblock, err := decodeSuperblock(block)
	if err != nil || superblock.FormatVersion >= version {
		return false
	}
	previousChecksum := Checksum(block[:paddingOffset])
	binary.LittleEndian.PutUint32(block[versionOffset:], version)
	padding := binary.LittleEndian.Uint32(block[paddingOffset:]) ^ previousChecksum ^ Checksum(block[:paddingOffset])
	binary.LittleEndian.PutUint32(block[paddingOffset:], padding)
	return true
}

func encodeSuperblock(superblock Superblock) []byte {
	block := AllocateAligned(BlockSize)
	copy(block, superblockMagic)
	binary.LittleEndian.PutUint32(block[versionOffset:], superblock.FormatVersion)
	copy(block[uuidOffset:], superblock.UUID[:])
	binary.LittleEndian.PutUint32(block[checksumOffset:], Checksum(block[:checksumOffset]))
	return block
}

func decodeSuperblock(block []byte) (Superblock, error) {
	if !bytes.HasPrefix(block, []byte(superblockMagic)) {
		return Superblock{}, ErrNoSuperblock
	}
	if len(block) != BlockSize {
		return Superblock{}, fmt.Errorf("%w: length %d, expected %d", ErrDamagedSuperblock, len(block), BlockSize)
	}
	stored, computed := binary.LittleEndian.Uint32(block[checksumOffset:]), Checksum(block[:checksumOffset])
	if stored != computed {
		return Superblock{}, fmt.Errorf("%w: stored checksum %08x, computed %08x", ErrDamagedSuperblock, stored, computed)
	}
	return Superblock{
		UUID:          uuid.UUID(block[uuidOffset:]),
		FormatVersion: binary.LittleEndian.Uint32(block[versionOffset:]),
	}, nil
}
