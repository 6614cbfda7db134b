package membership

import (
	"context"
	"errors"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/meta"
)

// firstSlotVersion is the first format version whose nodes record themselves on the disk before they write data.
const firstSlotVersion = 3

// ErrUnrecordedNodes means that a command cannot exclude every node that may still write. Such a node contacts only
// the disk and its own replicas, and leaves no trace while it is paused or waits to join again.
var ErrUnrecordedNodes = errors.New("nodes of 0.4 or earlier may still use the disk through another key store, and cannot be fenced from here; " +
	"stop every such node, and pass --assume-fenced")

// CheckNoUnrecordedNodes precedes a recovery.
func CheckNoUnrecordedNodes(ctx context.Context, config Config) error {
	state, _, err := meta.ReadVolumeState(ctx, config.Client)
	if err != nil || config.AssumesFenced {
		return err
	}
	lastID, _ := meta.DecodeCounter(state.Counter.Value) // A counter that does not decode counts as 0.
	return CheckConverted(ctx, config.Disk, state.Volume, lastID)
}

// CheckConverted returns ErrUnrecordedNodes unless volume, whose record is from the time of incarnation lastID, excludes nodes
// without a member slot, or a node with a slot has joined last. That node has converted its store, which required the end of all older nodes.
func CheckConverted(ctx context.Context, device DiskReader, volume meta.Volume, lastID uint64) error {
	if volume.FormatVersion >= firstSlotVersion {
		return nil
	}
	stamp, err := ReadStamp(ctx, device, volume)
	if err != nil {
		return err
	}
	blocks, err := readBlocks(ctx, device, meta.MemberSlotsOffset, volume.GetSlotsLength())
	if err != nil {
		return err
	}
	for _, slot := range volume.DecodeMemberSlots(blocks) {
		if !slot.IsOfflineCommand && slot.Incarnation > lastID && slot.Incarnation >= stamp.LastIncarnation {
			return nil
		}
	}
	return ErrUnrecordedNodes
}

// excludeFormat1Nodes makes each later start of a node of 0.3 fail. That release reads no stamp, but it checks the superblock's version.
func excludeFormat1Nodes(ctx context.Context, device DiskReader, writeAt func([]byte, int64) error) error {
	block, err := readBlocks(ctx, device, 0, disk.BlockSize)
	if err != nil || !disk.RaiseFormatVersion(block, 2) {
		return err
	}
	return writeAt(block, 0)
}
