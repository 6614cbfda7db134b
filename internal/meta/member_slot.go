package meta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
)

// The blocks before the generation stamps hold one MemberSlot each.
const (
	// MemberSlotCount is the number of members that the disk can record at once.
	MemberSlotCount = 192
	// MemberSlotsOffset and MemberSlotsLength are the byte range of all slots.
	MemberSlotsOffset = StampOffset - MemberSlotsLength
	MemberSlotsLength = MemberSlotCount * disk.BlockSize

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

// GetOffset returns the disk offset of the slot.
func (s MemberSlot) GetOffset() int64 {
	return MemberSlotsOffset + int64(s.Incarnation%MemberSlotCount)*disk.BlockSize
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

// DecodeMemberSlots returns the intact slots that belong to this volume.
func (v Volume) DecodeMemberSlots(blocks []byte) (slots []MemberSlot) {
	for block := range slices.Chunk(blocks, disk.BlockSize) {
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
