package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	lastID, _ := meta.DecodeCounter(state.Counter.Value) // A counter that does not decode counts as 0.
	blocks, err := readBlocks(ctx, config.Disk, meta.MemberSlotsOffset, meta.MemberSlotsLength)
	if err != nil {
		return err
	} else if slices.ContainsFunc(state.Volume.DecodeMemberSlots(blocks), func(slot meta.MemberSlot) bool { return slot.Incarnation > lastID }) {
		return nil // The volume was converted after the backup, which required the end of all older nodes.
	}
	if detector, isDetector := config.Fence.(fence.WriterDetector); isDetector {
		var known []fence.Identity
		for _, member := range members {
			known = append(known, member.FenceIdentity)
		}
		hasWriter, err := detector.HasOtherWriter(known)
		if hasWriter {
			err = fmt.Errorf("a process has the disk file locked: %w", ErrUnrecordedNodes)
		}
		return err
	}
	stamp, err := ReadStamp(ctx, config.Disk, state.Volume)
	switch {
	case err != nil:
		return err
	case stamp.LastIncarnation > lastID:
		return fmt.Errorf("the disk records incarnation %d, but the store ends at %d: %w", stamp.LastIncarnation, lastID, ErrUnrecordedNodes)
	case state.Volume.FormatVersion == 1 && state.CheckRecovered() != nil:
		return fmt.Errorf("format 1 records no join on the disk: %w", ErrUnrecordedNodes)
	}
	return nil
}
