package meta

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
)

// Each MemberSlot has one block. The base slots precede the generation stamps, and the extra slots follow them.
const (
	// BaseSlotCount is the number of slots that every volume has.
	BaseSlotCount = 192
	// ExtraSlotCount is the Volume.ExtraSlotCount of a new volume. It keeps area 0 aligned to 1 MiB.
	ExtraSlotCount = 1024
	// MemberSlotsOffset is the disk offset of the first slot.
	MemberSlotsOffset = StampOffset - BaseSlotCount*disk.BlockSize

	// firstExtraSlotVersion is the first format version whose new volumes have extra slots.
	firstExtraSlotVersion = 4
	// slotHeaderLength covers the volume UUID and three numbers.
	slotHeaderLength = 16 + 3*8
	checksumLength   = 4
)

// MemberSlot records a member on the disk, so that a store restored from before its join can fence it.
type MemberSlot struct {
	Member
	// Generation is the first one that the member stamped. A copy of the store with a lower one may lack the member.
	// It is 0 after a clean leave.
	Generation uint64
}

// GetSuperblockVolume returns the fields of a volume record that superblock implies, which locate the stamps and member slots.
func GetSuperblockVolume(superblock disk.Superblock) Volume {
	volume := Volume{UUID: superblock.UUID, FormatVersion: superblock.FormatVersion}
	if superblock.FormatVersion >= firstExtraSlotVersion {
		volume.ExtraSlotCount = ExtraSlotCount
	}
	return volume
}

// CountSlots returns the number of members that the disk can record at once.
func (v Volume) CountSlots() uint64 { return BaseSlotCount + v.ExtraSlotCount }

// GetSlotIndex returns the index of the slot that incarnation writes.
func (v Volume) GetSlotIndex(incarnation uint64) uint64 { return incarnation % v.CountSlots() }

// GetSlotOffset returns the disk offset of the slot that incarnation writes.
func (v Volume) GetSlotOffset(incarnation uint64) int64 {
	index := int64(v.GetSlotIndex(incarnation))
	if index >= BaseSlotCount {
		index += stampSlotCount
	}
	return MemberSlotsOffset + index*disk.BlockSize
}

// GetSlotsLength returns the length of the byte range from MemberSlotsOffset that has all slots, and the stamps between them.
func (v Volume) GetSlotsLength() int {
	return int(v.GetFirstBlock(0)*disk.BlockSize - MemberSlotsOffset)
}

// EncodeMemberSlot returns the leading bytes of a slot.
func (v Volume) EncodeMemberSlot(slot MemberSlot) ([]byte, error) {
	record, value := slot.Encode(), v.UUID[:]
	if limit := disk.BlockSize - slotHeaderLength - checksumLength; len(record) > limit {
		return nil, fmt.Errorf("the record of node %q has %d bytes, expected at most %d", slot.NodeName, len(record), limit)
	}
	for _, number := range []uint64{slot.Incarnation, slot.Generation, uint64(len(record))} {
		value = binary.LittleEndian.AppendUint64(value, number)
	}
	value = append(value, record...)
	return binary.LittleEndian.AppendUint32(value, disk.Checksum(value)), nil
}

// DecodeMemberSlots returns the intact slots that belong to this volume. blocks has GetSlotsLength bytes from MemberSlotsOffset.
func (v Volume) DecodeMemberSlots(blocks []byte) (slots []MemberSlot) {
	for index := range v.CountSlots() {
		block := blocks[v.GetSlotOffset(index)-MemberSlotsOffset:][:disk.BlockSize]
		fields, hasUUID := bytes.CutPrefix(block, v.UUID[:])
		if !hasUUID {
			continue
		}
		incarnation, generation := binary.LittleEndian.Uint64(fields), binary.LittleEndian.Uint64(fields[8:])
		end := slotHeaderLength + min(binary.LittleEndian.Uint64(fields[16:]), disk.BlockSize-slotHeaderLength-checksumLength)
		member, err := DecodeMember(kv.Pair{Key: ClassMember.Key(incarnation), Value: block[slotHeaderLength:end]})
		if err == nil && binary.LittleEndian.Uint32(block[end:]) == disk.Checksum(block[:end]) {
			slots = append(slots, MemberSlot{member, generation})
		}
	}
	return slots
}
