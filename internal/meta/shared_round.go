package meta

import (
	"encoding/binary"
	"fmt"
)

// ClassSharedRound has the two keys by which the writers of a large cluster share one notification of all members.
const ClassSharedRound Class = "="

// The keys of ClassSharedRound.
var (
	// SharedRoundStartKey is empty. Each round starts by rewriting it.
	SharedRoundStartKey = ClassSharedRound.Key(0)
	// SharedRoundEndKey has the SharedRoundEnd of the last round to end.
	SharedRoundEndKey = ClassSharedRound.Key(1)
)

// SharedRoundEnd is the result of a shared round.
type SharedRoundEnd struct {
	// StartRevision is that of the round's SharedRoundStartKey.
	StartRevision int64
	// StalledMembers, in ascending order, have not acknowledged. Each writer notifies them itself.
	StalledMembers []uint64
}

// Encode returns the stored form of the record.
func (e SharedRoundEnd) Encode() []byte {
	value := EncodeNumber(uint64(e.StartRevision))
	for _, member := range e.StalledMembers {
		value = binary.AppendUvarint(value, member)
	}
	return value
}

// DecodeSharedRoundEnd reverses Encode.
func DecodeSharedRoundEnd(value []byte) (SharedRoundEnd, error) {
	d := decoder{data: value}
	end := SharedRoundEnd{StartRevision: int64(d.readUint())}
	for !d.failed && len(d.data) > 0 {
		end.StalledMembers = append(end.StalledMembers, d.readUint())
	}
	if err := d.finish(); err != nil {
		return SharedRoundEnd{}, fmt.Errorf("end of a shared round: %w", err)
	}
	return end, nil
}
