package membership

import (
	"context"
	"errors"
	"fmt"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrUnrecordedNodes means that a recovery cannot fence every node that may still write.
var ErrUnrecordedNodes = errors.New("nodes of 0.4 or earlier that the store does not record may still write to the disk; " +
	"stop or fence every node that mounted after the backup, and pass --assume-fenced")

// CheckNoUnrecordedNodes precedes the recovery of a volume of an older format, whose nodes write no member slot. members are those of the store.
func CheckNoUnrecordedNodes(ctx context.Context, config Config, members []Member) error {
	state, _, err := meta.ReadVolumeState(ctx, config.Client)
	if err != nil || config.AssumesFenced || state.Volume.FormatVersion == meta.FormatVersion {
		return err
	}
	evidence, err := describeUnrecordedJoins(ctx, config.Disk, state)
	if evidence == "" {
		return err
	}
	detector, isDetector := config.Fence.(fence.WriterDetector)
	if !isDetector {
		return fmt.Errorf("%s: %w", evidence, ErrUnrecordedNodes)
	}
	var known []fence.Identity
	for _, member := range members {
		known = append(known, member.FenceIdentity)
	}
	hasWriter, err := detector.HasOtherWriter(known)
	if hasWriter {
		err = fmt.Errorf("a node or an NBD server has the disk file locked: %w", ErrUnrecordedNodes)
	}
	return err
}

// describeUnrecordedJoins returns "" if the store or a member slot records the last join. A node with a slot has
// converted the volume, which required the end of all older nodes.
func describeUnrecordedJoins(ctx context.Context, device DiskReader, state *meta.VolumeState) (string, error) {
	stamp, err := ReadStamp(ctx, device, state.Volume)
	if err != nil {
		return "", err
	}
	blocks, err := readBlocks(ctx, device, meta.MemberSlotsOffset, meta.MemberSlotsLength)
	if err != nil {
		return "", err
	}
	storedID, _ := meta.DecodeCounter(state.Counter.Value) // A counter that does not decode counts as 0.
	lastID := storedID
	for _, slot := range state.Volume.DecodeMemberSlots(blocks) {
		lastID = max(lastID, slot.Incarnation)
	}
	switch {
	case stamp.LastIncarnation > lastID:
		return fmt.Sprintf("the disk records incarnation %d, but the store ends at %d", stamp.LastIncarnation, storedID), nil
	case state.Volume.FormatVersion == 1 && lastID == storedID:
		return "format 1 records no join on the disk", nil
	}
	return "", nil
}
