package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrNoMemberSlot reports a node that the disk cannot record, so that a recovery could not fence it.
var ErrNoMemberSlot = errors.New("no member slot is free on the disk")

// slotUsers has the incarnations that may write a member slot, by slot index.
type slotUsers struct {
	volume  meta.Volume
	byIndex map[uint64]uint64
}

// findSlotUsers omits config.Predecessor, which has given up its disk access, and the retentions that an attach releases.
func findSlotUsers(config Config, volume meta.Volume, peers []Member, retentions []meta.Retention) slotUsers {
	users := slotUsers{volume, map[uint64]uint64{}}
	for _, peer := range peers {
		if peer.Incarnation != config.Predecessor {
			users.byIndex[volume.GetSlotIndex(peer.Incarnation)] = peer.Incarnation
		}
	}
	for _, retention := range retentions {
		if retention.Kind == meta.RetainedAreas && !config.hasEnded(retention) {
			users.byIndex[volume.GetSlotIndex(retention.Incarnation)] = retention.Incarnation
		}
	}
	return users
}

// selectID returns the first id after lastID whose slot nobody may write.
func (u slotUsers) selectID(lastID uint64) (uint64, error) {
	for id := lastID + 1; id <= lastID+u.volume.CountSlots(); id++ {
		if id > meta.MaxIncarnation {
			return 0, fmt.Errorf("the volume has used all %d incarnation ids", lastID)
		} else if _, isUsed := u.byIndex[u.volume.GetSlotIndex(id)]; !isUsed {
			return id, nil
		}
	}
	return 0, fmt.Errorf("%w: this volume supports %d nodes, including fenced ones that keep their areas; unmount a node, or run 'leasefs fence release'",
		ErrNoMemberSlot, u.volume.CountSlots())
}

// checkSlotUnshared follows the commit of the member key, and precedes the first write of the slot. peers must have been read after that
// commit. Concurrent joins can select the same slot, and at least the later one fails here.
func (i *Incarnation) checkSlotUnshared(ctx context.Context, peers []Member) error {
	retentions, err := ListRetentions(ctx, i.Client) // A peer that is fenced meanwhile is in one of the two lists.
	if err != nil {
		return err
	}
	if user, isUsed := findSlotUsers(i.Config, i.volume, peers, retentions).byIndex[i.volume.GetSlotIndex(i.ID)]; isUsed {
		return fmt.Errorf("%w: incarnation %d has joined concurrently with the slot of incarnation %d, and this volume supports %d nodes",
			ErrNoMemberSlot, user, i.ID, i.volume.CountSlots())
	}
	return nil
}

// writeSlot records the incarnation on the disk. A generation of 0 records its leave.
func (i *Incarnation) writeSlot(generation uint64) error {
	slot := meta.MemberSlot{Generation: generation, Member: meta.Member{
		Incarnation: i.ID, NodeName: i.NodeName, Version: i.Version, FenceIdentity: i.Writer.Identity(), HasMarker: true,
	}}
	return writeMemberSlot(i.Writer, i.volume, slot)
}

func writeMemberSlot(writer fence.Writer, volume meta.Volume, slot meta.MemberSlot) error {
	value, err := volume.EncodeMemberSlot(slot)
	if err == nil {
		err = writer.Write(volume.GetSlotOffset(slot.Incarnation), [][]byte{value})
	}
	if err != nil {
		return fmt.Errorf("record incarnation %d on the disk: %w", slot.Incarnation, err)
	}
	return nil
}

// RestoreLostMembers adds a member without a lease for each node that joined after the backup from which the store
// was restored, and has not left cleanly. It adds none that the store already records as fenced.
func RestoreLostMembers(ctx context.Context, config Config) error {
	volume, _, err := meta.ReadVolume(ctx, config.Client)
	if err != nil {
		return err
	}
	// A slot is written after its generation has committed, so the disk is read first.
	blocks, err := readBlocks(ctx, config.Disk, meta.MemberSlotsOffset, volume.GetSlotsLength())
	if err != nil {
		return err
	}
	pair, err := config.Client.ReadKey(ctx, meta.ClassGeneration.Key())
	if err != nil {
		return err
	}
	generation, _ := meta.DecodeNumber(pair.Value) // A counter that does not decode counts as 0.
	for _, slot := range selectOpenSlots(volume.DecodeMemberSlots(blocks), generation) {
		var operation kv.Operation
		operation.RequireRevision(meta.ClassGeneration.Key(), pair.ModRevision)
		operation.RequireRevision(meta.ClassMember.Key(slot.Incarnation), 0)
		operation.RequireRevision(meta.ClassTombstone.Key(slot.Incarnation), 0)
		operation.Put(meta.ClassMember.Key(slot.Incarnation), slot.Encode())
		if _, err := config.Client.Apply(ctx, &operation); ignoreConflict(err) != nil {
			return err
		}
	}
	return nil
}

// ReadOpenSlots returns the slots of the nodes that joined after generation, and whose end the disk does not record.
func ReadOpenSlots(ctx context.Context, device DiskReader, volume meta.Volume, generation uint64) ([]meta.MemberSlot, error) {
	blocks, err := readBlocks(ctx, device, meta.MemberSlotsOffset, volume.GetSlotsLength())
	if err != nil {
		return nil, err
	}
	return selectOpenSlots(volume.DecodeMemberSlots(blocks), generation), nil
}

func selectOpenSlots(slots []meta.MemberSlot, generation uint64) []meta.MemberSlot {
	return slices.DeleteFunc(slices.Clone(slots), func(slot meta.MemberSlot) bool {
		return slot.Generation <= generation || hasSuccessor(slot, slots)
	})
}

// hasSuccessor reports whether a later incarnation has reused the fence identity of slot, which requires its end.
func hasSuccessor(slot meta.MemberSlot, slots []meta.MemberSlot) bool {
	return slot.FenceIdentity.IsReusable() && slices.ContainsFunc(slots, func(other meta.MemberSlot) bool {
		return other.Incarnation > slot.Incarnation && other.NodeName == slot.NodeName
	})
}
