package membership

import (
	"context"
	"fmt"
	"slices"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// slotUsers tells for each member slot who may write it.
type slotUsers struct{ hasMember, hasRetainer [meta.MemberSlotCount]bool }

func findSlotUsers(peers []Member, retentions []meta.Retention) *slotUsers {
	var users slotUsers
	for _, peer := range peers {
		users.hasMember[peer.Incarnation%meta.MemberSlotCount] = true
	}
	for _, retention := range retentions {
		if retention.Kind == meta.RetainedAreas {
			users.hasRetainer[retention.Incarnation%meta.MemberSlotCount] = true
		}
	}
	return &users
}

// selectID returns the first id after lastID whose slot nobody may write. Failing that, it shares the slot of a
// revoked incarnation, and then that of a member.
func (u *slotUsers) selectID(lastID uint64) uint64 {
	for _, sharesWithRetainer := range []bool{false, true} {
		for id := lastID + 1; id <= lastID+meta.MemberSlotCount; id++ {
			if slot := id % meta.MemberSlotCount; !u.hasMember[slot] && (sharesWithRetainer || !u.hasRetainer[slot]) {
				return id
			}
		}
	}
	return lastID + 1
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
		err = writer.Write(slot.GetOffset(), [][]byte{value})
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
	blocks, err := readBlocks(ctx, config.Disk, meta.MemberSlotsOffset, meta.MemberSlotsLength)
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
	blocks, err := readBlocks(ctx, device, meta.MemberSlotsOffset, meta.MemberSlotsLength)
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
